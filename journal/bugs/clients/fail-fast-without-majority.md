# Fail-fast waited when the cluster had no majority

The tester of the clients found it. With two of three nodes killed, commits with fail-fast took their whole timeout of 15 s in every client and over HTTP.

**Cause.** The surviving node refuses all writes, and a client answers that by moving to another node. Only the refusal of one partition had the condition `outage`, at which a client fails fast.

**Fix.** Each client adds that condition to such a refusal once it has had no other result for 0.8 s, which is the time that a partition has for an election. Only this option was built.

| Option | Verdict |
|---|---|
| The node adds the condition once it has been cut off for 0.8 s | It cannot tell whether another node works. A client that meets it would fail without trying one, also a client of 0.3.0. |
| Fail once every known address has been tried | A client knows up to 1,024 addresses, and each silent one takes half a second. |
| **The client measures how long it has been refused** | It is the same for any number of nodes, and needs no change of the protocol. |

**Tests.** `ClientConnectionTest.failsFastOnceTheNodesKeepRefusingAllWrites`, the scenario `test_fail_fast_ends_a_commit_that_the_nodes_keep_refusing`, and `clients/fail_fast_waits_without_majority.py`. Python failed after 0.9 s there, HTTP after 1.1 s and TypeScript after 1.6 s.

**Cost.** A fail-fast commit can fail if the client meets only cut-off nodes for 0.8 s, although another node would have served it.
