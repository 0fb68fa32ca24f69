# Abandoned reads of streams in doubt blocked their partition

An independent tester (a model) found that a dashboard that polled 500 streams in doubt stopped, after 77 s, all reads, new follows and trims of their partition.

A leader kept the barrier of each request until the transaction resolved, although the gateway had long given up. At 100,000 barriers it refused every
request, even one that would not wait.

A leader now refuses a request that has waited for 10 s, and the gateway repeats it only if its caller still waits. This includes deletes, which had no limit.
The limit follows the node's memory, and refuses only a request that would wait on a stream that already has a barrier. A message that cancels a barrier was
rejected, because a gateway that dies sends none. Listings are unchanged: their limit affects only other listings, which all wait for the same transaction.

`RequestIsolationTest.abandonedReadsOfAStreamInDoubtDelayNoOtherStream`, `RequestIsolationTest.leaderDropsAWaitingRequestWhoseCallerHasLeft` and
`commit/abandoned_read_barriers.py` show it. The cost is that a repeated request also waits for the writes that arrived during its first 10 s.
