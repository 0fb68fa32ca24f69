# A warm-up before the first leadership

## Problem

In a rolling restart of three nodes, [the highest peaks](leadership-handover.md#cold-code) were a new process's first leadership and first clients, at 280 to 400 ms. A follower never runs the code of a leader or a gateway. That code was
loaded, linked and interpreted on the loop while a ninth of all exchanges waited for it. Preloading the classes had removed only a part.

## Options

| Option | Verdict |
|---|---|
| Smaller steps | The smallest step is one partition, and that already was the first step. |
| An AOT cache with method profiles | Not built. It holds no compiled code in JDK 25, is valid for one JDK build and class path, and needs a loaded cluster in every build and installation. |
| Second implementations of the messenger and the replica | Rejected earlier, because the hot path's calls would become polymorphic. |
| Three real nodes inside the process, with the Java client | Chosen. It runs the production classes, so no second implementation exists, and it cannot fall behind the code. |

The private nodes have one loop and 2 MiB of log buffer each, listen on free loopback ports with a random secret, and keep their files in `tandem.warm-up`. They share no state with the real node, and their log output is dropped by thread group.
Three clients follow 2,000 streams, and commit 2,000 exchanges in each of four phases: steady, a graceful stop, a restart and a kill. Survivors thus have run a failover before their first real one.

That count takes the methods to the first compiler and mostly no further. Nodes run without uncommon traps, so code that the optimizing compiler had built for this load would never be replaced. The clients run on a private node's loop,
so shared code sees no further classes of loops or buffers.

## When it runs

| Option | Result |
|---|---|
| Before the node starts | Not built. It would add its whole duration to an outage in which the node is needed for a majority. |
| At the start, beside the node | The first leadership fell to 111 ms, but the warm-up and the catch-up together took 6 cores. On 9 shared cores the worst delivery rose to 1,216 ms. |
| At the first moment without a lagging replica | That moment also occurs in the middle of a catch-up, so the two still overlapped. |
| After a second without one, or after 10 s | Chosen, at the nice value of other background work. A restarted node used to sit out 5 s there anyway. |

Elections ignore the warm-up. Only requests for leaderships and clients wait for it, for at most 25 s, and not in an idle cluster. An empty node also [joins only afterwards](growth-under-load.md).

## Measured

Three nodes had 9 partitions, 100,000 follows and 65,000 exchanges a second of 32 bytes in tmpfs, without placement keys. Three clusters ran side by side on separate cores of a quiet machine, three times. The figures are the worst deliveries in ms.

| Event | Before, 9 shared cores | With the warm-up, 9 cores | With it, 6 cores |
|---|---|---|---|
| A kill | 384, 531, 312 | 362, 312 | 351, 445, 373 |
| The node's return | 395, 286, 362 | 149, 132 | 673, 419, 206 |
| A rolling restart | 395, 384, 341 | 206, 158 | 2,399; 1,540; 905 |

The first run on 9 cores was cut off after 135 s, before its report, with three slow periods in its log. Its cause is unknown.

On 6 cores the peaks are the catch-up, and the start of the warm-up after it, during which the three processes need more processors than there are. Earlier runs on 6 cores had 634 to 1,018 ms in a rolling restart, so the warm-up probably makes that case worse.
Loading a lagging follower's streams at a lower priority is the next thing to try.

With placement keys on 9 cores, three runs had 239, 149 and 261 ms after a kill; 4,207, 145 and 114 ms at the return; and 419, 564 and 239 ms in the rolling restart. The host withheld up to 3, 0.7 and 1 cores. The two misses of the rolling restart were a catch-up and a stop.

The chart's rollout, with emptied continuity directories, delayed commits by at most 91, 81 and 125 ms in three runs.

## Costs

A start takes about 10 s more CPU time, in 3 to 6 s. Much of it is compilation that the first load would otherwise pay for. Nodes with under 512 MiB of heap or 2 GiB of free disk skip it, and have lost the preloading of classes too.
So do local clusters with more nodes than processors. The tests and the fault cases turn it off, apart from `WarmUpTest`.
