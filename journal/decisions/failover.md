# Failover under load

[failover-backlog.md](failover-backlog.md) continues from here.

## Problem

An election takes tens of milliseconds in an idle cluster. With 380,000 follows and 50,000 exchanges a second on three
nodes, the worst delivery was 0.8 s after a kill and 2.9 s after a pause. The goals are 0.5 and 1.5 s.

## Result

Three alternating runs of `workloads/failover.json` and `client-crash.json` at 50,000/s, on an otherwise idle machine. The new
version also has other work of the same day, such as a longer loop cadence, which raised the steady p99 from 22 to 30 ms.

| Milliseconds | 4414fe2 | Close to 72f13b6 |
|---|---|---|
| Kill: worst delivery | 794, 884, 745 | 401, 366, 346 |
| Pause: worst delivery | 2,670; 2,883; 2,932 | 1,441; 1,122; 1,245 |
| A pause, in a run with no earlier fault | | 1,171; 1,089; 1,286 |
| An isolated node, likewise | | 1,024; 1,433; 1,163 |
| p99 of the two 5 s windows in which the killed node restarts and catches up | 47, 56; 71, 46; 55, 51 | 45, 42; 50, 55; 46, 41 |
| p99 of the window 2 to 7 s after the pause began | 407, 610, 602 | 65, 61, 104 |
| Worst delivery in the windows of three client crashes and restarts | 179, 104, 49; 85, 89, 51; 129, 86, 62 | 98, 71, 50; 80, 64, 50; 98, 50, 56 |
| The same, in the windows without a crash | 35 to 46 | 43 to 70 |

So the worst deliveries meet their goals. A p99 under 50 ms during catch-up does not hold in every run: two nodes alone
run at about 42 ms. The paused node wakes inside the window after its pause, which costs a second peak.

At 23f7e17, on an idle machine, in ms:

| Run | Kill: worst delivery | p99 of the two windows of catch-up | Pause: worst delivery | p99 of the next two windows |
|---|---|---|---|---|
| 50,000/s | 332 | 51, 42 | 1,286 | 120, 48 |
| 50,000/s | 334 | 49, 48 | 1,221 | 82, 35 |
| 75,000/s | 475 | 64, 61 | 635 | 239, 408; a write took 6 ms in the second |

