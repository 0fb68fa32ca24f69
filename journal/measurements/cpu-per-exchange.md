# CPU time per exchange

## Problem

After the work in [speed.md](speed.md), an exchange cost 62 to 70 µs of server CPU at 100,000/s, against a goal of 17 µs and a
skeleton's 13 µs. No rate kept every window under 50 ms.

## Method

Equal runs differ by 30% here, depending on the host. So settings were read from a file and switched every 5 s inside one warm
cluster, or the three nodes ran different settings at once. Each figure is one window or one run of `peak`. Differences under 5%
mean nothing. The kernel's split into user and system time is sampled at its tick and aliases with a 1 ms cadence; only sums are used.

## What the machine charges

| Probe | Result |
|---|---|
| A dependent load in 512 MB / an independent one | 197 ns / 18 ns |
| One sleep of a thread | 30 µs of CPU |
| Waking a client with a write | 34 µs, paid by the writer |
| A store whose address depends on a miss; a locked instruction after a store miss | 3 and 7 ns more |

The last row refuted two guesses: that the hypervisor disables speculative store bypass, and that G1's fenced barrier waits for
cold stores.

## Experiments

| Change | Result | Kept |
|---|---|---|
| Loop cadence of 1 ms instead of 0.5 | 32.3 became 25.3 CPU-s per window at 100,000/s; p99 37 and 35 ms | Yes |
| 2 ms | A further 9% less; p99 48 ms instead of 39 | No |
| 4 ms, with entries every 8 ms | 20 CPU-s, so 40 µs is the floor of batching; p99 96 ms | No |
| Client output held for 8 ms instead of 4 | 4% less | Yes; see [coalescing.md](../decisions/coalescing.md) |
| Entries sealed every 4 ms instead of 2 | 4 to 7% less on the loops; p50 1 to 2 ms more | No: the margin to 50 ms is worth more |
| A sync every 2 ms instead of 4 | p50 about 4 ms less, for 1% more | Yes, for large batches |
| Taking other loops' messages once more before the flush | p50 23.3 to 24.3 ms against 25.2; CPU equal | Yes |
| Copying inbound messages into one batch per loop, instead of a slice per frame; loading each batch's objects breadth first | **No gain at a 0.5 ms cadence** (old node 864 ticks, new 858). At 4 ms, the loading alone gave 4% | Yes |
| Recording eight receiver classes per call site, and inlining one at 60% | Within the noise alone; the virtual calls left the profile's top | Yes |
| A transaction links to its attempt; a stream's heap keeps its keys; recovery scans only when an attempt can be due | Not measured apart. The three had 10% of a hot loop's samples | Yes |
| One read buffer per loop | With a buffer of up to 1 MiB per read, the pool allocated and cleared chunks: 3% of one node's samples, now none | Yes |
| ParallelGC with a young generation of 1 GB | 815 ticks against G1's 856 on another node | No: its full collections |
| Generational Shenandoah | 904 ticks plus 72 of collector; the cluster did not carry 90,000/s until 25 s into that run | No |
| io_uring (Netty's transport, with a second poll per iteration to submit writes) | 1,174 ticks against 1,068 and 981 for epoll on the other nodes. The time is in copies and wake-ups, not in entering the kernel | No |
| Data in tmpfs | Slower than the disk: syncs took 20 to 50 ms, because every page was the host's first touch | |

**The wrong guess** was that overlapping the cache misses would halve the loops' time. The samples left the handlers and appeared
in the loader. A batch has about ten messages and each level of references still costs one full miss, and the rest of the
misses are on buffers and code that 1 MB of payload per millisecond pushes out of the cache.

On a quiet host, one window carried 160,000/s with a p99 of 53 ms and 20,600 exchanges per CPU-second. Part of that was then spent on failover. Back to back at
110,000/s, on a slower host: 1298f68 had 17,500 and window p99s of 41 to 48 ms; 809b1d5 had 15,500 and 52 to 58 ms; and 809b1d5 with the
compiler's uncommon traps had 16,900 and 44 to 50 ms. The traps stay off, because they decide the goal for a node's death ([failover.md](../decisions/failover.md)).
Saturation did not rise: 184,000/s with the traps, as before, and 149,000/s in one run without them.

## Follows served by the gateway's own replica

Only its two sides were measured. It needs followers that apply at once instead of in bursts, which cost 10% more on the loops
(2,970 against 2,697 ticks at 130,000/s). It would save a sixth of the socket time on three nodes, which is 4% of a node, and on 48
nodes a gateway holds one partition in 16. So it was not built. A record already crosses each node pair once, however many follows share it.

## Where the time is

One node at 130,000/s, as shares of its 15 µs per exchange:

| Part | Share |
|---|---|
| Applying entries, on the leader and as a follower | 27% |
| Sockets and sleeping, in the kernel | 20% |
| Sessions: sorting, batches, loading objects | 14% |
| The leader's messages | 8% |
| Raft and the log's ring | 8% |
| The gateway's commits | 7% |
| Checkpoints | 7% |
| The log writer | 5% |
| Compiler and collector | 4% |

An exchange is about ten messages, and six operations on each of three replicas. Kafka pays for none of these per record: it has no
offset, order or subscription per stream. Reaching 17 µs needs a protocol that works on batches of transactions, not a faster one of this kind.
An exchange still allocates 2.6 KB on each node, so a young collection of 10 to 14 ms comes every 3 to 4 s, and sets the p99.
