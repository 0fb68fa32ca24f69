# Scattered cold reads

Superseded by [catch-up-reads.md](catch-up-reads.md), apart from the throttle on new follows.

## Problem

A replay of 40,000 streams of 50 records ran at 5,500 to 29,000 records/s. A stream's records are far apart in the
log, so each needs a direct read of its own, and the rate is the queue depth divided by the disk's latency.

A CPU profile of a fresh node (37% of it compilation) had 36% in `pread`, 11% in the loops, 3% in index scans,
2% in opening files and 1.5% in the chunk cache. So the index and the cache, both suspected, were left alone.
The limit was concurrency:

- A fetch was budgeted at 8 KiB per record, so a connection's 2 MiB allowed five fetches of 50 records.
- A loop ran 8 jobs, and a job took up to 16 fetches, which it read one after another.
- A reader took a segment's descriptor out of the cache, so a second reader of that segment opened the file.
  Only 16 read buffers were kept for 32 threads.

## Changes

1. A connection estimates its record size from its results.
2. The margin is a quarter instead of double; a loop runs 32 jobs of about 16 records or one fetch; descriptors
   are shared; buffers are kept; read workers have nice value 8. These were measured only together.
3. While a loop is over 25% busy and the node logs 2 MiB/s, the loop runs one job, and then pauses as long as
   that took. At 50,000 exchanges/s the replay had raised the p99 of delivery from 24 to 87 ms, before it became
   faster. Fetches from memory are exempt, because follows need them after a failover.

## Measured

One node on 4 processors, restarted for each run; 2,000,000 records of 200 to 1,800 bytes, written in random
stream order; one client reads 8,000 or 10,000 of the streams. The machine was shared, with a load average of 41 to 65
on 32 processors, so the runs alternated, and CPU per record is the steadier figure. It includes compilation.

| Version | Records/s | Server CPU per record, µs |
|---|---|---|
| Before, three runs | 28,000; 37,700; 38,500 | 47.9; 36.2; 39.0 |
| All changes, three runs | 56,100; 92,500; 97,700 | 33.5; 24.3; 26.4 |
| Change 1 alone, one run under higher load | 41,100 | 41.6 |
| Changes 1 and 2, the next run | 61,400 | 32.6 |

A probe that committed and followed one small record every 5 ms had a p50 of 2.4 to 3.8 ms before and 3.0 to 5.5 ms
after, and a p99 of 18 to 42 ms before and 12 to 22 ms after. It logs too little to start change 3.

Change 3 by itself, alternately, beside a client that offered the same node 80,000 two-stream commits per second:

| Version | Replay, records/s | Probe p50, ms | Probe p99, ms |
|---|---|---|---|
| Without | 87,800; 85,900 | 7.1; 7.5 | 18.8; 21.2 |
| With | 6,900; 13,700 | 5.2; 4.0 | 13.5; 12.8 |

So a replay on a busy node pays heavily for the commits' latency. At 20,000 offered commits per second the
replay ran at 96,000 to 121,000 records/s in both versions. The three-node run that showed the 87 ms has not been repeated.

## The first seconds of a replay

In `stalled-followers` at 75,000/s, the window in which 40,000 replays start had a p99 of 69 ms, against 35 ms before it and during the rest of
the replay. So the reads were innocent. The next guess was deoptimization, but a second replay in the same run was as bad as the first (77 and
73 ms), and opening at the tail cost 46 ms. Each loop's CPU time, sampled every 25 ms, showed the observer's gateway loop saturated for 300 ms
by the opens and their answers. Every commit through that loop paid for its long iterations.

While the throttle of change 3 is active, a connection now opens 64 new follows per iteration, which should take 0.6 s or more for 40,000. Resumed follows are
exempt, for the sake of failover. Three replays in one run then had 44, 37 and 57 ms; that run also had 30 client moves by the gateway balancer.

The goal of 1.2 times is still missed. In the whole workload at d547724, on a host that was about 30% slower, the windows had 65, 45, 44, **66**, 42 and 37 ms.
In that workload a paused observer with 40,000 follows wakes up in the same second; its share was not separated.

## Not built

- Most of the remaining CPU is the kernel's, for one blocking read per record. Batched submission, by `io_uring`
  or Linux AIO, would save the context switches.

The pause of change 3 has since been removed, and large fetches are read in parallel: see [catch-up-convergence.md](catch-up-convergence.md).
