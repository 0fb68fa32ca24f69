# Small nodes under mixed overload

This bug is open. An independent tester (a model) found it with `testing/faults/overload/mixed_overload.py`, and with that script's first draft.

## Runs

The load has pipelined exchanges, transactions of 1,024 streams, of 10,000 records and of 1,000 cursors, and records of 4 MiB. From 300 MB on it also has transactions of 16 MB.
About every 15 s a node is killed or paused, or several are killed for 8 s: two of three, or eight of 48. The cores were shared and starved. In every run each acknowledged record was
delivered once, and the untrimmed ones were read again after all nodes had been killed.

| Nodes | Seconds | Build | Heap exits | Peak of anonymous memory, MiB | Records |
|---|---|---|---|---|---|
| 3 of 2 GB | 300 | b4a894ab | 0 | 917 | 1,388,122 |
| 3 of 200 MB | 300 | b4a894ab | **2** | **252** | 1,419,045 |
| 48 of 200 MB | 300 | With [the fix for ended terms](bug-former-leader-heap.md) | 0 | 192 | 1,775,610 |
| 3 of 200 MB | 300 | With that fix | 0 | **243** | 1,468,864 |
| 3 of 300 MB | 120 | With that fix | 0 | **450** | 1,697,300 |
| 3 of 200 MB | 300 | With that fix, a fixed `malloc` threshold and periodic trims | 0 | **221** | 814,003 |
| 3 of 200 MB | 300 | 258fb625 | **1** | 197 | 1,381,700 |
| 3 of 200 MB | 240 | 258fb625 | **1** | **201** | 1,136,968 |

In the runs with 2 GB and with 48 nodes, the script's disk limit paused the large and wide transactions after about two minutes.

The earlier [exits at 75,000/s with a kill](duty-cycle.md) did not repeat in five runs of 14 s, with three nodes and the load on 4 shared cores. They committed 11,700 to 22,300/s, with no violation and a
complete second read.

## Cause

Each kind of memory has a budget, but on a heap of 50 MB the budgets add up to more than the heap. In the two dumps from before the fix, the large items beside the ended terms were
9 MB of catch-up reads, 4 MB of clients' results and exceptions, and 4 MB of index blocks. The last run's dump, of a node that led 46 partitions, had no ended term. It had three reads from
separate budgets: 8.4 MB in one buffer of the cleaner's `Evacuation`, 4.6 MB of fetches, and 4.2 MB that was probably a catch-up read.
Nothing limits the sum of the heap, direct memory, the log's buffer and the store.

## What is left to try

The budgets could share one root, and a catch-up could read straight into its message. The launcher's options for small nodes end at 256 MiB, so a node of 300 MB has the larger collector and compiler.
None of these was tried.
