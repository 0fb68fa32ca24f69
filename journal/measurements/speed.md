# Speed on one machine

## Problem

The first complete version spent 115 µs of server CPU per exchange at 50,000/s, on three nodes together, against
a target of 17 µs. It saturated near 90,000/s, and its first scored window missed the 50 ms limit in most runs.
Current figures are in `docs/reference/performance.md`; the hardware's floor is in `roofline.md`.

Most numbers here are single runs on a machine that other jobs were loading, with differences of 20% between
equal runs. Where a comparison mattered, the three nodes of one cluster ran different settings at the same time,
so that they shared the noise. They did not share equally many clients, which still leaves about 10%.

## What the time is spent on

The profile is flat: no method has more than 8%. Per node at 100,000/s, on the loops: sending 15%, receiving and
sleeping 8%, applying entries 26%, the leader's messages 12%, the gateway 15%, sessions 9%, Raft 9%.

Two probes explain it.

| Probe | Result |
|---|---|
| A dependent load, in 1 MB / 16 MB / 256 MB | 9 ns / 172 ns / 272 ns |
| Copying 2.2 KB that is not in any cache | 95 to 190 ns |
| Decoding one transaction's operations, in a tight loop / inside a node | 190 ns / 800 ns |

**The wrong guess** behind the design was that bytes cost most and objects little. On this virtual machine one
cache miss costs more than copying a whole payload. Megabytes of payload pass through the 1 MB L2 cache between a
transaction's `PREPARE` and its `DECIDE`, so each of its objects was missed again at each step, on each replica:
about 30 misses per transaction and replica.

## Experiments

| Change | Result | Kept |
|---|---|---|
| Touch the heap at start | p99 52-95 ms became 35-49 ms, three runs each on a quiet machine. The first touch of a page runs at about 250 MB/s here. It adds up to 3 s to a start. | Yes |
| Followers apply in bursts, every 60 to 90 ms | A transaction's three operations then meet in the cache. The samples in the ordering and forgetting code fell by about a third; the total did not move beyond the noise. | Yes |
| Arrays instead of hash sets for transactions; touching an entry's memory ahead in one tight loop; sealing an entry every 2 ms; coalescing client output | Made together with the row above. A steady window went from about 95 to 60 µs per exchange, at 50,000 and 70,000/s. Not measured apart. | Yes |
| Sorting messages by loop where they arrive, and touching their headers ahead | Each loop had walked every header of a frame that another core had read: 4% of samples. Not measured apart. | Yes |
| Touching every line of an incoming frame | No gain | No |
| Netty's adaptive allocator | 4% less user time, within the noise | No |
| No accessibility checks in buffers, deeper allocation prefetch | 5% less user time, within the noise | The first |
| ParallelGC with a 64 MB young generation | The loops were no faster, and the collector took 4.7 times as long | No |
| ParallelGC with 512 MB | About equal. A full collection would pause a node for long enough to start elections. | No |
| 2, 3 and 4 loops on 4 cores | 22.8, 21.7 and 25.3 s of loop CPU (the 3-loop node had fewer clients). Two loops saturate first. | 3 |
| 12 partitions instead of 48, with a 1.5 ms cadence | About 8% less CPU | No: too few to spread over more nodes |
| A 1.5 ms cadence and a 2 ms sync interval, with no uncommon traps | 3% less CPU; p50 28 ms instead of 16.5 | No |
| A checkpoint every 4 GiB instead of 1 GiB | A checkpoint costs about 3 s of CPU for 300,000 changed streams whatever the interval, so a quarter as often. Restart replays more. | Yes |
| Three nodes' young collections | Each takes 10 to 20 ms. A 20 ms pause goal made G1 collect every second, which is 4% of the time and so sets the p99. | 50 ms goal |

## The compiler

The worst tails were not collections. With default inlining, C2 spent 15 s of CPU per node in the first 17 s, on
a few huge methods. The first checkpoint took a rare branch in one of them; the loop fell back to profiled code
for seconds, and p99 went to 760 ms at a rate that it otherwise carried at 26 ms.

| Setting | C2 in the first 17 s | Loop user time | |
|---|---|---|---|
| Default | 15.6 s | 17.4 s | |
| `FreqInlineSize=80`, `InlineSmallCode=1000` | 6.2 s | 19.5 s | |
| The same, and no uncommon traps | 5.9 s | 21.1 s | One failover run had half the worst latency; adopted later, see [failover.md](../decisions/failover.md) |
| `FreqInlineSize=120`, `InlineSmallCode=1500` | 7.1 s | not compared | Kept |

So about a tenth of the steady CPU buys the tail.

## Before and after

`peak` at 90,000/s, run alternately on a machine with nothing else on it. Its host was busy: the processors waited 49 to
364 s per run.

| Version | Committed/s | Exchanges per CPU-s | p99 of the first three windows (ms) |
|---|---|---|---|
| 61b4b14 | 79,136; 80,731; 83,659 | 11,338; 11,718; 12,495 | over 20,000; over 20,000; 90-1,319 |
| 9402a6a | 87,810; 82,584; 85,988 | 13,064; 13,771; 13,836 | 92-163; 28-48; 30-334 |

So the gain in CPU is 17%, much less than the single windows above suggested, and neither version held that rate.

## The second half of a run was worse

The last three windows of `peak` were worse than the first three in nearly every run from 70,000/s up. There were two causes.
The first checkpoint came at 25 s and took all partitions at once; [checkpoints.md](../decisions/checkpoints.md) has its replacement. And the
host slows its disk after a burst: direct writes ran at 2,850 MB/s for about 14 GB and then at 450 MB/s, which is 68,000
exchanges a second. Kafka fell at the same point. An earlier test with `dd` had shown no slowdown and had sent the search the
wrong way. Reports now carry the disk's statistics for each window.

## The load generator stalled too

In several runs its own lag reached 2 to 8 s, on an idle machine as well. Its collector's log showed why: ZGC let the heap grow to
7 GB before its third collection, and touching that much new memory stopped the allocating threads. With a young collection every
second the heap stays at 1 GB, and in the next run the worst lag was 9 ms. The figures above were taken before this change, from runs
without such a stall, except the first run of 9402a6a, whose lag reached 1 s.

The work on CPU time continues in [cpu-per-exchange.md](cpu-per-exchange.md).
