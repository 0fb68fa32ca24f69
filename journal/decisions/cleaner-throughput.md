# A cleaner that keeps up with small records

## Problem

With results of 100 bytes, 30 s of retention and 13% of the streams kept for ever, three nodes refused all writes for 114 s, although about a quarter of each disk was live.
The store's one thread was busy all the time, and the disk served 40,000 reads per second. Four causes added up:

- The cleaner read one record at a time, in index order, so nearly every record cost a disk read.
- It did that, and both scans of the index, on the thread that writes checkpoints. A trim becomes garbage only through a checkpoint.
- A run released nothing until it had copied up to 128 MiB, which is a million such records. Each run paid for two scans of the whole index.
- The pause after a run was 10 µs per index chunk, whatever was written meanwhile. With 4 million chunks that is 40 s.

With an age rule, all leaders also trimmed in the same instant, every 2 s.

## Options for finding a segment's records

| Option | Verdict |
|---|---|
| Parse the segment | A payload's offset is in a later row, and a copy has no stream name. Each released format would need its parser. |
| A stored index from segments to chunks, and live counts that checkpoints maintain | No scan at all. But every checkpoint pays for it, also without retention, a split has to divide it, and a wrong count frees live data. Not built. |
| Keep the list of records to move in memory | The heap then limits what one scan can free, so the cost per freed byte grows with the disk. |
| One scan lists the records of all steps, in temporary values of the store (chosen) | The index stays the only truth, and nothing has to survive a restart. |

A run now copies up to half of the free space, so its two scans pay for a share of the log instead of a fixed amount. The cost per freed byte therefore
does not grow with the disk. While space is plentiful, the pause keeps the scans at a few percent of a core.

## Decisions

- **Read in log order, append in index order.** The copies of a stream become neighbors for free, and each chunk is rewritten once per step.
- **Copies enter the log 1 MiB per group commit,** because commits wait for the same sync.
- **Only changes of the index run in store order,** 1,024 chunks at a time. Each checks its chunk again, since a snapshot may have replaced the tables after the scan.
- **A run stops once it has relieved the pressure.** The newest segments look half live until their records expire, and copying them would be wasted.
- **The retention coordinator spreads its permits over the interval.** A delayed permit is no different from a slow message, so the protocol is unchanged.

## What failed

A test of the read count first showed four reads of each block. Its batches were smaller than its steps, and each batch reads across the whole step. Production settings
give a batch at least the size of a step, but a dense segment of tiny records on a node of 200 MB is still read up to five times.

## Measured

Three nodes on 10 cores and one shared disk, 65,000 exchanges/s with results of 100 bytes, 30 s of retention, 13% kept for ever, and a quota of 4 GiB. One run each.

| | 0.2.0 | This design |
|---|---|---|
| Commits per second, from 60 s to 150 s | 53,000, and then none for 60 s | 65,000 |
| Highest use of a disk, MB | 3,552, which is the reserve's edge | 2,492 |
| Store threads of all nodes, cores | 0.8 to 1.0 | 0.4 to 0.6 |
| Delivery, p99 of the run; of the worst 5 s | Commits timed out | 44 ms; 60 ms |

The parts were measured only together. With results of 2 KB at 15,000/s, nothing was refused either, the highest use was 2,283 MB, and the p99 was 33 ms.

## Later corrections

- **The first scan is gone:** see [cleaner-counts.md](cleaner-counts.md).
- **The pause was too short with much free space.** On 48 machines with about 50 s of retention, the scans took 12% of the CPU. The pause is now eight times as long unless space is short, so garbage stays longer on a disk that has room.
  The scans still cost in proportion to the index. Only their frequency follows the garbage, through the bytes that are written.
- **Records that are kept for running reads filled a small disk.** At 17 MB/s into a quota of 1 GiB, 30 s of them lasted until the pressure began, 7 s before the reserve. On an overloaded machine the next run came too late, and commits were
  refused three times in five minutes. The cleaner now stops keeping them once 10 s of the current writes would make space short. A first version took the rate of the last 2 s, and a burst then ended a running read.

## Ten quotas

After both corrections, three nodes of 600 MB took 14,000 exchanges/s of 2 KB for 200 s, and wrote 6.9 GB each into quotas of 640 MiB. Retention was 3 s, and 1% of the streams were permanent. Every 29 s,
5,000 new streams and 10,000 replays started, and one node was wiped halfway. No commit was refused, and the check of 2.9 million exchanges found no violation. The sampled use of a disk was at most 454 MiB.
Resident memory was 285 to 300 MiB before the rebuild, and 368 to 379 MiB on its senders afterwards. The p99 per 29 s was 34 to 125 ms, and 486 ms while the JVMs were cold.

One fetch reported a permanent record as damaged, and the node fetched it from a peer. The likely cause is that the cleaner moved the record and released its segment between the fetch's lookup and its read.
A fetch now looks the record up again first, as an export does. `DiskFetchTest` stages that order, and also a trim in the same interval.
