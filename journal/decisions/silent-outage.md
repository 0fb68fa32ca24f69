# Keeping a silent outage off the busy inboxes

It extends [last-voter.md](last-voter.md). [released-chains.md](released-chains.md) replaces its wait for busy inboxes in the gateway.

## Problem

On 48 machines, two nodes of a replica set fell silent for 20 s. The rate sank from 150,000 to 33,000 exchanges a second, and [36% of the unaffected ones](../measurements/main-job-on-48-machines.md#faults) were on time.
We suspected the clients' buffers. But each load shard's commits declined smoothly at a normal latency, for 17 s before its buffers were full. That is the curve of senders that each stop at their first write to a blocked stream.
By the end a sender has written about 8 times, so 36% means that inboxes with 13% of the traffic were blocked. For 90% they may have about 1%.

The simulator reproduces it with 48 nodes at the full rate, at a p50 of 33 ms and a p99 of 78 ms before the fault, against 35 and 63 to 80 on the machines. Twelve local nodes had not shown it. Their commits are several times faster, so few senders have several in flight.
A temporary log of each blocking transaction, with the gateway's reasons for its last voter, gave these causes:

| Cause | Effect | Change |
|---|---|---|
| A receiver votes first if its sender has two transactions in flight. The chain of a silent sender grows for 140 ms before the gateway notices. | The busiest inboxes, for the outage | A successor for a busy inbox waits at the gateway for its predecessor's result. |
| A client moves to a loop without traffic, which knows neither the busy inboxes nor the silent partitions, and sends its whole chains. | The same | For 3 s after a retransmission, a successor waits until its predecessor's partitions have committed something. |
| A healthy partition looks silent a moment before the lost one does, or has just elected a leader. | The same | A busy stream votes first only if the other side is not even slightly overdue. |
| A retransmission names the other side as the last voter, which released the vote. | The same | The leader sends a query instead, which makes the peer vote. |
| A successor of a transaction for a silent receiver waits in its healthy coordinator, while its own receiver has logged it. | Busy inboxes for 800 ms at a time, during 3 s | A successor waits at the gateway while its predecessor has an overdue partition. |
| A busy inbox loses its leader together with the sender, and its next leader cannot abort. | That inbox, for the outage | A stream with four unpublished writes logs a `PREPARE` only once it has the vote, and logs the outcome with it. |
| A sender writes to a silent receiver in the first 140 ms. | About 1,000 quiet streams, for the outage | For two quiet streams, a partition is overdue after 10 ms plus twice its latency. |

Clusters of up to three nodes have none of these waits, because their partitions fail together. None of this changes the protocol: the model already has receivers that hold a `PREPARE` and log its outcome, and sides that both withhold their votes.

## A fast sender cannot wait

A receiver that may abort has a veto, which must reach the sender's next transaction before that can commit. So a chain with such receivers takes a round trip per link, and no protocol gives both. The busiest sender of `peak` has four transactions in flight, a third of them for busy inboxes.

| Option | Verdict |
|---|---|
| Always wait | That sender falls behind for good. |
| Wait until a fixed number of transactions is held | Either the fastest senders often pipeline into the busiest inbox, or a sender just above one per round trip waits for that many round trips. Rejected by arithmetic. |
| An inbox justifies a delay in proportion to its count | Chosen. A fast sender first stops waiting for the moderately busy inboxes. Once its chain has waited for 380 ms in total, it waits for none until it has nothing in flight. |
| A delay in round trips instead of time | With 100 ms added to every sync, it raised a simulated p99 to 587 ms, above that test's limit of 500. |
| Every successor waits once, whatever its inbox | It halved the blocked share while the counts were cold, from 0.72 to 0.33%, but added 3 to 4 ms to the p99. |
| The busy participant overrules the gateway | Not built. It needs no counts at the gateway, but would make two fast senders to one inbox serial. |

An inbox's count now grows only when its sender changes, so a private inbox makes no one wait.

## Results

Each row is one simulated run, with the same traffic. The blocked share is that of the traffic to the blocked inboxes among the 3,000 busiest. The first rows had 2 s to learn the counts, and no client moved.

| Version | Blocked share, % | Unaffected exchanges within 100 ms in each second of the outage, % |
|---|---|---|
| Before | 6.1 | 77, 69, 71, 83 |
| Only the leader's wait for the vote | 6.6 | 80, 71, 69, 81 |
| Only the gateway's wait for a busy inbox | 0.66 | 81, 82, 85, 96 |
| Both | 0.71 | 86, 86, 85, 94 |
| Also the wait for an overdue predecessor | 0.65 | 88, 96, 96, 96 |
| Before, after 6 s, when clients move | 17.8 | 79, 71, 64 |
| All the above, after 6 s | 8.4 | 91, 85, 76 |
| dac764dc | 4.5; another seed 0.32 | 85, 85, 77, 89; 88, 85, 77, 95 |
| 2560f76c | 0.25; 0.25 | 90, 96, 97, 98; 90, 98, 97, 97 |

The first second includes two elections, and the clients of the silent nodes. Afterwards the share sinks by about 0.35 points a second, as senders meet the quiet streams in doubt. `SilentOutageTest` repeats such a run with paused nodes, and gave 95.8% over 4 s for seed 4.

**Wrong guesses.** The runs of 2 s looked like a solution, and the longer ones failed again 1.4 s after the fault. We blamed late results from a leader without a majority, which made its partition look alive. Those exist, and no longer end its overdue state, but that changed nothing.
The cause was clients that the balancer had moved. We had also expected the leader's wait to lower the p99, because a busy inbox no longer waits for its slowest sender. Its second round cancels that.

## On 48 machines

The first run of 2560f76c had 65, 90, 83 and 81% on time in the outage's four windows, against 69, 56, 46 and 36%, and 64,000 acknowledgements a second in the last. That is better, but below the simulator and the goal.
The warnings name two inboxes with about 1% of the traffic, which voted first for a lost partition, probably when the routes were lost after 2 s. We have not found that path.

**The backlog no longer drained after the outage.** No simulated run had included the return. The client sizes [its backlog's window](outage-containment.md#the-backlog-follows-its-latency) by the latency, took the gateway's waits for a queue, and stayed at its minimum.
A backlog now waits for no result, and a successor's latency does not shrink that window. These are ten simulated nodes at 10,000 exchanges a second, after an outage of 6 s:

| Version | Acknowledgements in each second after the return, in thousands |
|---|---|
| 2560f76c | 5, 14, 6, 5, 5, 5 |
| The gateway does not hold a backlog | 14, 19, 16, 10, 17, 11 |
| Successors also do not shrink the window | 11, 38, 26, and then the offered rate |

With no limit from successors at all, a backlog filled a slow link, and the p99 of the other senders rose to 103 ms in `GatewayLimitTest`, which allows 100. A successor therefore shrinks the window at three times the latency that others may have.
Twice that latency was too little for `OutageContainmentTest`. The run on 48 machines preceded this change.

The [next run on 48 machines](../measurements/main-job-on-48-machines.md) had 94 to 98% on time, and drained. That fix does not touch the outage itself, so the first run's 81% can probably recur. No run with placement keys, or of `majority-silence` on local nodes, has followed these changes.

## Costs and limits

- The simulated p99 without a fault is 77 to 82 ms, against 76 to 81, and 0.2 to 0.3% of the exchanges take over 100 ms, against 0.1%. Most of those are from fast senders.
- On 48 machines, 61 to 94% of the unaffected exchanges were on time while the backlog drained. The simulator does not show that, probably because its nodes need no CPU time for a commit. In one seed with 12 nodes, 10,000 exchanges a second and an outage of 6 s, the backlog of 21,000 drained within a second, and 99% were on time.
- About 18% of the exchanges of `peak` wait in a busy inbox's leader, which copies their payload, and about 3% at the gateway.
- A sender that pipelines into a busy inbox, or writes to three partitions at once, can still leave that inbox in doubt.
- The counters `commit.blocked_as_receiver`, `commit.blocked_as_sender` and `commit.blocked_by_inherited` divide the refused writes by cause, and a leader logs each blocked stream that has 16 waiting writes.