In `client-crash` at 50,000/s the worst delivery was 74, 49 and 63 ms in the windows of the crashes, and 45, 74 and 51 ms in the others.
Two earlier runs had 1.6 and 2.0 s after the pause ([scrub.md](scrub.md#cost)).

Other numbers here are single runs on a shared machine, where equal runs differ by a factor of two. They come from temporary
counters that each process logged every 10 ms, beside the JVM's deoptimization log and a profile of the same interval.

## The first timeline of a kill

| ms after the sockets closed | What happened |
|---|---|
| -50 to 0 | The kernel frees the dead process's memory before it closes its sockets. |
| 0 to 100 | About 70 methods per node are deoptimized. Leaders scan all streams for the dead node's subscriptions. |
| 50 to 200 | 17 clients reopen 140,000 follows. Loop iterations take 20 to 80 ms. |
| 300 to 500 | Only now are the 16 elections complete. Each passes through about 12 iterations. |
| 350 to 600 | 120,000 subscriptions go to the new leaders, one request each. |
| 600 to 1,270 | Throughput is back, but the *oldest* transactions finish last. |

**The wrong guess** had been "what remains is not the election". The elections were half of the outage, because they waited
behind bulk work. And more than half of the worst latency came after the outage, from the order of the retries.

## Changes for a kill

| Change | Effect |
|---|---|
| Retries go first in the client, oldest first, and the gateway announces a partition's return. A transaction may need three rounds (resend, abort, new id), and each had waited behind the whole backlog. | With the next row, 1,270 became 1,060 ms. |
| Subscriptions travel in batches of 128. Opens and closes run in slices of 1 to 4 ms (`BulkWork`). | Iterations still took 30 to 80 ms, which led to the compiler. |
| The commit budget follows a slowly decaying completion rate, not the last 100 ms. | None that could be seen: 1,065 against 1,057 ms. It keeps the windows a little above their floor. |
| The optimizing compiler runs at nice 12. In the 460 ms after a kill, compilers took 1.6 s of CPU and the loops 1.5 s. | With the next row, 471 and 819 ms in two runs. Lowering the first tier as well left 30% of the loops' samples in the interpreter, so it keeps its priority. |
| The scan for a dead node's subscriptions waits 2 s. Clients pace their opens. A new leader waits 300 ms, not 100, before a probe voids its first acknowledgement. String concatenation is compiled without `invokedynamic`. | Not measured apart |
| A gateway delays `WELCOME` for up to 100 ms while elections run. | Idle machine: 541, 573, 610 ms, against 668, 729, 782 with a limit of 20 ms. Without uncommon traps the short limit was 30 ms better; the long one stays for JVMs with other options. |
| **No uncommon traps** (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | Idle machine: 350, 365, 352 ms, against 541, 573, 610. Steady CPU rose by 8.5% (19.6 to 21.2 s per window, six windows each). |
| Both limits at 1, so that only a method that has trapped once loses its traps | Half of the deoptimizations remained, and the run took 741 ms. Not kept. |

Not built: a rehearsed failover at start-up, or an ahead-of-time cache with its profiles, which could save the 8.5% but needs a
loaded cluster during the build; and standby subscriptions at followers, which would triple the leader's share of a follow's memory.

## The pause

In the 750 ms until the timeout, gateways sent 12,000 transactions to the silent leader. Each blocked its other stream, and then
cost a fence, an abort and two more transmissions. The worst delivery of that run was 3.8 s.

| Change | Effect |
|---|---|
| The changes for a kill | 2.3 s, with 12,000 aborts |
| Gateways refuse for a *suspect* leader, and [timeouts follow the jitter](failure-detection.md), in peers and clients | 1.3 s, with 3,400 aborts |
| No leadership transfer during a failover. A stall had made the cluster look idle, so it moved leaders to a cold node at once. | Measured with the row above |
| Taking stuck transactions out of the client's window | Not built. On three nodes only about 30% could go on, and more stuck transactions are more to recover. |

A peer that has timed out also counts against the minority rule at once, so that an isolated node sends its clients away sooner.

## The return

A restarted node once got each leadership back as soon as that partition had caught up. It was then still catching up on the
others, with uncompiled code and no stream in memory, and the worst delivery was 7 to 15 s. Under load it now gets leaders
only after 15 s, one per loop every 2 to 8 s.

Catch-up then showed in two ways. At 128 MiB/s per node on top of the new writes, the worst delivery of each 250 ms was 60 to 130 ms,
and it fell under 50 ms as the rate passed about 120 MB/s; new writes now use half of the limit first. And its first 200 ms delayed
14,000 deliveries, while the loops were off the CPU and 32 new reader threads mapped their buffers; the number of jobs now starts
at one per loop. The lower rate was not measured apart. With it, the first window's p99 was 53, 56 and 105 ms before the
gradual start, and 45, 50 and 46 ms after.

The slower catch-up exposed a bug: the log's pin moved when entries were *sent*, so a follower that dropped them needed a second
snapshot. It now moves on the acknowledgement.

## A client's death

With sliced closes, a death raised the worst delivery of the next 100 ms from 35 to about 50 ms. The larger peak is the *replacement's*
arrival: 116 ms at the first, with about 200 deoptimizations for its duplicate keys and reads, and 61 ms at the second. Without
traps, the window of the first crash and restart is still 10 to 52 ms worse than the window before it. That was not traced, and
the goal of at most 50 ms for any delivery is missed even by some windows without a crash.
