# Overload

Its budget is mostly superseded by [destination-limits.md](destination-limits.md).

## Problem

The first admission control was a fixed budget: 32 MB in flight per gateway, shared equally among its
connections. It bounded memory, and the simulator was content. On real processes that were starved of CPU,
`peak.json` at 50,000/s fell to between 300 and 5,000 commits/s within five seconds, and stayed there for the
remaining 100 s, until the run was ended. Nothing was lost, but a slowdown had become an outage.

## What the profile showed

| Samples | Work | Why it grew with the backlog |
|---|---|---|
| 5,200 of 13,400 on the loops | Reading, writing and applying `FINISHED` exceptions | Every client's watermark was held back, so each sent 4,096 exceptions a second, and each of 48 partitions logged them on three replicas. |
| About 1,000 | Recovery scans, queries and repeated votes | The budget allowed 55,000 transactions in flight. Their latency passed the 500 ms recovery timeout, so all were queried twice a second, and 200,000 were fenced or released and sent again. |
| | Resends | After 3 s the gateway asks for a resend and frees the window, which admitted more work while the old was still queued. |

Each mechanism was built for a rare fault, and each did more work the further behind the cluster was.

## Changes

1. **The budget follows the completion rate.** While most commits take longer than a target, the budget
   shrinks to what completes within the target (Little's law), by at most half per 100 ms. The backlog then
   waits in the clients. The target rises to twice the lowest recent latency, so a slow disk does not shrink it.
2. **Exceptions are paced** by their number times the number of partitions: 4,096 of them go out every 40 s.
3. **Recovery backs off**: the first timeout is 800 ms, the interval doubles, and a decided transaction is left
   alone for 5 s, since it normally only waits for its turn in a stream.

The three were made together and not measured apart. With them, 100,000/s offered to a cluster that could carry
about 90,000/s ran at 85,000 to 95,000/s with no abort and no resend.

## Wrong guesses

- A window per connection from its own rate would be fairer in theory. But a client with one 1 MiB record in a
  thousand would get a window below 1 MiB, and its small records would wait behind each large one. The budget
  therefore shrinks only on evidence of overload.
- The first target was 80 ms, with a floor of 1/32 of the budget. While a restarted node was slow, acknowledgements
  took over 100 ms and the rate fell to 30,000/s. The budget was suspected, not shown, to add to that. The target is
  now 150 ms and the floor 1/8.

## A full disk

A leader logs each refusal as a `FENCE`. The simulator showed that retrying clients used up a 512 KiB reserve
that way, and a 1 GiB reserve would only have taken longer. After the first `DISK_FULL` a gateway now refuses for
that partition by itself, and polls the leader, so a full cluster writes nothing.

## Large clusters

The budget's floor was 4 MB per gateway, whatever the cluster's size. On 985 nodes that admits two million transactions, and
the rate fell from 70,000/s to between 25,000 and 50,000/s. The floor now shrinks with the node count, down to 16 KiB.

| Machines of one core | Offered per node | Committed per node |
|---|---|---|
| 985, before | 75, then 150/s | 60 to 75, then 25 to 50/s |
| 195 | 100, 150, then 250/s | 100, 125, then 135/s, with no abort |
| 600 | 100, 150, then 250/s | 85, 94, then 86/s |

48 machines showed a second flaw. With one overloaded node, the median latency stayed under 100 ms while the p99 passed 10 s.
Since *most* commits were fast, no budget shrank, the whole backlog collected at that node, and the rate fell from 250,000 to
175,000/s for some seconds. The budget now also shrinks when the *mean* latency has been over twice the target for 1.5 s.
The delay keeps a failover from triggering it. This rule was not measured apart.
