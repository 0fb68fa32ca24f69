# Timers that repeat messages

## Problem

On [1,000 nodes of one core](../measurements/one-core-machines.md), an overload lowered the rate by a third, with millions of repeated prepares and queries. A restart there took over a minute.
Congested links [caused elections](cpu-wait-and-loss.md#congestion-of-all-machines). Sessions lose nothing without a reset, so without a fault every such repeat is wasted, and adds to the queue that caused it.

## The timers

The third column is from overloads without a fault: 12 simulated nodes with slow links or slow loops, and 100 real processes on 14 cores.

| Timer | Value in 0.3.0 | Fired | Now |
|---|---|---|---|
| Query for a missing vote | 800 ms, doubling to 5 s | For about every 15th transaction | Follows the latency |
| Hold of a successor | 800 ms, and then an abort of its chain | Yes, and most aborts followed from it | Follows the latency |
| The last voter's abort | 200 ms and three rounds | Yes | Follows the latency |
| A vote that has overtaken its `PREPARE` is dropped | 800 ms | No counter | Follows the latency |
| Refusal behind an old write | 800 ms if memory is half full, otherwise 5.8 s | Yes, with slow disks | Follows the latency |
| Query for durability | 4 ms per partition | For a fifth to a third of the transactions | The latency's timeout is added |
| The gateway's resend | 3 s | Rarely, until the cluster had collapsed | Follows the latency |
| Heartbeats: suspect, not alive | 200 ms; 450 to 850 ms | Yes, and each timeout repeated all transactions of those routes | Extended by late echoes, and by transfers |
| Probes of the minority rule | 650 ms, up to 4 s above 50 nodes | With slow links: writes were refused | Extended, up to 4 s |
| A silent session; a dial | 2 s each | With slow links, and in the collapse | Extended |
| Raft: votes, transfers, read rounds, probes, a stalled follower | 20 ms to 2 s | Yes, mostly after a heartbeat's timeout | Extended. A probe [follows the catch-up's entries](../bugs/sessions/probe-overtakes-catch-up.md). |
| Redial of a node that is not ready | At most 1 s, by every node | At each restart | [20 ms per node](../bugs/sessions/restart-moves-to-relays.md) |
| `UpstreamRequests` | Only after a refusal or a reset, with backoff | Hardly | Unchanged |
| Snapshot chunks, repairs, metadata pulls, retention, windows and quotas | 200 ms to 3 s, for each group or node | Their number does not grow with the load. | Unchanged |

## Commits

| Option | Verdict |
|---|---|
| No timers, only resets | Not built. A gateway that hangs together with its client leaves a transaction half sent, and its streams blocked. |
| Count from each pair's last progress | Not built. Among 1,000 nodes, two leaders exchange a vote every 3 s, so silence on one path means nothing. |
| A budget of repeats | Not built. It bounds the queries, but a hold that times out still aborts its chain. |
| The peak of the recent latencies | Not built. In an outage, longer holds would raise the peak, and the peak the holds. |
| **At least four times the loop's mean latency** | Chosen. Only answers raise it, so an outage or a pause leaves every timeout as it was. [Late and repeated answers needed limits](../bugs/commits/repeated-votes-raise-their-timeout.md). A partition without a leader exempts its transactions. |

The mean first included 4 samples of zero. `DelayedMessageTest` then never saw a fence, because one late transaction a second was enough to raise the timeout. It now includes 16.

## Heartbeats

Three rules came one after the other, each from a trace of the remaining timeouts. The measure is three simulated nodes with links of 1.2 MB/s, which commit three records of 4 MiB beside 20 small exchanges a second. Each record needs about 14 s.

| Rule | Records that committed within 60 s | Heartbeat timeouts per run |
|---|---|---|
| 0.3.0 | 0 of 18 | 221 to 348 |
| Two late echoes in a row extend the timeouts by twice the round trip | 16 of 18, in 11 to 38 s | 3 to 14 |
| And a link that moves bulk bytes is not silent, for one more `peer-timeout` | 24 of 24, in 11 to 20 s | 0 to 2 |
| And an echo that advances counts as recent | 15 of 15, in 11 to 16 s | 0 or 1 |

The first row is an older commit, whose rules for slow nodes differ too. **The first rule alone was not enough on real processes:** `heartbeats_behind_large_record.py` failed in two of four runs, and the other two each had a commit of about 50 s.
A transfer fills a link before any echo is late, and the election that follows discards the entry.

