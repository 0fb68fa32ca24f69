# A node with a slow uplink kept its leaderships

**Found by** an independent tester (a model), as CR3-1.

**How it showed.** One of three nodes got an uplink of 2 Mbit/s with a queue of 4 s, under 500 exchanges a second. Its partitions had no election, and commits waited for 12, 25 and 39 s in three runs. A complete cut cost 0.8 s, and release 0.3.0 needed 3 s.

**Cause.** Since [congestion extends the timeouts](../../decisions/repeated-messages.md), such a node stays alive, and is left to the rules for slow nodes. Those refused to shed while the other nodes looked busy or had just been congested. They also count only the nodes that answer the slow node's probes, which time out on such a link. The simulator showed nothing on an idle cluster, and commits of 10 to 19 s once the loops were 65% busy.

**Fix.** A node whose link is full sheds even without spare capacity, and does not rely on its own probes. Its link delay is its best round trip less twice its own waits. The limit is four times the median's recent peak, at least 200 ms and at most 1 s. While another node is unavailable it is 1 s. The link delay counts as 0 while the node sends or receives a long prepare or append.

## The steps

**A limit of 1 s** (b2b99225) was reverted, because the leader of a large record on slow links has the same delay. It shed, its successor discarded the entry, and the retry made the next node slow. Three records of 4 MiB on links of 10 Mbit/s took over 60, 40 and 30 s instead of 16 s each. With the exception for long messages they take 17 s each again, in three seeds.

**That limit was also too high.** The gateways' windows and TCP keep the queue of a link below a second while the commits' backlog grows in the clients. On real processes the node shed, returned after 5 s, and then ran for 8 s with round trips of 200 to 600 ms, until commits took 8.8 s.

| Rule | Slowest simulated commit at 250; 400 kB/s | Slowest commit on real processes | Rate of 3; 3; 12 nodes with saturated links |
|---|---|---|---|
| None | 12.5; 8.8 s | 12 to 39 s | 46; 101; 61 |
| 1 s, except with a long message | 2.6; 8.8 s | | 46; 101; not run |
| 400 ms without congestion, otherwise 1 s | | 7.0, 7.8, 8.8, 9.3 and 14.1 s | |
| 200 ms while all others are available | 1.4; 1.2 s | | 44; 90; 53 |
| **And four times the median's peak** | Below 3 s | 2.6, 3.0, 4.3, 4.9, 4.9, 5.1 and 7.0 s | 46; 93; 61 |

The rates are exchanges per node and second over 40 s, with two to four times as many offered, in one seed each. The host withheld up to half of the CPU time in the runs on real processes.

**Cost.** In one of those three overloads a node shed once, which cost 8% of the rate.

| Other options | Verdict |
|---|---|
| Followers give up a leader whose echoes or probes are late | Not built. A large prepare that fills the leader's downlink looks the same to them, and an election would start its transfer again. |
| Limit one peer's extension to the probes' timeout | Not built. A peer stays alive while its echoes advance, whatever the extension is. |
| Shed without the wait of 1 s | Not built. If all links fill together, each node still has the others' old reports. |
| Ignore a congestion that slow syncs explain | Not built. The start of a load is a trigger too. |

**The exception first covered every long message.** An independent tester (a model) found as FU5-2 that a catch-up's fetch results then suspended the rule. Beside one reader of old records, a node with 5 Mbit/s never shed, and commits took 27 and 34 s. A handover loses nothing with a fetch, so only prepares and appends count now. Two runs then took 3.7 and 2.6 s.

**Tests.** `SlowUplinkTest`, `SlowNodeDetectorTest.nodeWithAFullLinkShedsWithoutSpareCapacity` and `history/slow_uplink_keeps_leaderships.py`.

## What remains

- **Two of those seven runs exceeded the promised 5 s,** so the case with `--max-millis 5000` is open, and often passes. The node decides after about 3 s, and its resignation then waits in the same queue. In one trace its peers' heartbeats had timed out for a second, which restarts the measurement of the links.
- **Bursts of records below 512 KiB make healthy nodes shed** (FU5-3, by the same tester). With rounds of ten records of 400 KiB on three links of 10 Mbit/s, nodes shed 3 times in 25 s and 6 times in 67 s, and never without the rule. A round took 8.0 and 11.2 s, against 9.7 and 9.5 s. No fix has been built. The next one to try keeps the limit of 1 s for a minute after any other node has shed. `burstMakesANodeShedAlthoughAllLinksAreEquallySlow` shows it.
