# A former node's address received the secret

**Found by** the tester of leads (LD7), from a limit that the journal had noted (KN28).

**How it showed.** The nodes had a secret and no TLS. A program that listened at the address of a removed or lost node got the secret in plaintext 70 or 71 times in 30 s.

**Cause.** `AdminCall` and `Dial` sent the credential in their first frame. Nodes call their join addresses and the lost addresses for good.

**Fix.** Both connect through `NodeConnector`, which [exchanges proofs](../../decisions/secret-proofs.md). A `HELLO` in a tunnel has no credential, because nothing checked it.

**Tests.** `SecretProofTest`, `leads/former_address_receives_secret.py` in both forms, and `user/rolling_upgrade.py --secret`.

**Cost.** One more round trip for each connection between nodes that have a secret and no TLS.
