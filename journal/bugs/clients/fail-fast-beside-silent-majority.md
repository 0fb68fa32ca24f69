# Fail-fast waited if the lost majority was silent

**Found by** the tester of the clients' fixes (a model), as FG3-4.

**How it showed.** Two of three nodes were paused, and the third refused all writes. Python's commits waited up to their whole timeout of 20 s, and TypeScript's up to 10 s. With killed nodes they waited at most 1 s.

**Cause.** A commit failed only at a refusal. After each one the client left the only node that answered, and its timeout for the silent nodes doubled. Refusals that were over 10 s apart then counted as different outages.

**Fix.** In all three clients, the refusal for which a fail-fast client has left a node stays in effect until it is connected again. `GatewayOutage` repeats it after each 0.8 s without a connection, which ends the waiting calls and keeps the outage from expiring. Only the last two options were built.

| Option | Verdict |
|---|---|
| Keep the connection to the refusing node until another has answered | Each client would need two connections at once. |
| Limit the timeout for silent nodes | A round through the addresses still grows with their number. |
| Fail each call inside `commit` | A loop that retries at once would spin. |
| Repeat the refusal every 100 ms | A commit then failed during an ordinary reconnect, just after the outage had ended. `ClientConnectionTest` showed it. |
| **Repeat it every 0.8 s** | It is the same for any number of nodes, and uses the path of a real refusal. |

**Tests.** The scenario `test_fail_fast_ends_commits_while_nodes_are_silent_after_a_refusal`, and `clients/fail_fast_waits_for_silent_majority.py`.

**Cost.** A client that a cut-off node has refused, and whose next node is silent, now fails its commits until it reaches a working node. It used to wait for that node.
