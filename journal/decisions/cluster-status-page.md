# A status page for the whole cluster

## Problem

The page of release 0.2.0 was tried in Chromium, as an operator would use it. It showed 0 commits per second when the clients were at other nodes, named neither a stream with 70% of the commits nor an agent 9,000 records behind its cursor, and stayed `healthy` for 11 s after its node was paused. One stopped node and a total outage both showed a red "0 of 48". The page also replaced its tables every 2 s, which ended any selection.

The fix may cost the main job nothing that can be measured, and nothing per message that grows with the cluster.

## Where the figures come from

| Option | Verdict |
|---|---|
| The browser asks every node | Rejected. It needs a route, a certificate and an allowed origin for each node, and fails behind a load balancer. |
| Nodes gossip their figures | Rejected. Every node would pay all the time. |
| **An optional part of the status round** | Chosen. The round already has relays, timeouts and shared evaluation, and the page needs it anyway. |

On 48 processes that shared 18 busy cores, a status had 43 kB, and 51 to 55 kB with the activity. It took 69 and 443 ms without, and 120 to 157 ms with it (two and four requests). Reports travel on the control lane, so a round has at most 4,800 intervals over all nodes.

**History.** Differences of counters in the browser would leave the charts empty just when an operator opens the page after an incident. Each loop therefore keeps 300 intervals of 2 s, about 200 kB, aligned to cluster time so that they can be added. The first event of an interval starts it. A timer would have woken idle nodes.

The Prometheus histogram was not reused, because it has only the bounds 25, 50, 100 and 250 ms where a p99 usually is. The new one has four buckets per power of two.

## Busy streams

| Option | Verdict |
|---|---|
| A counter in each stream's state | Rejected without a trial. It costs 8 bytes or more for each of millions of streams, and a scan of the cache for each request. |
| A reservoir of samples, always on | Rejected by arithmetic. With 2,560 samples of 1,000 equal streams, the first in the list has about 9 samples against a mean of 2.6, so the page would overstate it threefold. |
| **Misra-Gries with 2,048 entries per loop, only for 30 s after a request** | Chosen. It is exact below that many streams, and otherwise never overstates. The price is that the first answer has no list, so `tandem top` takes 2 s. |

A loop of calls to the meter alone measured the CPU time of one exchange, which is two records and a commit. Half of the records were spread evenly, and half log-uniformly. The figures are the last four of five runs on a busy machine, and include the reports. A whole exchange takes over 50,000 ns, so no run of the main job could resolve this, and none was made.

| Streams | No viewer | With a viewer |
|---|---|---|
| 1,000 | 17-29 ns | 109-114 ns |
| 100,000 | 23-31 ns | 321-350 ns |

With 48 nodes, 800 exchanges a second and 30% of them to one inbox, `top` reported 244 and 248 records a second for it.

The first page divided a stream's rate by that of the last interval. The two cover different times, and when the load ended that inbox showed a share of 6% instead of 15%. The counter now also has its own total.

## Lag

A scan of a million follows can outlast a status round, and its node would then appear down. A report therefore has the last finished scan, and starts the next. The interval between scans grows by 20 µs per follow.

An agent without a follow shows only in its cursor. Leaders do not keep cursors in memory, and a cursor's meaning belongs to the application, so the server cannot rank them for free. The page calls `/v1/lag`, with the most frequent cursor name of the first 2,000 streams. It repeats that scan by itself only below that count.

## Backups

Only the command knows a backup's total. It now states its progress in every request, and the node with the latest one wins. A backup is listed while it has a pin, so one whose command was killed stays for the lease of 60 s, with a note.

## Names and tokens

`monitor` is the right of a scraper or a dashboard, so the activity hides a name unless the token has `read` on it or `admin`. The rate stays visible. `/v1/node` went on naming its slowest follows to `monitor` [until 0.3.1](../bugs/security/monitor-token-sees-names.md).

A node that is cut off refuses every token, because it cannot know of revocations. The page does not weaken that. It asks `/ready`, which needs no token, and reports that writes are unavailable.

## Checks

`StatusPageTest` repeats each failed task in Chromium on three secure nodes, also at 390 px and with key events. For 48 and 1,000 nodes it replicates the real response inside the page. `ActivityTest` checks the sums in the simulator, also through relays and restarts. The page ran once against 48 real processes, with a killed node and a backup, and reported its own node's pause after 4.0 s. It has not run against 1,000.
