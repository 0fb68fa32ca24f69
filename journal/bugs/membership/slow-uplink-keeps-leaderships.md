# A node with a slow uplink keeps its leaderships

**This is open. Found by** an independent tester (a model), as CR3-1.

**How it showed.** One of three nodes got an uplink of 2 Mbit/s with a queue of 4 s, under 500 exchanges a second. Its partitions had no route and no election, and commits waited for 12, 25 and 39 s in three runs. A complete cut cost 0.8 s.

**Cause.** Since [congestion extends the timeouts](../../decisions/repeated-messages.md), such a node stays alive, and is left to the rules for slow nodes. Those refused to shed while the other nodes looked busy or had just been congested. They also count only the nodes that answer the slow node's probes, which time out on such a link. The simulator showed nothing on an idle cluster, and commits of 10 to 19 s once the loops were 65% busy.

**The failed fix.** With b2b99225, a node whose delay exceeded 1 s shed even without spare capacity, and did not rely on its own probes. The slowest simulated commits then took 2.1 to 3.2 s. Two runs on real processes had 7.0 and 6.2 s, at a load of about 100 on 32 cores, which is still above the promised 5 s.

It was reverted, because the leader of a large record on slow links has the same delay. It shed, its successor discarded the entry, and the retry made the next node slow.

| Three records of 4 MiB on links of 10 Mbit/s | With the rule | Without it |
|---|---|---|
| The simulator, in four seeds | Over 60 s, then 40 and about 30 s | 16 s each |
| `heartbeats_behind_large_record.py` | No commit within 60 s, in two runs | 16, 18 and 21 s, in one run |

| Other options | Verdict |
|---|---|
| The same rule, except while the node sends the fragments of a long message | Not built, and the next one to try. |
| Followers give up a leader whose echoes are seconds old | Not built. Its late appends restore their trust, so it would also need a new rule in Raft. |
| Limit one peer's extension to the probes' timeout | Not built. A peer stays alive while its echoes advance, whatever the extension is. |

**Tests.** `SlowUplinkTest` asserts the long waits, so a fix fails it, and it now also has the large record. The script is `testing/faults/history/slow_uplink_keeps_leaderships.py`.
