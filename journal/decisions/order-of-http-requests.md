# Order holds within one HTTP request

## Problem

In an outage, a sender's HTTP commits got 504. A later commit of that sender was then stored before their repeats. A node kept timed-out commits in its shared client, so
the order usually held, and failed in three ways: the node dropped them beyond about 9 MB, it closed its idle client after 20 s, or the requests reached different HTTP threads.

The argument that no fix exists: a node answers 504 for T1 while T1's partition is unavailable, and crashes. Another node receives T2. Its inputs equal those of a run
without T1, in which it must commit T2. The caller then repeats T1.

## Attempts to refute it

This review is model-labelled, and its author did not write the argument. The attempts were reasoned, and none was built.

| Attempt | Why it fails |
|---|---|
| Keep timed-out commits longer: no idle close, one client per node, a spill to disk | It closes the three observed cases, and none with a crash or a load balancer. Memory grows with the outage, for callers that may never return. |
| Record "T1 is owed" in the sender's partition before answering | That partition is the unavailable one. |
| Record it in the controller, or on a majority of the nodes | Every commit of any sender would have to read that record. A node that is cut off cannot write it, and must still answer. A caller that never repeats T1 blocks its sender, and a timeout on the record brings the bug back. |
| Never answer until the outcome is known | The caller or its proxy times out instead, and a lost request leaves no trace on any node. |
| Treat a connection as the client, and refuse T2 on it | A proxy puts many callers on one connection, and a pool puts one caller on many. A crash ends the connection. |
| Return a token with the 504, as a cookie | It needs the caller's help, which curl and most libraries do not give by default, and a lost response has no token. |
| Order by the keys, or by the callers' clocks | Keys are opaque. Any order of T1 before T2 needs T2 to wait for a request that nobody knows of. |
| Require a sequence number in every request | This works, because T2 then names T1. But it forces all callers of a sender to share a counter, and it breaks every existing caller a second time. A cursor is the same mechanism, for those who need it. |

The argument stands: T2 must carry the fact that T1 exists. It does not even need the crash, since a request that was lost on its way has the same effect.

## Decision

Each request commits through one `TransactionSeries` per sender. A line that the node gives up stops that sender's later lines in the request, and nothing in another request.
Without that, one caller's timeout would stop its sender for all callers of the shared client. A repeat of the whole request keeps the order, because each line waits
for the result of the one before it, and a duplicate is such a result.

`clients/linked_http_requests_keep_order.py` stages the first two observed cases with requests that a cursor links, and the first with the lines of one request. It requires that the node did drop transactions.
