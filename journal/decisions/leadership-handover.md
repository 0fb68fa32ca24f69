# Planned changes of leadership

Its preloading of classes is superseded by [warm-up.md](warm-up.md).

## Problem

A rolling restart, done as documented, cost more than a crash. On three nodes of 3 cores, with 380,000 follows and 65,000 exchanges a second, the worst deliveries of its three steps were 1.1, 6.7 and 0.2 s, with 15,226 aborts.
A kill cost 1.0 s. Reading the code gave four causes:

1. A stopping leader refused writes with fences from the first moment, and sent all clients away at once.
2. A transfer dropped the `PREPARE`s that the old leader had not logged. The other partitions then asked the new leader before the clients had resent them, so it fenced them all.
3. `healthy` ignored leaderships, and a restarted node got none for 15 s. The next stop therefore gave all 48 to one node.
4. A successor needed only a current log, not an applied one.

## A transfer without aborts

| Option | Verdict |
|---|---|
| Announce the transfer, and wait until every gateway has stopped sending | Not built. The slowest of 1,000 nodes would set the pause. |
| Forward the dropped `PREPARE`s to the successor | Not built. Queries can overtake them, so it needs the next row too, and a second copy of each payload. |
| The new leader lets queries for unknown ids wait | Chosen. Clients already resend at the route change, and no message is added. |

Under load a transfer takes 11 to 29 ms from its start until the successor serves, and 60 to 120 ms for the first ones to a new process. From a node with 100 ms of delay it took 230 to 290 ms, which is longer than a last voter waits.
`TimeoutNow` now follows the last entry on the commit lane instead of waiting for its acknowledgement, which saves one of the two delays.

The wait was 150 ms at first, and only after a transfer. On 48 machines 7,157 of 47,271 waiting queries still ended in a fence, probably because a client with a placement key leaves the starved node at the same moment. It is now 500 ms.
A longer wait costs only if the client is gone, and a last voter frees its stream by itself after 200 ms.

## Successors, subscriptions and clients

The first run on 48 machines had 499 handovers, 50,000 aborts and 273,000 resends. **The wrong guess** was that a handover as such caused them. A simulated handover between healthy nodes had 3 aborts at most and about 20 resends, and never read a record from disk.
In traces of real nodes, the aborts came from last voters that gave up on a slow coordinator, before any handover. So [keeping work off starved nodes](cpu-wait-and-loss.md) mattered most. Three smaller costs were real.

| Cost | Change | Gain, one run each |
|---|---|---|
| A new transaction overtakes the resend of its predecessor, and the new leader aborts it | That leader holds it for its first 500 ms | It held 43 in a run on 48 machines. |
| A gateway loop renews 384 subscriptions of a partition per round trip | One partition may use 32 batches of the loop | In the simulator, the worst delivery fell from 161 to 97 ms with 4,000 subscriptions per gateway. |
| A partition and all its keyed clients leave a stopping node at once | Clients wait half a step, and take turns | The worst deliveries of three stops fell from 432, 246 and 384 ms to 178, 96 and 168. Loops also stayed on their own threads in the second run. |

A client's window of 32 instead of 1 after a leader change gained nothing in the simulator at a sender's realistic rate. Keeping the old route during a transfer would turn refusals into resends, which take as long, and was not built.

## Even counts

Each loop chose successors by its own routes, which lag behind the other loops' transfers, so 24 partitions could divide into 11 and 13. Each loop now plans all partitions of its node, those that have left included, and subtracts them from the
successors' counts. The input of that plan does not change while it runs.

## Who can take over

An offer and an acceptance for each group would add a round trip on the very link that is slow. Heartbeats instead list the replicas that lag, and the groups that the node wants back. Both lists are normally empty.
The receiver paces its own return, so several leaders cannot flood it.

## The pace

All rows are single runs of the setting above. The first two had 65,000 exchanges a second, and the others 50,000.

