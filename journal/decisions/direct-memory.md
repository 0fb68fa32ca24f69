# Large buffers wait for direct memory

## Problem

The heap's budgets share [a pool](memory-plan.md), but those for direct memory had none. On a node of 400 MB they add up to about 280 MB, and the JVM allows 160.

The load `overload/requests_at_limits.py` showed it. After 20 minutes a node of 400 MB exited with 152 MB allocated, at the start of a client's frame of 16 MB. Heap dumps at 116 to 134 MiB of direct memory showed no single cause:

| Holder | MB in three dumps |
|---|---|
| Unsent large messages to peers | 26, 50, 31 |
| A `STAT` of 100,000 names that is being answered | 26, 26, 26 |
| Partly received frames of clients | 28, 6, 29 |
| Unsent output | 13, 31, 13 |
| One record of zero bytes, encoded for HTTP | 0, 0, 25 |

## Options

| Option | Verdict |
|---|---|
| A larger maximum | The resident size was already 419 MiB. |
| One budget for all stages | Not built. A transaction passes through them in turn, so a full budget could deadlock. |
| Lower limits for transactions on small nodes | Not built. Every replica must accept what any leader does. |
| A second pool of estimates | Not built. The dumps' buffers had nine kinds of holder, and a pool would miss the next one. |
| Only clients' frames wait, above the maximum less 57 MiB | Built in f0910f0d, and reverted in b647a401. A node of 200 MB still exited. |
| Every stage with large buffers reads the real use (chosen) | See below. |

## Decision

`DirectMemory` compares the JDK's counter with the maximum less a reserve, which is half of it and at most 96 MiB. Above that level:

- A client's frame of over 1 MiB waits, unless the process has no large buffer at all. The gateway's tick retries it.
- Reassembly, large messages to peers and HTTP's encoding each admit an item only if they hold none. So the work that is inside the cluster always goes on, and the stage's own release wakes it.
- A stalled HTTP caller with large output is closed while anything waits.

The first version let HTTP's encoding wait like a frame. The record that waits is a large buffer itself, so by reading that wait could never end on a node of 200 MB.

A catch-up also reads an entry of over 2 MiB in pieces. A node of 200 MB had exited with only 22 of 48 MB live, because neither generation had room for one array of 16 MB.

## Measured

Three nodes and the load shared about four cores with other work, at a load average of 80 to 160 on 32 cores. Many requests timed out, so the runs test memory and not speed. Each row is one run.

| MB | Build | Seconds | Exits | Peak of anonymous memory, MiB |
|---|---|---|---|---|
| 400 | A heap of 35%, G1 | 180; 120 | 0; 0 | **453**; **418** |
| 400 | A heap of 30%, serial | 300; 420 | 0; 0 | 379; 381 |
| 400 | The same | 1,200 | **1** | **419** |
| 400 | Final, seed 1 | 1,200 | 0 | 354 |
| 300 | Before | 400 | 0 | **316** |
| 300 | Only frames wait | 400 | 0 | 271 |
| 300 | Final | 240 | 0 | 264 |
| 200 | Before | 240 | **5** | **224** |
| 200 | Only frames wait | 240 | **1** | **236** |
| 200 | The first version of the chosen option | 240 | 0 | **218** |
| 2,048 | Before | 300 | 0 | 1,248 |
| 2,048 | Final, seed 2 | 1,200 | 0 | 1,480 |

In the two full runs, every kind of request succeeded at times: 732 of 1,439 rounds at 400 MB, and 1,763 of 2,131 at 2 GB. Each had 11 splits and 12 filled disks, and they had 2 and 3 rebuilds. The clusters were healthy and committed again within 24 s of the load's end. The sizes between those are in [the launcher's entry](launcher.md#sizes-that-add-up).

The runs of 120, 300 and 420 s, and that of 300 MB before the change, had native memory tracking.

## Cost and limits

- A buffer of at most 1 MiB is not checked, so the main job pays nothing. Large transactions queue sooner on small nodes, which was not timed.
- Frames wait in order, so one that waits delays the loop's other frames of over 64 KiB.
- Each stage still admits one item of any size, and the output to native clients has only its own budget. A node of 200 MB therefore still exceeds its memory under this load, and its case is open.

## Tests

`LargeTransactionMemoryTest.largeFrameWaitsInItsClientWhileDirectMemoryIsShort` and `leaderHoldsOneMessageInEachDirectionWhileDirectMemoryIsShort`, and `EntryReaderTest`. Only the load covers `DirectMemory` itself and the rules for HTTP.
