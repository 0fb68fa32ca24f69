# A node with a slow uplink kept its leaderships

**Found by** an independent tester (a model), as CR3-1.

**How it showed.** One of three nodes got an uplink of 2 Mbit/s with a queue of 4 s, under 500 exchanges a second. Its partitions had no route and no election, and commits waited for 12, 25 and 39 s in three runs. A complete cut cost 0.8 s.

**Cause.** Since [congestion extends the timeouts](../../decisions/repeated-messages.md), such a node stays alive, and is left to the rules for slow nodes. Those refused to shed while the other nodes looked busy or had just been congested. They also count only the nodes that answer the slow node's probes, which time out on such a link. The simulator showed nothing on an idle cluster, and commits of 10 to 19 s once the loops were 65% busy.

**Fix.** A node whose delay exceeds 1 s sheds even without spare capacity, and does not rely on its own probes. The median delay must still be below 200 ms, and half of the nodes must remain available. Saturated links without a fault had reached 0.9 s.

| Option | Verdict |
|---|---|
| Followers give up a leader whose echoes are seconds old | Not built. Its late appends restore their trust, so it would also need a new rule in Raft. |
| Limit one peer's extension to the probes' timeout | Not built. A peer stays alive while its echoes advance, whatever the extension is. |

**Tests.** In `SlowUplinkTest`, the slowest commits took 2.1 to 3.2 s. The script is `testing/faults/history/slow_uplink_keeps_leaderships.py`.

**What remains.** Two runs on real processes had commits of 7.0 and 6.2 s, at a load of about 100 on 32 cores. That passes the script's 10 s, but not the promised 5 s, so the case with `--max-millis 5000` is open. In the traced run, the median delay had been high 3 s before the fault, which blocked the ordinary rule. The delay then stayed at 0.84 s for over a second, and the handover took another second. The other nodes had no route to those partitions for part of that time, and elected nobody. In a busy cluster, a link that stays just below a delay of 1 s still sets the latency. With 400 kB/s, a simulated commit took 7 s.
