# Shedding that does not feed itself

This replaces the limits of [node-delay](node-delay.md) and [cpu-wait-and-loss](cpu-wait-and-loss.md). The measures stay.

## Problem

Shedding removes capacity, and raises the load of the successors. So any signal that grows with the load makes it a positive feedback. That [collapsed three overloaded nodes](../bugs/membership/overload-makes-a-node-shed.md),
and [made a third of 48 machines slow](../bugs/membership/healthy-machines-count-as-slow.md). `ControlPlane` and `DelayMonitor` now log each tick at the debug level, and the figures below are from those logs.

Switching it off is no remedy. On 48 machines at 150,000/s, that gave a p50 of 45 ms and a p99 of 180 ms, against about 33 and 80 ms with the old rule on the same machines a few minutes later.

## Which machines matter

With shedding off, the share of steal time predicted a node's delay, and the run queue did not.

| Steal time's share of the demand | Nodes | Median delay, ms | Its 99th percentile, ms |
|---|---|---|---|
| Up to 12% | 41 | 6 to 20, mostly 7 to 12 | 10 to 35 |
| 18 to 22% | 3 | 14 to 18 | 21 to 27 |
| 28 to 30% | 2 | 25 to 26 | 45 to 52 |
| 40% | 2 | 35 to 37 | 70 to 93 |

| Option for the run queue's wait | Verdict |
|---|---|
| Ignore it | Not built. It is the only sign of other programs on the same machine. |
| Count it while the machine has no idle core | Not built. A node that fills its own machine would then count as starved. |
| Compare only nodes of equal utilization | Not built. Shared threads make the utilization fall as the load rises. |
| Count it beyond twice the run time | Chosen. A node's own load reached about 60%, and this starts at 67%. |

We replayed margins on each second's steal time of three runs. The cells have the sheds, the mean number of slow nodes, and the mean number of working nodes above 25% of steal time.

| Margin; share of slow nodes that doubles it | First run | Second run | Third run |
|---|---|---|---|
| 30 points; a third | 6; 2.7; 0.70 | 5; 3.5; 1.49 | 6; 4.4; 1.10 |
| 25; half | 6; 3.3; 0.25 | 8; 6.2; 0.35 | 8; 5.7; 0.73 |
| 20; half | 8; 4.6; 0.12 | 9; 6.8; 0.26 | 8; 6.6; 0.22 |
| 20; a fixed margin | 9; 4.9; 0.10 | 9; 7.4; 0.16 | 8; 6.6; 0.16 |
| 15; half | 12; 6.6; 0.08 | 9; 7.4; 0.14 | 9; 7.5; 0.12 |

The first row was our guess before these logs existed (15f3fe8b), and would have left a harmful node at work most of the time. The growing margin changes little on these hosts. It replaces the cap of 40%, which let in whichever nodes came first.
With 20 points, the detector itself, replayed on the three logs, shed 12, 8 and 9 times, with at most 9 slow nodes. Only five of those were for a delay alone, and none of them in the run at up to 600,000/s. A replay does not include the inherited load.

**On another set of machines, 20 points were too many.** Seven or eight nodes shed and stayed out, but the p99 was no better than with release 0.3.0, which shed 15. Nodes with 10 to 15% of steal time took 1.6 times as long to replicate.
Fewer working nodes also exchange fewer packets. One node is 2% of that cluster but a third of a small one, so the margin is now 10 points plus 30 divided by the node count. It grows with the square of the factor above, to 30 points
when a third of 48 nodes are slow, and must be exceeded for 2.5 s. In replays of four runs, that raised the mean number of slow nodes from 4.6-6.8 to 7.1-8.4, and lowered the working nodes above 12% from 2.0-3.1 to 1.4-1.8.

## The lowest delay that counts

| Option | Verdict |
|---|---|
| 30 ms, unless the node is starved | Built. In a model of a CPU quota that stops a node for 70 ms of every 100, detection took over 2.8 s in 20% of the trials, against 0.1%. |
| 20 ms | Built. It missed the simulator's node that is stopped for 70% of the time in short slices, and reports no CPU wait. |
| 15 ms, or 0.5 ms for each percent of utilization | Built. That node took over 4 s in 2 of 20 seeds. |
| 12 ms, or the median plus 0.4 ms for each percent | Chosen. It took 1.8 to 3.0 s in 20 seeds. |

