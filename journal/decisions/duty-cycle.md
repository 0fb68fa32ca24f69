# One protocol thread, and why a node still has several loops

Superseded by [cycle.md](cycle.md).

## Problem

An exchange cost 0.1.0 about 57 µs of server CPU. The design asks for one protocol thread with one duty cycle, which removes all messages
between loops. We built it, and it is too slow to release: on three nodes it saturates near 95,000 exchanges/s, where 0.1.0 carries 125,000.

Commit d7f1f929 has that build, with its tests and docs. Commit a1eac683 takes it out again and keeps [the one-round commit](one-round.md), so
`git revert a1eac683` is the start of the next attempt. It needs a new message version.

## What was built

`LoopScheduler` runs the phases of a cycle and then background jobs, and `LoadSignal` derives every batching interval from the thread's utilization. They
replace the pacers, the hold policy, the mailboxes and the session shards. Messages are handled in the read buffer. I/O threads do the system calls and TLS.

## Both designs

`peak` ran on 3 nodes with 4 cores each. Each range comes from runs that alternated with 0.1.0 (f10be9c) on an otherwise idle virtual machine, whose host varies.
CPU time is the sum of all nodes.

| Build | Offered/s | µs per exchange; in 0.1.0 | Delivery p99, ms; in 0.1.0 |
|---|---|---|---|
| One thread, the old commit protocol (17651df3), three runs | 50,000 | 53 to 60; 72 to 87 | 27 to 49; 30 to 33 |
| One thread, an I/O thread, one round, three runs | 60,000 | 54 to 61; 74 to 80 | 30 to 36; 33 to 36 |
| The same, which carried only 84,000 to 96,000/s | 100,000 | 46 to 53; 59 to 62 | 594 to 5,046; 40 to 42 |
| Three loops, one round, two runs | 100,000 | 47 to 54; 56 | 28; 40 to 43 |

At saturation the protocol thread took about 30 µs per exchange, the I/O thread 10, and the log writer and the store 2 each. The probe needs 12 to 25 µs in all, depending on
the host and the rate. So one thread saves a quarter of the CPU at low rates, and almost nothing at 100,000/s.

A node's death decided it. At 75,000/s the two remaining nodes carried 42,000 to 56,000/s, and 0.1.0 carried 74,000/s, in the window of the kill on a busy host. In one of those four runs, on a starved host,
**two nodes exited by themselves**, and the check then counted 1,024 violations. The logs and the kinds of violation were not kept. That build had an I/O thread, which can
[exhaust direct memory](small-nodes.md), but the cause is unknown. Three later runs of that design and four with loops, all overloaded and with a kill, had no exit.

## The profile

| Share of the protocol thread | % |
|---|---|
| Partitions, before [their last changes](partition-hot-path.md) took off a quarter | 47 |
| Copies into and out of the log's buffer | 10 |
| The gateway | 10 |
| Replication and Raft | 8 |
| Message codecs and name lookups | 8 |
| Transport, sessions and the scheduler | 13 |

No method has more than 5%. Most of the time goes to cache misses, which take 200 ns or more on these machines.

## What we tried

These are single runs unless they say otherwise, and equal runs differ by 10%.

| Change | Protocol thread |
|---|---|
| Results of 64 bytes instead of 2 KB, as a bound on what avoiding copies can give | 25% less |
| The JVM's default trap and inlining limits, with huge pages for buffers | 22 instead of 28 µs. Not kept, because [a failover gets slower](failover.md). With a trap limit of 0, capturing lambdas are allocated through a native call. |
| The parallel collector | 12% less. Not kept, because its full collections stop the node. |
| 3 partitions instead of 48 | 16% less |
| Entries every 4 ms instead of 2, switched each second within three runs | 1 to 8% less |
| All tasks of one kind aligned to the same cycle, likewise | Nothing |
| A cycle of 2.5 ms | Nothing at saturation, and twice the latency |
| Reading each frame into the cache before parsing it | Nothing: it cost the 3% that it saved |

