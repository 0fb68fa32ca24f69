# The roofline

The product's CPU time and rate need a reference: what the same bytes cost with no protocol.

## The skeleton

Three processes are each gateway, leader and follower. An exchange is two frames, of 108 and 2,092 bytes.
Each goes from a client to a gateway, to a random leader, to both followers, and from the leader through a
random gateway to a client. Every replica copies it into one log per process, which a thread writes with
direct I/O and `fdatasync` at most every 4 ms. A process has 4 threads and 16 client connections;
a thread reads and flushes its connections every 2 ms.

It leaves out checksums, indexes, observers, skew, hand-offs between threads, votes and decisions. Delivery
does not wait for the sync, so it reports no latency. A full log buffer blocks the threads, and each
follower returns 8 bytes per frame, which bounds the data in flight. It polls with `java.nio` sockets and
copies each frame once per hop, so it is a practical reference and not a proven minimum.

## Results

**One run each**, with default settings, on 32 idle AMD EPYC cores, with `--server-cpus 0-11 --client-cpus 12-31`.

| Command | Measured | Exchanges/s | Server µs per exchange | Disk MB/s |
|---|---|---|---|---|
| `bin/compare disk` (4 MiB writes) | 30 s | 558,000 at 6,600 bytes each | | 3,684 (windows: 3,603 to 3,773) |
| `bin/compare roofline` | 10 s | 464,063 (windows: 430,547 and 497,273) | 13.6 | 3,062 |
| `bin/compare roofline --rate 100000` | 5 s | 99,991 | 12.2 | 661 |

## The disk is slower than that for a growing log

In the runs above each process overwrites 4 GiB. A log keeps growing, so the test was repeated on a new machine with
`--file-mib 24000 --warmup-seconds 0`, once for 70 s and then again for 15 s. MB/s per 5 s:

| Run | Windows | Mean |
|---|---|---|
| First | 2,850 458 450 448 444 444 441 1,761 3,120 2,806 2,272 476 486 489 | 1,207 |
| Second | 2,847 893 3,265 | 2,311 |

So the host takes about 14 GB at full speed, and then 450 MB/s for half a minute or more, which is 68,000 exchanges/s.
Kafka and Tandem both collapse at such times, while their CPU use falls. The first guess was the cost of a block's first
write. But the last slow windows above were overwrites, and Kafka still collapsed after the whole disk had been written. A
write-back cache in the host would explain it; that cannot be seen from inside. Each window of a report now has the disk's
rate and mean write time, which rises from 0.2 to over 10 ms at such times.
