# Follows

## Problem

One connection carries 40,000 follows or more. Any of them may stall behind any backlog, and must then cost
no more memory than a live one and delay nothing else.

## Decision

A follow is a position and credit. There is one rule for delivery, used by live records and by catch-up
alike: take the record if it is the follow's next offset and there is credit; otherwise drop it. A lost,
late or repeated push therefore needs no handling of its own. The follow is behind, and fetches.

| Option | Verdict |
|---|---|
| A queue per follow, as HTTP/2 servers have | Memory grows with the backlog, or the queue's limit stalls the shared session. |
| Credit sent on to the leader, per follow | The leader would hold state per follow instead of per stream and node, and credit would cross the cluster. |
| Leader pushes to subscribed nodes, gateway decides (chosen) | A record for a stalled follow still crosses one session and is dropped. That costs what a live follow costs. |

## Traps

- **A busy stream never goes live.** A fetch answered on the bulk lane is overtaken by the live records
  published after it, which the gateway drops; the follow is behind again, for ever. An answer that reaches
  the tail from memory is sent on the delivery lane, in order with the pushes.
- **A late answer from the former leader.** After an election the gateway subscribes again. If the old
  leader's answer to the first request still matched, the request would count as done and the new leader
  would never hear of it. A repeated request gets a new token.
- **One silent partition holding the fetch budget.** Fetches to a paused node would block the connection's
  other follows. Each partition has a minimum share ([budgets.md](budgets.md)), and no fetch starts while a partition has no leader.

## Reads reuse follows

A read is a snapshot of end offsets, then follows with credit for exactly those records. Paging, flow
control, fairness and resuming after a reconnect exist once. It costs a subscription round trip per read.

## Memory

The leader's subscription is two fields of the stream's own object, so it shares the name and needs no
second lookup when publishing. By field sizes, with compact object headers and a 12-byte name: 104 bytes
on the leader, 72 for the gateway's subscription, 64 for the follow with its table slot.

## Measured

`bin/tandem bench follows` ([benchmark.md](../../docs/reference/benchmark.md#other-benchmarks)), with 3 nodes and the client on
12 cores that other work kept saturated. Memory does not depend on that; the times do. Names are 14 bytes, so
the budget is 270 bytes per follow for all nodes together, and 512 for the client. Each cell is one run.

| Bytes per follow | Follows | Server heap | Server direct | Client heap | Server heap after closing |
|---|---|---|---|---|---|
| Live | 40,000 | 251 | 0 | 186 | 3 |
| Live | 400,000 | 265 | 0 | 185 | 0 |
| Stalled | 40,000 | 254 | 3 | 186 | 4 |
| Stalled | 400,000 | 265 | 0 | 184 | 1 |
| Stalled, `--backlog 10GB`, at d547724 | 400,000 | 264 | 0 | 187 | 6 |
| Before the last two changes below, and with the default timeouts: | | | | | |
| Stalled | 40,000 | 266 | 2 | 184 | 2 |
| Stalled, `--backlog 10GB` | 40,000 | 266 | 0 | 186 | 1 |
| Stalled | 400,000 | 269 | -21 | 187 | 0 |
| Stalled, `--backlog 10GB` | 400,000 | 285 | 52 | 187 | 43 |
| Cancelled during delivery | 100,000 | | 1 remains | 9 remain | 3 |

The first five rows are within the budget, with 5 bytes to spare at 400,000. Hash tables grow by doubling, so
other counts may be a little higher. Direct memory moves by whole 4 MiB chunks of the buffer pool, in both
directions, after a burst of opens or closes: earlier runs had up to 73 bytes per follow at 400,000, which stayed
after the close. At 40,000 follows the backlog changes nothing. The 285 and 43 at 400,000 are not explained, and did
not recur. The likely cause is the failover described below.

| Change | Before | After |
|---|---|---|
| Catch-up reads use heap buffers. Each of 32 reader threads had kept a thread cache and a chunk of the pool. | 34 MB of direct memory per node before any follow, and 75 MB more in all after 40,000 cancellations | 8.6 MB, and 0.1 MB more after 100,000 |
| The follow table has no key array, and a subscription no request field (32 bytes, from 40) | 257 live and 266 stalled, at 40,000 | 244 and 256 |
| The queues of stream loads shrink after a burst | Not measured by itself | |

| Seconds, lowest to highest | 40,000 follows | 400,000 follows |
|---|---|---|
| Open at the tail, 10 times | 0.14 to 0.20 | 2.0 to 4.4 |
| Resume on the same node, 5 times | 0.11 to 0.12 | 1.5 to 2.0 |
| Resume on another node, 5 times | 0.09 to 0.14 | 1.3 to 1.6 |
| A later run, beside several builds: open; resume | 0.21 to 0.33; 0.11 to 0.24 | 3.1 to 6.6; 2.1 to 4.7 |

**3,000,000 live follows** (`TANDEM_JAVA_OPTS=-Xmx1200m bin/tandem bench follows --follows 3000000 --scenarios live`):
the nodes restarted in 4.1 s (5.9 s in an earlier run), idled at 0.11 cores in all, and each had a resident size
of 1.86 to 1.88 GB. Their live heaps were 405, 139 and 272 MB, which suggests that two of the three connections shared a
gateway. That is 262 bytes of heap and 7 of direct memory per follow. The history was two records per stream, and
the restart time does not include reopening the follows. Without a heap limit the resident size says little: it
was 2.5 to 4.8 GB at 400,000 follows, around a live heap of under 90 MB.

### Mistakes in measuring

- **The measurement started elections.** A full collection with a histogram pauses a node past the peer
  timeout, and the next node was then measured while it took over subscriptions: 355 bytes per follow in
  one run, and 4.3 "idle" cores in another. The command now raises the timeouts.
- **A full collection leaves dead space**, which the histogram counts as filler arrays. `MarkSweepDeadRatio=0` removes it.
- **`jcmd` on the calling JVM deadlocks on a pipe**, because the reader is stopped while the histogram is written.
- **A stream that was just written is in its leader's cache**, which would hide half of the cost. Hence the restart.

## Idle CPU after a start

`bench follows` samples the idle CPU soon after its restart, and at `23f7e17` it reported 1.8 and 3.2 cores for 3,000,000 follows, mostly for the cleaner's
walk of the index. On a machine of 8 cores, with the benchmark paused for a minute after that restart, the three nodes used 3.2, 0.85 and 0.24 cores
in successive samples of 5 s, and then fell to 0.07. With the follows open they idled at 0.11 cores, in 0.77 to 1.14 GB each. The walk is not paced.
