# A node that is cut off shows its status to a revoked token

An independent tester (a model) found this.

**How it showed.** 10 s after `token revoke` had returned, a node behind a cut still gave that token its status and metrics, on new connections.

**Cause.** A [revocation](../../decisions/revocation.md) is enforced by leaders. Status, metrics and the token list need none.

**Fix.** A node that reaches under half of its cluster refuses them to every token, with the retryable `UNAVAILABLE`. A client then moves to another node.
The node cannot tell a cut from a failure of the others, so it must either refuse valid tokens or serve revoked ones.

| Other option | Why not |
|---|---|
| Close all tokens' connections, as a removed node does | It would also stop reads of partitions whose majority is on that side, where no revocation can have returned. |
| Ask a quorum for each scrape | It would close the remaining 2 s, but metrics would fail in every overload. |
| `token revoke` waits for every node | One node that is down would block every revocation. |

**Tests.** `RevocationTest.cutOffNodeRunsCommandsOnlyForTheSecret` fails without the fix. The script is `leads/cut_off_node_serves_revoked_token.py`.
`edge/revoked_token_creates_incarnation.py` had used this bug to wait for its node's start, and now also accepts the new refusal as that sign.
`TokenClusterTest` showed by a listing that a lone node knows a token, and now shows it by a refusal that names the token.

**Cost.** While most nodes are down, `status`, `trust-disk` and scrapes of the others need the secret. A node notices a cut only after up to 2 s.
