# Mixed retention on nearly full disks

Superseded by [cleaner-bursts.md](../decisions/cleaner-bursts.md).

The goal is no refused write while under 70% of the disk is live. Three nodes had a size limit, and 13% of the streams were permanent, so the live share rose steadily. It is computed from the
committed bytes, and leaves out the records that retention has not trimmed yet. Each row is **one run**, and no run had a violation. "Shared" cores also ran other jobs, at a load of about 40 on 32 cores.

| Build | Results, exchanges/s, streams | Quota; reserve, MiB | Cores | First refusal |
|---|---|---|---|---|
| Before | 2 KB, 10,000, 100,000 | 1,792; 256 | Own | Before the first trim, and then all the time |
| Changes 1 to 3 | 100 B, 90,000 and then 20,000, 100,000 | 1,792; 128 | Own | While it filled. Only 10,000/s committed at 65%. |
| Changes 1 to 3 | 100 B, 25,000, 18,750 | 896; 64 | Own | Between 38 and 49% |
| Changes 1 to 3 | 2 KB, 2,700, 18,750 | 896; 64 | Shared | Between 63 and 67% |
| Changes 1 to 4 | 2 KB, 2,700, 18,750 | 896; 64 | Shared | Between 69 and 71% |
| Changes 1 to 4 | 100 B, 9,375, 18,750 | 448; 32 | Shared | Between 65 and 67%, soon after the first trims |

The last row has each node's rate and streams in the main job. These disks hold only one or two minutes of writes, so the 10 s from a write to its trim weigh far more than on a real one.

## Changes

1. **A node checkpoints when its log has grown by a third of its free space.** Retention needs two checkpoints, and they had come sooner only after the first trim.
2. **A node with a retention limit does not keep its whole log.** Small records take twice their size in the log, so it reached the reserve at 40% live, before anything was trimmed.
3. **A run starts no dense step once other writes have taken a quarter of the free space.** It spent 5 s on segments that were 88% live, while segments of 13% waited for the next run.
4. **The live limit follows the space that is predicted in 10 s,** without the cleaner's own copies. Segments of 78% had become worth copying only 3 s before the reserve.

Only the fourth was measured by itself. `LogCleanerTest` has a test for each but the third.

## What limits it

Above about 45% live, every small record has to be copied once, because its rows and padding take as much space as it does. The cleaner does that at about 50,000 records/s per node, which is 25,000 exchanges/s on three nodes.
Its phases run one after another. In a profile, the lookups and rewrites of chunks took 26% of the node's CPU, the scans 16%, and sorting the reads 8%. Overlapping them was not tried.

The last run fell behind once retention started. The likely cause, which was not confirmed, is that copies share their segments with new records. A segment then holds several ages, expires in parts, and is copied again.
A second log for the copies would help here and [with erasure](../decisions/erasure.md#cost). **So the goal is missed with 100 bytes, and at its edge with 2 KB.**

## Ten quotas

The run of [cleaner-throughput.md](../decisions/cleaner-throughput.md#ten-quotas) was repeated with changes 1 to 3. Two nodes wrote 6,697 and 6,691 MiB into quotas of 640 MiB, and the third was wiped halfway. No commit was refused, and 2.9 million
exchanges had no violation. Resident memory was 302 to 313 MiB before the rebuild, and 367 to 414 MiB on its senders afterwards. The p99 per 29 s was 43 to 63 ms, 445 ms with the wipe, and 5.2 s while the JVMs were cold.

**The same run failed on shared cores,** where it also had an `erase-deadline` of 60 s. The nodes carried half of the load, and refused writes in three of seven periods. The cleaner and the checkpoints run at a lower priority than the loops,
so a node without spare CPU frees space too slowly. There was no violation.
