# The coordinator releases a chain's busy inboxes

It replaces the gateway's wait for busy inboxes in [silent-outage.md](silent-outage.md).

## Problem

On 48 machines, the slowest 1% of the exchanges of `peak` mostly waited for other transactions. At 150,000/s they spent 29 ms held in the gateway, 7 in the leader and 12.5 behind earlier records of their stream.
At 450,000/s the means of all exchanges were 65, 21 and 47 ms, while half of the cores were idle.

An inbox that votes last can abort alone, so an outage of its sender does not block it. But the sender's next transaction must wait for that vote. The gateway therefore held a successor for a busy inbox until its predecessor had its result, and gave up only after 380 ms.
Each link of such a chain took a whole commit latency, including the wait behind earlier records. A chain that gave up let its inboxes vote first, behind the links that were still serial, which blocked the busiest inboxes and slowed every other chain.

No protocol removes the dependency. A transaction has one timestamp, which must be above its predecessor's. So either the inbox fixes a bound first and waits, or it chooses last and the successor waits.

## Method

`PeakLatencyTest` runs `peak` on 12 simulated nodes with hops of about 3 ms. Simulated computing takes no time, so the busiest senders and inboxes have their full rates. A run takes a minute, and measures 300,000 exchanges.
Transactions without any order give the limit for these rules. Each figure is from one run of seed 1, and changes without any effect move the p99 by about 0.5 ms.

## Options

| Rule | 450,000/s: p50, p99, p99.9 in ms | 150,000/s |
|---|---|---|
| Limit: no order within a sender | 25.0, 44.3, 52 | 24.1, 42.9, 51 |
| Release 0.3.0 | 26.4, 68.7, 130 | 24.3, 46.1, 72 |
| Every successor's inbox votes first | 26.4, 62.0, 74 | |
| The gateway limits the share of a sender's time in serial links, by a short average | 25.7, 67 to 156, 94 to 293 | |
| The gateway compares the inbox's count with the sender's rate (79af7a70) | 25.9, 54.1 to 56.4, 74 to 86 | 24.6, 46.1, 59 |
| **The coordinator releases two or more held serial links** (729c11b1) | 25.9, 52.9, 65 | 24.3, 45.1, 57 |
| It releases three or more | 26.5, 57.2, 75 | |
| It keeps the last one serial | 26.2, 55.5, 70 | |
| It also releases on arrival, once the chain has had a release | 25.9, 53.1, 64 | |
| **Releases, and a released inbox proposes two rounds ahead** (7c881d33) | 25.9, 50.4, 65 | |
| **That, stopping at the first missing vote** | 25.9, 51.5, 66 | 24.5, 45.4, 56 |
| Releases with a lead of 1.3 rounds | 26.0, 50.8, 63 | |
| Releases, the lead, and a flag that makes the inbox of a serial successor await the vote | 25.9, 50.8, 64 | |
| That flag, and one round for every other transaction of a busy inbox | 25.5, 51.5, 67 | |
| Releases and the lead, also for quiet receivers | 26.3, 51.1, 64 | |

**Releases.** The gateway sends every successor at once, and lets a busy inbox vote last. A lone link stays serial, but it waits in the coordinator, for two hops less and without the wait for publication. If two are held when the chain advances, the coordinator takes their last votes.
It knows the queue exactly, so it needs no rate, latency or timer. It is also alive by construction, whereas a gateway went on letting inboxes vote first for about 140 ms after their sender had failed. The change deletes the chain delays and their two constants.

A release is a message with a flag of its own. A query would have served, but it fences a `PREPARE` that it overtakes. A release must also never count as a vote: its sender has logged nothing, and a participant that compared its content digest could abort a cloned client's other transaction after voting yes.

**The later proposal.** A released inbox is blocked for a round of the coordinator and two hops longer than its other records. Proposing that far ahead lets them pass, and lowered the p99 of the ten busiest inboxes from 61 to 54 ms.
A longer lead cannot cover a slow coordinator. Each commit raises the leaders' clocks to its timestamp, so all proposals then move ahead together.

