# Making a revocation hold at stale nodes

Once `token revoke` has returned, the token must change nothing and read no later record. Only gateways checked tokens, and a gateway
that was paused, stopped or cut off had old ones ([writes](../bugs/security/revoked-token-writes.md), [reads](../bugs/security/revoked-token-reads.md),
[commands](../bugs/security/revoked-admin-creates-token.md)).

Only the last option was built. The others were rejected by argument, not by measurement.

| Option | Verdict |
|---|---|
| A lease from the controller, which `token revoke` waits out | Safety would depend on clocks, and tokens would stop working while the controller is down. |
| `token revoke` waits for every node | One node that is down would block every revocation. |
| A row in every partition's log | Leaders would be exact, but it needs a new stored row and a coordinator, and does not stop live records on their way to a stale gateway. |
| Requests carry a version, which leaders compare with their own metadata | Not enough: a leader can be as stale as the gateway, and subscriptions are shared between tokens. |
| The same, with the version on sessions, and a quorum rule for the command | Chosen. |

## Why it holds

The command returns when, in every group, the leader of the highest reported term has version V, and a majority of its voters have stored V.
Each report reads the versions before the terms.

- A leader of an earlier term can commit nothing new.
- A leader of a later term got a vote from one of that majority after its report. That session announced V before the vote.
- So every leader that can commit has heard of V, and refuses a request that was authorized below V.
- A later record comes from such a leader, so its gateway has heard of V. It holds its tokens' output until it has loaded V.

A node needs only the number V to refuse, not the table. The number is that of the latest revocation, so creating tokens under new
names disturbs nobody. Clients with the secret are never held or refused.

A partition that does not answer may be running elsewhere, and nothing but a clock could show that it has stopped. The command
therefore fails while a partition is unavailable, as a change of retention does. The revocation is committed all the same.
