# HTTP: a bridge, not a second gateway

## Problem

HTTP callers need commits, reads and follows with the native tokens, limits, retries and flow
control, without slowing the node's loops or burdening an idle 200 MB node.

## Options

Only the last was built; the others were rejected by argument.

| Option | Assessment |
|---|---|
| Handlers on the loops that call the gateway | Repeats the client's retry, ordering and resume logic, and puts JSON and TLS on the loops |
| A Java client over loopback TCP | With TLS, the node must trust its own certificate under a loopback name, and encrypts twice |
| A Java client over an in-process connection, on separate threads | About 150 lines of transport. HELLO carries the caller's token, so every check and revocation applies unchanged. |

Short requests with one credential share a client. A read or a follow connection has its own, so
that "the socket is not writable" maps to "the client stops reading", and the gateway does the rest.
The bridge observes WELCOME, GOAWAY and CONNECTION_ERROR, because the library would retry where an
HTTP caller needs an answer.

A browser's WebSocket token is a subprotocol. As a first message, it would let a caller without a
credential make the node buffer a whole message per connection.

Slow follows are found by a scan at scrape time, 2,048 follows per loop iteration. Keeping counts
would add work to each delivery, and a sample would miss one stalled follow among 40,000.

## Timings

Three nodes and a Node.js caller on 12 CPUs that other work also used (load average 23 to 32), so
the figures show gaps, not capacity: between two runs `/ready` moved from 0.24 to 1.3 ms. Medians of
the second run; large inputs had 3 or 4 repetitions.

| Endpoint | Small | Large |
|---|---|---|
| Commit | 2 KiB: 11 ms | 16 MiB: 283 ms. 6,400 requests on 64 connections: 1.7 s. 10,000 lines of 64 B in one request: 232 ms. |
| Stat | 3.2 ms | 40,000 streams: 211 ms |
| Read | 1 record: 7.6 ms | 100,000 of 40 B: 365 ms. 20,000 of 2 KiB: 898 ms. 16 of 4 MiB: 411 ms. 40,000 streams: 1.4 s. |
| Server-sent events | 1 record: 11 ms | 100,000 of 40 B: 409 ms |
| WebSocket, until caught up | 1 follow: 14 ms | 40,000 at the tail: 513 ms; with a record each: 1.5 s |
| Listing | | 10,000 streams: 65 ms |
| `/metrics` | 7.7 ms | With 40,000 follows: 14 ms |

**The worst gap** was the read of 40,000 streams: 1,178 records in 4 s, where the command line read
all of them in 7 s. The wrong guess was that a small delivery budget (1 MiB, against the library's
32 MiB) only limits what is in transit. The reader prefetched 4,096 records whatever the budget.
Above half of the budget the client rewinds follows that make no progress, which prefetched ones do
not, and each was then fetched again in its turn. The prefetch now takes a quarter of the budget, by
a moving average of record sizes: 300 became 28,000 records a second. By the same arithmetic, the
library's default had this problem with records over 4 KiB.

## Memory

An idle node with `-XX:MaxRAM=200m`, in no cluster, had 101.2 and 101.0 MiB resident without HTTP,
and 102.2 and 96.1 MiB with it: one more thread, and no difference beyond noise. After a first
readiness check and scrape it had 114 MiB.

A second wrong guess was that the delivery budget bounds a stalled caller. One record may exceed it,
and 14 stalled follows of 4 MiB records exhausted that node's direct memory and stopped it. Large
unsent records now share a budget, and a connection past it is closed (12 of the 14, and the node
kept running). This may close a healthy reader of large records while stalled ones hold the budget.
14 stalled native clients stopped the node in the same way, since the gateway bounds output per
connection and not per node. The HTTP budget does not cover that, nor the fetches in transit.

## Memory that was not charged

A third wrong guess was that a request's size bounds what it makes the node hold. On release 0.1.0,
1,858 rejected requests with long field names exhausted a heap, and 65 unread `stat` responses
exhausted the direct memory. The other rows come from reading the code for the same kind of fault.

| What a caller could make the node hold | Bound |
|---|---|
| JSON property names, in the parser's shared table | Only names of up to 128 bytes enter a table |
| The cursors in a `stat` response, or in a stalled read's snapshot | Charged to `request_bytes`, page by page |
| Decoded cursors, about ten times their encoding if the names are short | The client keeps them encoded |
| Requests whose caller has left | Charged until the operation ends |
| Commits after their timeout, in one full submission buffer per credential and thread | One `commit_bytes` budget |
| Incomplete WebSocket messages | Charged to `request_bytes` above 64 KiB |
| Many small unread events | Charged to `large_record_bytes` above 512 KiB |
| Thousands of decoded headers, chunks or query parameters per connection | 200 headers; waiting input is not decoded; parameters are not cached |

Turning the table off for all transactions was tried first. In three alternating runs on a shared
machine, parsing 2 KiB of text with escapes then took 10.5 to 12.3 µs instead of 7.2 to 10.1 µs. So
only a line with a long name is parsed again without the table. Charging small batches by the
channel's unsent bytes also failed: one large record took the whole budget, and the small event after
it closed the connection.
