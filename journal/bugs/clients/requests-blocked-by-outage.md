# Requests for an unavailable partition took all of a client's slots

## Finding

Two independent testers (models) found it. While some partitions had no majority, a shared client's `stat` calls for healthy streams took 14 s, or timed out.

## Cause

A connection has 1,024 requests in flight. The gateway held each request for a partition without a leader for 10 s, and the client then repeated it.

## Fix

The gateway lets only a quarter of the slots wait for a leader, and refuses the rest at once with a retryable error. This also helps released clients.
A partition that has a leader can hold requests too, while a transaction is in doubt, and the gateway cannot tell those from slow ones. It therefore frees three
quarters of the slots when all are taken and none has made progress for 0.5 s. The clients lengthen their backoff, up to 2 s, while thousands of requests repeat.

## Options that were rejected

A plain shorter timeout would discard work under overload, when every answer is slow. A limit for each partition in the client needs the partition count, which clients do not know.

## Test

`RequestIsolationTest`, and on real processes `history/requests_blocked_by_outage.py` and `clients/dead_partition_blocks_requests.py`.

## Cost

After a long outage, a client with thousands of waiting requests repeats them up to 2 s late. Requests for streams in doubt still delay the others, by about 0.6 s for each 768 of them.
