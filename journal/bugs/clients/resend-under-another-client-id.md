# Clients resent commits under another client id

An independent tester (a model) found this gap in [the previous fix](client-id-changes-at-open-node.md).

**How it showed.** A client connected to a node without a secret, and `token.create` registered its token afterwards. After that node was killed,
8,000 commits had stored 8,167 records. The simulator then confirmed two triggers that were known by reading: a missed token without the prefix `tdm_`, and a revoked token that is pruned.

**Cause.** An id depends on whether the node knows the token's salt. The Java client adopted any id in `WELCOME`, and the Python client ignored it. Both resent their
unanswered commits, which the partitions took for another client's.

**Fix.** Both clients compare the id at each `WELCOME`. If it has changed while a sent transaction is unresolved, the client closes with `UNAUTHENTICATED`, as for a revoked token.
Those transactions end with an unknown outcome, which a repeat of an unkeyed object returns again. Otherwise the client adopts the id. The HTTP server replaces a client that has closed.

| Other option | Why not |
|---|---|
| End the unresolved commits, and keep the client | A paused gateway can still forward a copy under the old id, after the sender's later transactions under the new one. |
| Derive the salt from the token | Its holder could [search for ids](matched-client-id.md) again. |
| One key for the cluster | A node without a secret cannot tell an unknown token from the secret, or from a pruned token of format 4, whose ids must stay unsalted across the upgrade. |
| Salt only tokens with a new prefix, and refuse unknown ones | All other new tokens could search for ids again. |
| Refuse unknown credentials at such a node | That refuses the secret while it is being introduced, and clients with a leftover token. |

**Tests.** `RevocationTest.tokenCreatedAfterTheConnectDuplicatesNoCommit`, `missedTokenWithoutThePrefixDuplicatesNoCommit` and `prunedTokenDuplicatesNoCommit`,
`CommitOutcomeTest.changedClientIdDuplicatesNoCommitAndRefusesNoLaterOne`, and Python's `test_closes_instead_of_resending_under_another_client_id`.
The script is `edge/token_created_after_connect.py`. It used to expect every commit to succeed. It now allows `UNAUTHENTICATED` after the kill, and checks each stream's contents against the reported outcomes.
An independent check found that record counts were too weak: an unknown outcome could hide one duplicate or loss per stream.

**Cost.** In this case the application must create a new client, and its follows end too.

**What remains.** Clients from before data format 5 do not read the id, and still store such commits twice: 8,200 records for 8,000 commits with `--old-client`.
A node cannot give them unsalted ids, because any client could pose as an old one.
