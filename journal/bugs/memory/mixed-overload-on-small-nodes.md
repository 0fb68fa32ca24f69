# Small nodes under mixed overload

An independent tester (a model) found it with `testing/faults/overload/mixed_overload.py`, and with that script's first draft.

## Runs before the fix

The load has pipelined exchanges, transactions of 1,024 streams, of 10,000 records and of 1,000 cursors, and records of 4 MiB. From 300 MB on it also has transactions of 16 MB.
About every 15 s a node is killed or paused, or several are killed for 8 s: two of three, or eight of 48. The cores were shared and starved. In every run each acknowledged record was
delivered once, and the untrimmed ones were read again after all nodes had been killed.

| Nodes | Seconds | Build | Heap exits | Peak of anonymous memory, MiB | Records |
|---|---|---|---|---|---|
| 3 of 2 GB | 300 | b4a894ab | 0 | 917 | 1,388,122 |
| 3 of 200 MB | 300 | b4a894ab | **2** | **252** | 1,419,045 |
| 48 of 200 MB | 300 | With [the fix for ended terms](former-leader-heap.md) | 0 | 192 | 1,775,610 |
| 3 of 200 MB | 300 | With that fix | 0 | **243** | 1,468,864 |
| 3 of 300 MB | 120 | With that fix | 0 | **450** | 1,697,300 |
| 3 of 200 MB | 300 | With that fix, a fixed `malloc` threshold and periodic trims | 0 | **221** | 814,003 |
| 3 of 200 MB | 300 | 258fb625 | **1** | 197 | 1,381,700 |
| 3 of 200 MB | 240 | 258fb625 | **1** | **201** | 1,136,968 |

In the runs with 2 GB and with 48 nodes, the script's disk limit paused the large and wide transactions after about two minutes.

The earlier [exits at 75,000/s with a kill](../../decisions/duty-cycle.md) did not repeat in five runs of 14 s, with three nodes and the load on 4 shared cores. They committed 11,700 to 22,300/s, with no violation and a
complete second read.

## Cause

Each kind of memory has a budget, but on a heap of 50 MB the budgets add up to more than the heap. In the two dumps from before the fix, the large items beside the ended terms were
9 MB of catch-up reads, 4 MB of clients' results and exceptions, and 4 MB of index blocks. The last run's dump, of a node that led 46 partitions, had no ended term. It had three reads from
separate budgets: 8.4 MB in one buffer of the cleaner's `Evacuation`, 4.6 MB of fetches, and 4.2 MB that was probably a catch-up read.
Nothing limits the sum of the heap, direct memory, the log's buffer and the store.

## Fix

Heap dumps at the highest live sizes, and the processes' memory maps at each peak, showed six causes.

| Cause | Fix | Test |
|---|---|---|
| Fetches, catch-up, reloads and the cleaner could each hold a large record at once. | `LargeReadQueue` gives them one budget per loop. A read holds it only while it waits for the disk, so no wait can form a cycle. | `LargeReadMemoryTest`: 8.5 MB without the fix, and it allows 6.3 |
| The cleaner's buffer grew to 8 MiB for a record of 4 MiB, and stayed for the whole run. | One buffer of the exact size for each record | The same class: 16.9 MB without the fix |
| Each partition kept 8 bytes for each unfinished sequence of each client: 5.4 MB in one dump. | `SequenceSet` is a bitmap with the same encoding. That dump had 22 sequences per word of 16 bytes. | `SequenceSetTest` |
| The options for small nodes ended at 256 MiB, and glibc kept freed buffers. | They apply up to 384 MiB. Up to 768 MiB there is one arena, a fixed `mmap` threshold and a periodic trim. | `LauncherTest` |
| A recovery left all 32 MiB of the ring resident, until the next lap. | It discards those pages. | `RingMemoryTest` |
| The scrub kept each window that it had outgrown until a collection: 15, 15 and 7 MiB in one map. | It discards the old window. | `RingMemoryTest` |

Small nodes also neither pre-touch nor relocate the JDK's class archive, so 5 MiB of it are private instead of 14.

Three nodes, on shared and starved cores. No node exited, and every record was right. Most runs had native memory tracking, and some took heap dumps.

| Build | MB | Seconds | Peak of anonymous memory, MiB | Largest heap after a full collection, MiB |
|---|---|---|---|---|
| Only the small nodes' options and the threshold | 200; 300 | 100 | 188; 257 | 35; 52 |
| With the trim and the shared budget | 200; 300 | 170; 120 | 187; 254 | 36; 51, sampled before the end |
| With the bitmap and the class archive | 200 | 300 | 189 | 39 of 48 |
| With the windows and huge pages | 200; 300 | 300; 120 | 185; 242 | 37; 48 |
| The same, by the unchanged script | 200 | 300 | 185 | Not logged |

## What failed

- With the threshold, `large_transactions_exit.py` took 9, 16 and 17 s instead of 4, 5 and 6 s. Beside two other cases on the same 4 cores it committed only 6 of 18 in its 30 s.
  The same option had been rejected for that before.
- Without the threshold it took 4, 7 and 6 s. But even with a trim every 0.5 s, a node reached 197 MiB within a minute of the mixed load. So the threshold stays.
- With huge pages for `malloc` it takes 9, 11 and 12 s, against 6 s in three runs of the old launcher. That is the final setting.

## Cost and limits

- Transactions of 16 MB take up to twice as long at 200 MB, and three times without transparent huge pages. Nodes of up to 768 MiB have the same threshold, and were not timed.
- From 257 to 384 MiB a node has only the fast compiler, and its heap is 25% instead of 35%. The limits that follow the heap, such as the follows and the HTTP body, fall with it.
- Up to 384 MiB the class archive has a fixed address instead of a random one.
- A node of 200 MB reads one record of 4 MiB at a time.
- The budgets still have no common root, so the slack is measured and not proven. Snapshots keep their own budgets, a batch that waits for a congested peer counts only in the
  `TransferBudget`, and the bitmaps have none. The script has no rebuild from an empty disk, and it counts only anonymous memory, without the mapped libraries.

## A run that did not drain

On a saturated machine, `mixed_overload.py` once ended with 8 of its 12 pipelines unfinished, 120 s after the load. It was no hang: 43,771 of their 60,000 waiting transactions had committed in the last minute. In a second run, which drained in 72 s, each node's loop computed for 4 to 5 s of every 15, and waited about 6 s for a core. The collector took at most 0.4 s of them.
