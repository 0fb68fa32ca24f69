# Memory at both ends: 200 MB, and 3,000,000 streams

## A node of 200 MB

A node with `-XX:MaxRAM=200m` had reached 301 MB under stalled readers and 9,000 connections
([client-buffers.md](client-buffers.md)). Its budgets kept the heap and the direct memory within their limits, but nothing
limited their sum with the log buffer and the JVM's own memory.

One node, one run per row. It commits 20,000 exchanges, then 200 clients that do not read follow six records of 4 MiB, and then
twelve clients commit 16 MB each. Figures are the peak resident size so far, in MiB. About 33 MiB of it are mapped
libraries, which the nodes of a machine share.

| Options, cumulative | Idle | After the exchanges | Stalled readers | 16 MB commits |
|---|---|---|---|---|
| The earlier defaults (G1, with native memory tracking) | 143 | 187 | 208 | 268 |
| The serial collector | 129 | 194 | 213 | 273 |
| Only C1, no huge pages, one `malloc` arena | 104 | 164 | 190 | 241 |
| A heap of 50 MiB instead of 70 | 103 | 162 | 180 | 241 |
| The same from the launcher, on a later build, with 80 MiB of direct memory | 103 | 159 | 177 | 258 |

The collector was suspected first, because G1 reports 38 MB of its own. Most of that is never touched.

So stalled readers now fit, and transactions of 16 MB do not: one is held several times over in direct memory, beside a log
buffer of 32 MiB. The choice was to document that, not to refuse large transactions on small nodes, because every replica must
accept what any leader does. A second look found no simple fix: a later build with native memory tracking had 184 MiB with stalled readers and
peaked at 245, so even a single copy of one frame would exceed 200 MB. The 9,000 connections were not run again. `tandem cluster start` has its own options for small nodes.

### An I/O thread

Three nodes of `tandem cluster start` with `-XX:MaxRAM=200m` have 70 MiB of direct memory each. 50 clients on one gateway each committed
three records of 2 MiB. The figures are that gateway's peak of direct memory in each run, by native memory tracking.

| Build | MiB |
|---|---|
| Before the single protocol thread (`8c098fec`) | 48, 52 |
| No I/O thread | 56, 48 |
| One I/O thread | 68; out of memory in two other runs |
| No I/O thread, and an outbox buffer takes no message after a large one | 48, 44, 48 |
| The same with one I/O thread | 68, 60; out of memory in three other runs |

The first suspect was an outbox buffer that grew to 8 MiB, and the second was the thread's own allocator arena. Neither was the whole cause: with
one arena, the node still ran out. The read buffers took 4 to 8 MiB. The rest was in the protocol thread's arena, where each
record fills most of a chunk of 4 MiB; why it holds more of them was not established. So the default is one I/O thread per 160 MiB
of heap. Just above that (`-XX:MaxRAM=480m`, a limit of 168 MiB), the peaks were 64 and 108 MiB, and 92 MiB with records of 4 MB.

## 3,000,000 followed streams

This had been measured only with `-Xmx1200m`. With the defaults of a 2 GB container (`-XX:MaxRAM=2g`, no cgroup limit), one run of
`bench follows --follows 3000000 --scenarios live` gave 1.12 to 1.15 GB resident and 271 MB of live heap on each node, a restart
in 1.4 s, and 0.67 cores in all. That CPU figure is six times the earlier one; the machine was shared, and the cause was not examined.
A machine without a limit still gives a node a far larger heap.

At `23f7e17` two runs gave 0.82 to 0.89 GB resident, restarts in 2.4 and 2.7 s, and **1.84 and 3.15 cores**, above the goal of one.
A third, on CPUs that were shared, gave up to 1.16 GB and 0.90 cores. The sample lasts 5 s and comes about 20 s after the restart.
Measured by thread, the event loops then took 0.2 cores in all, the scrub 0.1, G1's marking 0.9, and maintenance threads 1.9. Their stacks show
the cleaner's walk over the whole index, which every start triggers, in case the process stopped between a trim and its cleaning.
The walk is not paced, and lasted at least 30 s. With 1,000,000 streams the sample shows 0.10 cores. The CPU of 3,000,000 streams after that
walk was not measured. Pacing the walk, or skipping it where nothing was ever trimmed, is still to do.

In one run, 40,000 follows opened in 0.19 to 0.40 s (ten rounds), and resumed in 0.18 to 0.21 s.

## Ten times the work

`bench follows` on machines of 4 cores, each with three nodes of 2 GB and the client. Two runs on different machines.

| Streams and follows | Restart, s | Server heap per follow, bytes | Largest resident size, MB | Idle cores |
|---|---|---|---|---|
| 100,000 | 2.3, 3.0 | 262, 262 | 415, 419 | 0.09, 0.10 |
| 1,000,000 | 2.7, 2.8 | 256, 258 | 809, 812 | 0.11, 0.14 |

| History behind 40,000 stalled follows | Restart, s | Server heap per follow, bytes | Largest resident size, MB |
|---|---|---|---|
| 0.66 GB | 2.8, 4.0 | 251, 251 | 431, 438 |
| 4.3 GB | 2.8, 3.2 | 250, 251 | 450, 454 |

The history grew 6.5 times and not ten, because the command rounds the backlog up to whole records per stream.

Opening follows took 0.8 to 1.5 s for 100,000, and 7.8 to 12.9 s for 1,000,000, on one such machine. Resuming them took 0.5 to
0.7 s, and 5.1 to 9.5 s. The medians grew 9.5 and 10.5 times.

The check was repeated at `23f7e17`, once, on machines of 8 cores, with exactly ten times the history.

| Work | Restart, s | Server heap per follow, bytes | Largest resident size, MB | Median time to open, resume, resume on another node, s |
|---|---|---|---|---|
| 100,000 streams and follows | 2.8 | 262 | 425 | 0.58, 0.46, 0.46 |
| 1,000,000 | 2.6 | 257 | 783 | 6.99, 4.87, 4.44 |
| 0.33 GB behind 40,000 stalled follows | 2.8 | 251 | 446 | |
| 3.3 GB | 2.7 | 251 | 463 | |

Idle CPU was 0.10 cores at both sizes. Resuming grew 10.5 and 9.6 times. Opening grew 12 times, which is more than the work; the
cause was not examined. At `bdb6294`, 400,000 stalled follows behind 3.3 GB took 265 bytes each on the servers, and 187 in the client.
