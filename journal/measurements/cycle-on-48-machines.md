# The cycle on 48 machines

## Question

On one machine, holding a session's messages for more than a cycle saves no CPU, and the number of partitions changes little but CPU. Neither result need hold with 47 peers,
expensive packets and uneven hosts. So: which hold, cycle and partition count give the lowest p99 on 48 machines at 150,000/s, with and without placement keys, and do
the backlogs of many seconds still appear? A local run has not reproduced them.

## Method

48 servers and 12 load machines had 4 cores each, in three zones, without TLS. The load was `peak` with random results of 2 KB, after a warm-up of 30 to 45 s. Each row is **one run**. CPU is that of the server
processes, in µs per exchange. The clock error between load machines was at most 3 ms, and 23 ms with c0ce3aa5.

**The hosts were very busy.** They withheld 35 to 48 of the servers' 192 cores, and 2.4 to 2.8 of the worst machine's 4. The network's tunnels used more CPU than the servers.

| Build | Partitions | Scored | CPU before retention trims; after | p50, ms | p99 of the 5 s windows, ms |
|---|---|---|---|---|---|
| c0ce3aa5 | 192 | 50 s | 243 to 302 in the windows near the offered rate | 565 to 19,137 | 32,000 to 76,000, and 879,546 exchanges unfinished |
| 77e79f8d, with the settings below | 192 | 105 s | 186 to 199; 234 to 280 | 55 to 72 | 166 to 729 |
| The same with placement keys | 96 | 60 s | 156 to 181; 175 to 208 | 33 to 48 | 152 to 2,834 |
| 656e6b2e with placement keys | 96 | 300 s | 149 to 184; 194 to 269 | 34 to 53 | 136 to 4,391 |

No run had a violation. The new builds carried the whole load and finished every exchange. The earlier release fell behind during its warm-up and did not recover.

The second run changed its settings every 15 s, which left two windows for each. Retention started to trim meanwhile, so only the loops' CPU can be compared.

| Setting | Loops' CPU | p50, ms |
|---|---|---|
| Defaults: a cycle of 2 ms, holds of 8 | 152, 146 | 59, 57 |
| Holds of 2 ms | 159, 157 | 72, 72 |
| Holds of 4 ms | 153, 155 | 60, 60 |
| Holds of 12 ms | 141, 143 | 60, 57 |
| A cycle of 1 ms | 161, 158 | 59, 55 |
| A cycle of 4 ms | 129, 132 | 61, 67 |
| An entry every 4 ms | 142, 139 | 55, 56 |

## Answers

- **The defaults stay.** Holds of 2 ms overload the tunnels, and 4 to 12 ms are alike. An entry every 4 ms looked better in both respects, by less than two windows can show.
- Keys with half the partitions take 20 ms off the median, and about a fifth off the CPU. The two changes were not measured apart.
- **The intervals do not set the p99; the starved machines do.** About 13 of them were declared slow four or five times in 110 s: each looks fast once it has no work, and gets its leaderships back.
  The 300 s run had 122 such periods, 499 handovers, 50,000 aborts and 273,000 resends. Its windows above 1 s still came every minute. We have not shown that each was a handover.
- **Retention added about 70 µs.** With two minutes of history, the cleaner's scan of the index took a third of the CPU of four profiled nodes, and half of that was `IndexChunk.decode` reading single bytes from a heap buffer.
  It now reads the array, and the cleaner [pauses for longer](../decisions/cleaner-throughput.md). Neither change has run on these machines.
- Follows that fell behind after a move read from disk. That was 30% of the same nodes' samples in the first run with keys, mostly in `pread`.

The next run needs quieter hosts or three alternations, and should try 48 partitions, real texts and 300,000/s.
