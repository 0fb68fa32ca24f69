# A revoked token reads new records when a partition heals

An independent tester (a model) found this in 8fe76806.

**How it showed.** A client of a cut-off node received records that were committed after `token revoke` had returned, in 2 of 12 rounds.

**Cause.** Records could reach the gateway before the metadata did. A gateway that had the revocation also went on delivering until its next 100 ms tick.

**Fix.** Sessions announce a revocation ahead of any later record ([revocation.md](../../decisions/revocation.md)). `ClientOutput` writes nothing to a token's
connection while the token is revoked or the node lacks an announced revocation. HTTP and WebSocket callers use the same connections.

**Test.** `RevocationTest.revokedTokenGetsNoLaterRecord` fails without the fix. The script is `leads/revoked_token_after_heal.py`, also with `--pause`.

**Cost.** A revocation holds the output for other tokens until the node has the metadata, rounded up to 10 ms. A revoked connection loses
its unwritten frames, so its last commits can end with an unknown outcome.

The first version failed this test, although it passed the tests of writes. `Node` gave the session layer the configured secret instead
of the token authenticator, so the sessions announced nothing.