**The wrong guess** was that the structure explains the gap to the probe. The probe does far less per exchange. One thread needs about 20 µs to match 0.1.0's rate, and less to
survive a failover as well, so the work per exchange has to shrink first. We also deleted the loops before we had measured the highest rate, and had to put them back.
A gateway on the I/O thread was not built: it would take off 15 to 25%, but messages would cross threads again.

## The build with loops against 0.1.0

`failover` at 50,000/s, three alternating runs at b92e4b3c:

| | 0.1.0 | One round |
|---|---|---|
| Exchanges per CPU-second | 11,325, 11,538, 11,170 | 11,977, 12,100, 12,126 |
| Delivery p50, ms | 23, 24, 23 | 16, 17, 16 |
| Delivery p99 of the whole run | 954, 532, 463 | 537, 463, 197 |
| p99 before the first fault | 30, 31, 31 | 24, 23, 22 |
| p99 in the window of the kill | 214, 193, 179 | 177, 215, 238 |
| Worst delivery after the kill | 346, 326, 299 | 326, 383, 424 |
| Worst delivery after the pause | 1,753, 1,163, 1,155 | 1,294, 1,106, 987 |

Three alternating runs of `peak` at 100,000/s (e55650e3) gave 16,616, 17,483 and 15,962 exchanges per CPU-second, against 14,102, 15,383 and 15,866. The host was busy, and both builds
had late windows: the worst p99 was 2,769, 287 and 6,914 ms, against 432, 54 and 2,671. We repeated them on a quieter host (0364e016, 15 s each): 19,094, 17,929 and 18,534, against 14,935, 16,555 and 15,952.
The p99 was 26, 30 and 28 ms, against 49, 224 and 43. One run of `demo` had a p50 of 7 ms, a p99 of 18 and a maximum of 132, against 12, 22 and 124.

One window of 5 s each, in single runs:

| Workload | Exchanges per CPU-second; in 0.1.0 | Delivery p50 and p99, ms; in 0.1.0 |
|---|---|---|
| `peak-keyed`, 100,000/s | 16,166; 14,692 | 17, 32; 27, 59 |
| `hot-inbox`, which carried 96,000 of 100,000/s, and 88,000 in 0.1.0 | 15,842; 13,583 | 46, 1,802; 1,647, 5,636 |
| `wide-transactions` | 556; 541 | 18, 29; 25, 35 |
| `mebibyte-records` | 47; 47 | 13, 27; 15, 29 |
| `idle`, with code that is not compiled yet | 38; 48 | 3.9, 14; 4.7, 11 |

With `--retention 1GiB` at 100,000/s, three windows had a p99 of 31, 70 and 44 ms, against 41, 46 and 53. With results of 256 bytes, 300,000/s had a p99 of 52 ms and cost 24 µs,
and 150,000/s cost 33 µs. So much of the CPU at lower rates is a fixed cost of cycles, entries and packets.
With 400,000/s offered and a kill, two runs carried 102,000 to 176,000/s, and two of 0.1.0 carried 90,000 to 177,000/s. A third carried only 15,000 to 31,000/s, while the host withheld more CPU time than it gave.

48 virtual machines of 4 cores carried 150,000/s for 25 s, with the load on 12 more, in three alternating runs. Their traffic goes through tunnels, and their processors differ.

| | 0.1.0 | One round |
|---|---|---|
| Server µs per exchange | 296, 295, 290 | 295, 303, 288 |
| Acknowledgement p50 of the median second, ms | 66, 71, 67 | 54, 57, 56 |
| Its p99 | 122, 246, 121 | 101, 171, 235 |
| Delivery p99 | No report, 561, 233 | 121, no report, 4,227 |

Our time limit ended two runs during their final check. The run with 4,227 ms had 34 reconnects, and at its end one load machine waited for seconds while the others did not. We did not find the cause.