| Version | Worst delivery at the three stops, ms | Aborts |
|---|---|---|
| Before | 1,147; 6,685; 212 | 15,226 |
| Cheap transfers; a stop takes 0.5 s and a return 4 s | 1,286; 3,473; 9,634 | 48,526 |
| Steps follow the utilization, and [a node sheds only if others remain](node-delay.md#the-decision) | 156; 350; 807 | 663 |
| Clients leave one at a time, and return along with the leaderships | 135; 268; 219 | 12 |

**The wrong guess** was that aborts were the cost. Most of it is the receiver's: 16 clients reopen 100,000 follows, on code that a restarted process has never run. The third version sent clients back only after all leaderships,
so the restarted node was still cold as a gateway when the next node stopped.

A loaded stop now takes 7 to 8 s, within the `stop-timeout` of 20 s, and a node is healthy about 15 s after its start. An idle node stops in under a second.

## Pauses

A trace of the slowest commits after a pause showed elections at 0.65 to 0.9 s. Resent transactions then took 300 to 500 ms to learn that they were fenced, and needed a second round. So every new leader now waits for resends.
A peer's timeout also counted from its last echo, was checked once per tick, and grew with the observer's own stalls. It now counts from the last heartbeat too, and fires after 350 to 450 ms in the simulator, instead of up to 650.

One run each, with three nodes on 5 shared cores at 65,000 exchanges a second, and two pauses of 3 s:

| Version | Worst delivery, first pause | Second pause |
|---|---|---|
| Before | 2,070 ms | 4,877 ms |
| Every new leader waits for resends | 2,262 ms | 1,216 ms |
| And the earlier timeout | 2,009 ms | 1,368 ms |

Neither gain is proven by that. The first pause is slower in all three, so code that has never run probably costs more than the protocol: without CPU costs, the simulator's worst commit took 40 ms after a kill and 600 ms after a pause.
Starting the election at the first suspicion was not built, because one retransmission by TCP or one collection would then move leaderships.

## Against 0.2.0

Three alternating runs on a quiet machine. Three nodes shared 6 cores, at 65,000 exchanges a second with 100,000 follows. No run had a violation.

| Worst delivery, ms | 0.2.0 | 85b06f03 | Goal |
|---|---|---|---|
| After a kill | 736, 673, 472 | 758, 564, 1,049 | 600: missed, and no better |
| At the node's return | 419, 564, 486 | 254, 407, 395 | 300: missed in two runs |
| After a pause of 5 s | 1,452; 1,328; 1,409 | 960; 1,180; 1,146 | 1,200: met |
| In a rolling restart | Not run | 1,290; 853; the first run was cut off before its report | 300: missed |

The peaks of the rolling restart come about 11 s into each step, when the new process starts and catches up, and not at a handover. It then competes with the other nodes for the shared cores. With 3 cores of its own for each node, those seconds stayed
under 140 ms. The waits for resends may have made the kill worse; that was not measured apart.

On 5 shared cores, one rolling restart at this rate did not recover from that peak. Each gateway had about 30 MB in flight, and the cluster carried only 41,000 to 52,000 exchanges a second until the load ended. That was before the gateways' later limits on busy loops.

## Cold code

A process loads about 210 classes on its loop for its first leadership, and about 100 in its first failover. An ahead-of-time cache of the server (62 MB), trained on a run with a kill and a stop, gave these worst deliveries in one
run each: 445 ms instead of 486 after a kill, 501 instead of 1,049 at the return, and 1,785 instead of 1,951 after a pause. It is not shipped, because the build would need a loaded cluster to train it.

With 9 partitions on 9 shared cores at 50,000 exchanges a second, every peak above 240 ms of a node's return was its first leadership. That transfer took 57 to 83 ms instead of 15, and was followed by three to five iterations of 40 to 130 ms.
Samples of the stack showed class loading, the linking of lambdas and interpreted code. A background thread now loads and verifies about 350 classes at the start, in 180 ms.

| Worst delivery at the first leadership, ms | Restarts, from runs on a busy host |
|---|---|
| Without preloading | 246, 362, 384, 269, 195, 246, 501, 331 |
| With it | 183, 254, 232, 294, 246, 246 |

The loops often shared one thread at that moment, so they now separate before a node asks for leaderships. That was not measured apart. A rehearsal of the leader's code on a private partition was not built: it needs second implementations of the
messenger and the replica, which would make the hot path's calls polymorphic.

## Restarts on shared cores

[The final figures](../../docs/reference/performance.md#restarts) miss 300 ms in every rolling restart, and meet it at a return only on 9 cores. They were three runs each on a quiet machine, with several clusters side by side on separate cores.

On 6 cores, the highest peaks came before any handover. Samples of each thread's scheduler statistics showed why: the new process used 3.5 to 4 cores for its loops, two compilers and disk workers, and the survivors' loops spent 30 to 45% of the time in the run queue.
Those loops also merged in that second, so they now stay apart when a peer returns. A slower catch-up was not tried, because it would cost nodes with their own machines time for nothing.

The earlier collapse on 5 cores did not last in three new runs. The worst of them, during which the host also withheld 34 s of CPU time, had deliveries of 11.5 s, and recovered during the next step. On a busy development machine, a run of an early version of these changes with 48 partitions on 6 cores did fall behind for good,
at 52,000 of 65,000 exchanges a second. So that rate leaves too little reserve there.

## The probe

`/ready` keeps its meaning, because a load balancer may use a node that is catching up. `/rejoined` adds conditions that are latched once after the start, so a later fault elsewhere does not make a pod unready.
A node that stays too slow for its leaderships passes after 30 s, so that it cannot block a rollout.