One late echo does not count, because one follows every pause. The extension is the peer's own or the peers' median, whichever is higher, so a node that is merely slow is left to the [rules for slow nodes](node-delay.md).
Six simulated nodes with links of 2 MiB/s, which each commit 12 MiB, started 123 elections in the first 20 s and committed nothing in 80 s. With the first rule they started none in those 20 s, and five of the six commits finished.

## Gain and cost

Twelve simulated nodes were offered 600 exchanges a second each for 24 s, and then drained for 16 s. Both columns are one build, with the latency's factor and the extensions set to 0 or not.

| | Slow loops: fixed | Adaptive | Slow links: fixed | Adaptive |
|---|---|---|---|---|
| Exchanges per node and second, in each 8 s | 260 to 289 | 309 to 346 | 188 to 219 | 201 to 293 |
| Queries for votes | 20,421 | 797 | 27,866 | 6,169 |
| Aborts, counted in each partition | 41,549 | 160 | 62,563 | 2,959 |
| Queries for durability | 29,358 | 12,923 | 28,453 | 24,582 |

A failure without congestion is detected as before. In 16 simulated runs under load, the worst commit was the same to the millisecond with both settings: 20 to 42 ms after a kill, and 451 to 573 ms after a pause.

**During congestion a pause or a cut takes longer to detect,** by about twice the round trip. A cut-off node then refuses writes after up to 12 s instead of 2 s, which held only above 50 nodes before. With round trips of seconds, no timeout can tell the two apart sooner. A killed process is still detected at once.
Those 12 s are a bound that no run has reached. Two of seven simulated nodes were cut off at steady round trips of 0, 0.1, 0.2, 0.5, 1, 2 and 4 s, once each, and refused writes after 0.4, 0.4, 0.5, 1.0, 1.5, 1.8 and 0.9 s.

## 100 real processes

Each node had 450 MB, one processor and only the C1 compiler, and all shared 14 cores. 100 clients without placement keys raised the load in steps to 24,000 exchanges a second, and to 48,000 in the first run.
The counts are those of two periods of 25 s in the overload. Each column is one run, and none had a violation.

| | Before | The first rule for heartbeats, and the latency's timeout | The same, on a later build |
|---|---|---|---|
| Queries that timed out | 10,854; 9,772 | 4,114; 1,261 | 1,706; 2,546 |
| Holds that timed out | 860; 1,196 | 371; 112 | 214; 516 |
| Aborts | 6,376; 7,401 | 1,791; 1,732 | 1,448; 2,414 |
| Heartbeat timeouts | 86; 91 | 2; 2 | 14; 12 |
| Thousands of exchanges a second, in windows of 5 s | 7.5 to 11.9 | 9.9 to 16.5 | 7.2 to 10.9 |

**These runs prove no gain in the rate.** The host withheld a varying share of the cores, which they did not record. After each overload, a load of 3,000 a second had a p99 of at most 520 ms in its first 10 s.

Two further runs had too little hardware to compare rates. In one, the host withheld 8 of the 14 cores from the old build, which then held about 500 elections in every 27 s.
In the other, both builds ran side by side on 8 cores each, of which the host withheld half, and their common disk stalled for seconds. Neither opened the benchmark's follows.
In the same 27 s, the old build had 951 heartbeat timeouts, 318 relayed sessions and 2,479 elections, and the new one 4, 19 and 1,202.

**The only run of the final build collapsed.** The host withheld 6 to 7 of the 14 cores, and from about 30 s into the load the common disk stalled for all nodes.
For the remaining three minutes, every 26 s had about 350 reports of a stalled disk, 2,000 to 2,800 elections and 11,000 to 26,000 queries that timed out, but at most 6 heartbeat timeouts.
It was ended before the benchmark's check, and no node had logged an error. Whether the elections kept the disk stalled, or other work on the machine did, was not traced.

## What remains

- **If all disks stalled, partitions still held elections.** That is the likely cause of the elections in the last two runs above, and it was [fixed later](../bugs/membership/slow-disks-repeat-elections.md).

- **A far higher overload still collapses.** With simulated nodes that carry about 25 exchanges a second, the first windows hold many seconds of work, and the rate falls to between 0 and 6.
  With slow loops there is no election any more, but each client leaves its silent gateway every few seconds and repeats all that it has in flight. With slow links, the clients' probes of refused transactions fill over half of each link.
- **A first stall of half a second is a pause** to every peer. On 100 starved processes that still caused up to 20 heartbeat timeouts in 25 s.
- **Queries for durability stay frequent,** because one undecided transaction holds back its partition's watermark. On 100 lightly loaded nodes, about two of three exchanges have one, since pairs of leaders rarely exchange a vote.
