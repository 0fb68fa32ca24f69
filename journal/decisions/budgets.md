# One budget type, and bounds on follows and fetches

## Problem

- Input, output and requests each had their own counter, and two had their own exemption for small users.
- No limit on follows depended on the heap. A node of 0.1.0 with 200 MB stopped with an `OutOfMemoryError` within 3 s when one client opened 1,000,000.
- A fetch stopped counting after 250 ms, but stayed outstanding. With 12,000 lagging follows and a leader whose disk reads
  were blocked, the leader's queue filled, and it refused 502,119 fetches in 15 simulated seconds.

## Budget

`Budget` is a tree of counters. Each has a limit, and a child has a minimum share that it may use when its ancestors are full.
Shares come from a reserve above the root's limit. Setting them aside in advance was not built: at 10,000 connections no share would hold a record.
`Budget` only counts. Waiting, refusing and closing stay with `PartialFrames`, `OutputMonitor` and `ConnectionRequests`.
The sessions' count of records on their way to gateways, and the commit admission, do not use it yet.

## Follows

| Option | Verdict |
|---|---|
| A budget per loop, as for buffers | Not built. One connection with 1,000,000 follows is on one loop, and needs most of a 2 GB node's budget. |
| Charge the gateway's and the leader's halves where they are | Not built. It is exact, but a leader would have to refuse a subscription without knowing its client, also for follows that are open. |
| Charge both at the gateway, in one budget for the node (chosen) | Right if nodes are alike and streams spread over leaders. A small node among large ones, or a leader of most followed streams, is not protected. |

The loops share the root's atomic counter, which no record changes. The first version used a lock, which `ArchitectureTest` rejects in state machines.

Both clients already retried a follow after a retryable error, each with its own timer of at most 100 ms. With 960,000 refused
follows that would never pause. Now one timer reopens 16, and each success two more.

Real processes on a loaded machine, one run each, with follows from the tail of empty streams with 14-byte names:

| Nodes | Follows | Result |
|---|---|---|
| One with `-XX:MaxRAM=200m` | 1,000,000 on one connection | 40,043 open. The peak resident size is 132 MB. A second client then follows and commits. |
| Three with `-XX:MaxRAM=2g` | 3,000,000 on three connections | Two connections began on one gateway, which refused follows until the balancer had moved one. All were open after 19 s. |

## Fetches

A fetch counts until it is answered, in two trees: loop and partition, and connection and partition.

| Option | Verdict |
|---|---|
| Only a limit per partition | Not built. A slow node leads many partitions, which together would still take everything. |
| One tree of loop, connection and partition | Not built. The minimum shares of many connections at one silent partition would either have no bound, or use up the reserve. |
| One queue per connection, as before | Finding a follow of a partition with an unused share would scan the whole queue. So there is one queue per partition. |
| Repeat a refused fetch in place, as before | Without the expiry, a damaged record would hold its partition's budget until its repair. The fetch now holds it for the backoff only, and its follow queues again. |

An urgent fetch or a large record may exceed a minimum share, while the budgets are less than 3 MiB above their limits. Otherwise a
busy stream could be held to small fetches, and never catch up.

| `FetchBudgetTest`, simulated | Before | After |
|---|---|---|
| Refusals by the blocked leader in 15 s | 502,119 | 0 |
| Follows of 300 on other partitions that catch up within 200 ms | 0 | 300 |

While two or more partitions hold their whole limits, the others have only their minimum shares, and catch up more slowly.
Each start of fetches visits every waiting connection's partitions. Neither that cost nor catch-up throughput was measured on real processes.