**Logging successors in parallel** was only estimated, in a small model of hops and queues. It gained 1 ms of p99 at 150,000/s and 5 ms at 450,000/s, or 3 ms beside the later proposal. The coordinator's vote would then rely on a predecessor's outcome that no committed row has.
A recovery of the predecessor's receiver with data loss could split a transaction whose own partitions lost nothing, and a next leader could abort none of the chain. It was not built.

**One round for busy inboxes** gains 3 ms of p99 at 150,000/s among equal nodes. But on 48 machines with a few starved ones, it raised the mean wait behind earlier records from 3 to 10 ms, because one late vote then delays the whole inbox. The second round stays.

## Slow nodes

On 48 machines, the first version took the gateway's share of the slowest 1% at 150,000/s from 30 to 3.5 ms. The whole p99 did not improve on those noisy hosts, where it was 120 ms against 107 for release 0.3.0, which had shed twice as many nodes.
At 450,000/s, the means were 3.6 ms in the gateway, 5.2 in the leader and 15.6 behind earlier records, against 38, 17 and 33 on an earlier set of machines. The busy inboxes still waited 25 ms for earlier records at the median, and 116 ms at p90. That build had neither the later proposal nor the rule below.

The simulator had equal nodes, and had hidden the likely cause. A released inbox waits for the slowest receiver ahead of it in its chain, and every fast sender often writes to a slow node. A release therefore stops at the first transaction whose receiver votes first and has not voted.
Those votes are all on their way already, so the chain does not become serial.

The table has the latencies of the agents of the other nodes at 450,000/s, while one of 12 nodes wakes up to 5 ms late, and rarely 150 ms. The rare stalls differ between the runs, so only the trend is reliable.

| Rule | p90 in ms, seeds 1 to 3 | p99 |
|---|---|---|
| Release the whole chain | 63, 39, 108 | 121, 98, 163 |
| **Stop at the first missing vote** | 38, 40, 41 | 62, 102, 74 |

## Containment

`SilentOutageTest` pauses two of 48 nodes for 4 s. The table has the share of the unaffected exchanges within 100 ms, which includes the elections of the first second.

| Lost replica set | Before | With releases | Also for quiet receivers |
|---|---|---|---|
| A random one, seed 4 | 93.7% | 95.3%; with the later proposal, and with the final rule, 95.9% | 95.8% |
| That of the busiest sender, seed 1 | 89.1% | 94.5% | |

Before, that sender left five inboxes with 300 to 3,500 waiting writes in doubt. With releases the longest queue had 202. The streams that remain blocked get 10 to 100 writes a second, which is too few for a gateway's counts to choose the busier side reliably.

## Checks

The model lets a coordinator release any held transaction, and a participant propose up to its next ceiling. 1,500 seeds passed with each change, and a release after the vote is detected at seed 2. The model did not detect a read that skips a proposal above the clock, so `StreamBarriersTest` covers that.
Ordinary simulator seeds have few busy inboxes. So 200 seeds ran on a build in which every receiver votes last, 120 of them also with every receiver awaiting the vote and a long lead. They sent 13,500 releases, and passed.

## Wrong guesses

- We expected the best rule to choose by rates, because the model of queues ranked it first. That model knew the true rates. With estimates, an inbox voted first just when several serial links were ahead of it, which is when it is blocked longest.
- We first took the lowest commit latency for the time of a serial link. A link takes nearly twice that, so some senders' queues grew without bound.

## Costs and limits

- At 450,000/s, 0.3% of the exchanges need one more message. The ten busiest senders have a median of 44 ms, against 38 before and 34 if their inboxes always vote first.
- At format level 1 there are no releases, and a receiver votes first behind two predecessors. Until `tandem cluster upgrade`, a silent outage therefore blocks more busy inboxes than in release 0.3.0.
- A released inbox still waits for a slow coordinator, and for a slow inbox that was released with it. A slow node therefore still has to shed its work.
