# The launcher and the JVM options

All times are from a shared 32-core machine whose load average was 10 to 40, so they show proportions
and are not benchmark results.

## When to rebuild

`bin/tandem` must rebuild after an edit, also while nodes run and while other invocations start. It must
never call Maven when nothing changed, because test machines get a copy of the project and have no network.

| Option | Verdict |
|---|---|
| Run from `*/target`, and compare modification times | Not built. `bin/test` runs `clean`, and a JVM opens jars lazily, so running nodes would lose classes. A copy changes modification times, and a deleted source has none. |
| The git commit as the version | Not built. It misses uncommitted edits, and copies have no `.git`. |
| A directory named after a hash of the sources | Chosen. The hash takes 21 to 23 ms per invocation. |

The build runs under a file lock, in a private copy of the sources, and is published by one rename. Its
name is the hash of that copy, so an edit during the build cannot be attributed to it. Builds other than
the two newest are deleted unless a process's command line names them.

The price is that no build is incremental: 10 s before the AOT cache was added, and 13 to 20 s with it.

## Start time of client commands

`status` against a closed port with a 1 ms timeout, two alternating rounds of five runs, without the
script's own 50 ms:

| Setting | Seconds |
|---|---|
| No cache | 0.85 to 1.04 |
| AOT cache (chosen) | 0.46 to 0.63 |
| AOT cache, Netty's JFR events off (chosen, no measurable gain) | 0.45 to 0.63 |
| AOT cache without class linking | 0.49 to 0.69 |
| The same with only the C1 compiler | 0.48 to 0.62 |
| A static CDS archive instead (a later run) | 0.43 to 0.60 |
| AOT cache without bytecode verification (a later run) | 0.47 to 0.67 |

The expectation was 0.2 s. A class loading log shows about half of the remaining time in picocli: about
160 classes, nearly all picocli's, still come from their jar in every kind of archive, and it builds its
model by reflection. The last four rows were attempts to remove that cost, and none is outside the noise.
Only the invoked subcommand is modeled. C1 alone was rejected because `commit` and `read` run long enough
to need C2.

The cache is trained against a socket that never answers, which avoids starting a cluster in each build.
The JVM rejects the cache when the jars' modification times change, as after a plain copy; commands then
start as in the first row, without a message.

## Server options

One file, `server-jvm.options`, is an argument file for `bin/tandem` and a resource for `LocalCluster`.
It has only relative sizes, so no script computes a heap: the JVM reads the container's limits, and
`LocalCluster` gives each node its share through `-XX:MaxRAM` and `-XX:ActiveProcessorCount`. The server
derives its budgets from the heap, and its loops from the processor count.

These are starting values, chosen by reasoning and not compared under load:

- The heap is 35% of memory, because direct buffers may take as much again and RocksDB needs the rest.
  The cap of 8 GiB keeps a large machine from spreading a small live set over pages it must first touch.
- No collector is named. The JVM selects Serial on one CPU, where G1's concurrent threads would compete
  with the event loop, and G1 elsewhere. `TANDEM_JAVA_OPTS` can then name any collector without a conflict.
  Parallel was not tried; its full collections could outlast the failure detector's timeout.
- Transparent huge pages reduce page faults. Nodes with a share under 1 GiB turn them off, because each
  partly used huge page is resident in full.

| Local cluster | Start | Resident per node after 20,000 transactions |
|---|---|---|
| 3 nodes, unpinned | 4.8 s | not measured |
| 48 nodes on 16 CPUs | 23 s | 262 MiB, 26 threads |
| 200 nodes on 16, then 12, busy CPUs at low priority | Not formed after 2 minutes | 118 MiB before any transaction |

In the 200-node run memory was not the limit. Each admitted node saw a minority, dialed all others and
retried through relays (23,775 handshake timeouts), which left the join nodes too little CPU to admit the
last 74.

## Which process is a node

A pid file alone is unsafe after a reboot or a reused pid. A process counts as a node only if its
arguments in `/proc` include the main class and that node's data directory. `ProcessHandle.Info` was
avoided because it truncates long command lines. A killed node counts as gone once it is reaped or is a
zombie with one thread: a container's first process may never reap, and a zombie's other threads still
hold the port and the directory lock.

## Sizes that add up

A heap of 35% and as much direct memory leave 30% for the rest, but much of that rest does not shrink with the node. Native memory tracking had shown about 150 MiB for G1, the two compilers and the classes. The test adds a sixteenth of the heap to that, and assumes 70 MiB with the serial collector and the fast compiler alone. The log's buffer takes at least 32 MiB, and the store a sixth of the heap.

| Memory, MiB | Sum of the limits before | Heap now | Sum now |
|---|---|---|---|
| 400 | 378 | 25% | 378 |
| 520 | **587** | 25% | 501 |
| 768 | **810** | 31% | 711 |
| 1,024 | 1,011 | 35% | 1,011 |
| 2,048 | 1,873 | 35% | 1,873 |

| Option | Verdict |
|---|---|
| The options of the smallest nodes up to 1 GiB | Not built. A node of 1,000 MiB would lose the optimizing compiler and two sevenths of its budgets, and leave a third of its memory unused. |
| Less direct memory | Not built. Large messages need [160 MiB](direct-memory.md) on a node of any size. |
| A heap of 4/9 of what exceeds 218 MiB (chosen) | It is 25% at 513 MiB and 35% at 1 GiB, so no other node changes. |

The launcher also missed three ways to be small, in which a node got none of its options: a machine without a control group, a `-XX:MaxRAM` in bytes or kilobytes, and a second `-XX:MaxRAM`, which the JVM prefers.

`overload/requests_at_limits.py --megabytes 520` peaked at 478 MiB before and 413 MiB afterwards, without an exit. Each is one run of 240 s on a saturated machine, so the excess itself was only computed. With the new sizes, a node of 800 MiB peaked at 671 MiB, and one of 1,024 MiB at 885, also without an exit. `LauncherTest.limitsAddUpToAtMostTheMemoryAtEverySize` adds the limits for each size from 400 MiB to 8 GiB.

Below 400 MiB the limits still do not add up, because [large messages need their direct memory](../bugs/memory/small-node-exceeds-memory.md#every-request-at-its-limit) on any node.