Twice the median plus 6 ms still applies if it is higher, which is 27 ms on the 48 machines. The penalty for lost packets has doubled, so that about the same loss counts as before.

## Spare capacity

Three nodes carried about 215,000 exchanges/s, and two of them 155,000/s, at utilizations of 70 to 85%. So a successor gains about a quarter of the node's utilization, not half, because it was a follower already.
A node with a CPU wait of 35 points above the median has less than that 70% of a normal capacity, and so sheds in an overload too.

That exception was too narrow. On a host that withheld half of all CPU time, a node that was also stopped for 60% of the time was only 10 points above the median. It had a delay of up to 1.3 s, and held six nodes at 5,000 to 9,000 exchanges/s instead of 25,000 for the whole fault.
A full node now also sheds above 400 ms, unless the median node is full. Overloads of the CPU without a fault stayed below 300 ms. Only a unit test with those figures covers this rule.

A stall lowers everyone's utilization within a second, so the capacity must have lasted for 5 s. A lasting fault in an overload is therefore handled about 5 s later than before. Full nodes divide a slow node's backoff by four,
which is also its factor of growth. Returning at once was rejected on paper: a node that is slow only with work would alternate for ever.

**The first version took a lightly loaded cluster for a full one.** [Short cycles](headroom.md) and shared threads keep the utilization near 55% over a wide range of loads. Six nodes at 20,000/s on a host that withheld 30% then kept a node with 60 ms of delay at work for 8 s,
and a stopped one for all 15 s. A node with headroom now reports half of its utilization.

## Saturated links

Utilization does not show an overload of the links. In the simulator, 12 nodes with links of 700 kB/s were offered about twice what they carried. The full windows gathered the queues at one node, which had 400 to 900 ms for 20 s,
while the median alternated between 4 and 100 ms. By its delay alone, that node cannot be told from one with a faulty link. Only the history differs: the median has been high shortly before.

| Rule | Sheds | Exchanges/s per node, in windows of 8 s |
|---|---|---|
| Shedding off | 0 | 274, 279, 234 |
| No shedding for 5 s after a median 30 ms above twice the usual one | 6 in 24 s | 212, 166, 169 |
| The same with 15 ms | 5 in 24 s | 224, 169, 183 |
| Each such tick blocks four further ones, up to 30 s | 1 in 48 s | 225, 265, 274, 296, 294, 296 |
| **The same with 20 ms** | 2 in 48 s | 201, 262, 261, 247, 283, 287 |

Each row is one seed, and the last two had other changes of the same hour. The margin of 15 ms took a zone at a distance of 20 ms for congestion, and so ignored a real fault in it for half a minute.

**The first second remains open.** The nodes whose queues grow first shed before the median has risen, and return after 5 s. Waiting longer would slow the response to every real fault.
After a long congestion, such as a cold start, a real fault waits for up to 30 s.

## Measured

Three nodes on 12 cores were offered 230,000 and then 300,000 exchanges/s with results of 100 bytes, in one run for each build. The host withheld up to 1.3 cores.

| Build | Sheds in the overload | Thousands of exchanges/s, in windows of 5 s |
|---|---|---|
| Before | 1 | 213, 193, 208, 177, 110, 154 |
| b934ed9a | 0 | 178, 195, 206, 195, 193, 173 |

The second run still shed once at its cold start, which led to the rule for congestion. Two later cold starts of six overloaded nodes shed nothing.

**Real faults have not been timed on real processes with the final rules.** In both such runs the host withheld half of the CPU time, which overloaded all nodes. The simulator's cases keep their limits. The margin of 10 points has only been replayed.

## What we left alone

- **Moves of clients.** With shedding off, 48 machines moved clients 48 times in 170 s, 44 of them in the first 38 s, and none after 71 s. That is the random start converging. Only a full node now refuses clients and load, because its throttled clients make it look light.
- **Moves of leaderships by load.** That run had one.
- **One load for both kinds of work.** Nodes with two clients and three or four leaderships have a delay of about 15 to 20 ms, against 8 ms. Counting leaderships in a gateway's load was not built: a client weighs about as much as a partition there, so few moves would pass the rule against returns.
- **The clients' limit of silence.** The review suspected Java's 500 ms. In four local runs, of which three were overloaded, clients left a silent gateway 8 times, all during a cold start. Five of those had the full timeout of 1 s already. Raising the limit would slow every recovery from a pause.
