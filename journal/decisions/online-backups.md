# A backup is a logical snapshot that its command drives

A backup needed all nodes stopped, and could be restored only onto as many nodes. [docs/internals/backup.md](../../docs/internals/backup.md) describes what replaced it.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Copy each node's files while it runs | The copies are from different times, so transactions are in part. It stores every record three times, and keeps the cluster's size. |
| Read all streams through a snapshot read | Cursors and keys would be the current ones. A read waits only for publication, and so misses unlogged rows and the rows of keys. |
| Take the timestamp with each checkpoint | A later checkpoint can have a trim, but not a transaction that was visible before that trim. |
| Pin checkpoints, then read the clocks, then seal (chosen) | Three rounds. `BackupTimestampTest` has the counterexamples of the two rows above. |

The cluster stores nothing about a backup, so a killed command leaves only pins with a lease. Nodes get signed URLs, and so need neither credentials nor the AWS SDK.

A restored cluster has a new id and no tokens. That is why no revoked token returns, and why every stored position gets `HISTORY_CHANGED`. The manifest has no hash rule:
the restore routes every name by the new cluster's map, which is also how a cluster that ignores placement keys gets them.

## The first attempt

Commit 5accc22e was reverted, because of a lint error, two failing tests and three failing seeds.

- In both tests one link is held, and the backup did not get past reading the clocks. We guessed that a new cluster delays its first keyed commit, which was wrong. They pass once the command uses a gateway that has no held link.
- The seeds ended with a request's timeout, and we blamed [a bug of `close`](close-resumes-reading.md). But 2 of 500 new seeds failed that way without that bug. Phases 2 and 3 go to the node that has the pin.
  If it no longer led, it answered `UNAVAILABLE`, and the client asked the same node for 30 s. It now answers `EXPIRED`, after which the command takes a new timestamp. The three old seeds were not replayed.

Bringing it back found more:

| Find | Fix |
|---|---|
| Snapshot reads had begun to use a partition's newest change instead of its clock. Restored records did not count as changes, so reads of a restored cluster were empty. | The stage's call records the backup's timestamp. |
| A new cluster with a shorter key window forgot restored keys. | The restore raises the window. |
| An idle cluster's backup had the date of its last commit, or of 1970. | The timestamp is at least the cluster's time. |
| `status` did not mention a half-restored cluster. | Replicas report the stage. |
| A test on real processes showed that a copy of a cluster could add a backup to its original's target, after which `prune` deleted the original's. The check had left out the incarnation. | Objects and manifests have the whole id, which is checked again before a manifest is written. |
| We made a restore wait for an upgraded cluster's hash rule. That can deadlock, because a restoring partition refuses the question, and removing it failed no test. | Only a backup waits, which needs the rule to select its keys. |

## Splits

The plan was that the controller starts no split during a backup. That needs replicated state with a lease, and lets a backup of several hours stop the cluster's growth.
It is not needed. A pin is sealed only by a serving leader with a committed ceiling above the timestamp, which both children inherit. A retired id just ends the attempt, as a dead node does.

A child could continue its parent's chain of objects. A restore would then read each such object once for each descendant, and filter it by range. The parent's chain is also about twice
a child's records, which is the size at which a chain is replaced anyway. So a child starts a new chain, and a cluster that doubles copies its records once more.

Three cases needed code:

- Both children store all keys of the parent, so each exports only those of its own senders.
- Both inherit the totals of a restore. The command counted 320 records instead of 240, so the upper child drops them.
- After a restore of older disks, a split can give the same id to another range, on the same timeline. Its backup reused the other range's objects, and lacked records. An object now names its range.

## Measurements

`bin/bench-backup` with `peak`'s agents, which have about 5 records of 1.1 KB for each stream. The servers had 9 cores, and the load and the command 5. All shared one disk that
wrote 1.0 GB/s, and other jobs used it too. Each figure is one run, and includes the start of the command.

| Run | Size | Time | MB/s per node |
|---|---|---|---|
| To a directory from 3 nodes, at 15,000 exchanges/s | 876 MB | 8.1 s | 36 |
| The same when idle, after evicting the logs from the page cache | 1,531 MB | 10.3 s | 50 |
| A second backup, without new records | 9 MB | 2.5 s | |
| From a directory onto 5 nodes | 1,531 MB | 9.8 s | 31, or 94 with the replicas |

The windows' p99 was 18 to 25 ms without the backup, and 61 and 53 ms during it. The goal of at most 100 ms holds at this rate. **The goal of 100 MB/s per node is missed.**

In a profile, one seek in the store for each stream, in each of two passes, had about a quarter of the samples. `ChunkCursor` now reads 256 chunks for each seek. With it, 1,005 MB from the page cache of 3 idle nodes took:

| Run | Time | MB/s per node |
|---|---|---|
| To a directory, 8 objects at once: the first backup, and the second | 6.2 s; 4.2 s | 54; 80 |
| 16 at once; 32 at once | 3.8 s; 5.0 s | 88; 67 |
| 8 at once, with the command's usual young generation of 32 MB instead of the 384 MB of the other rows | 4.6 s | 73 |
| To a new SeaweedFS on the command's cores, 4 objects for each node; then 8 | 17.7 s; 4.2 s | 19; 80 |
| From a directory onto 3 nodes, 8 at once; 24 at once | 5.8 s; 6.4 s | 58; 52 |

- More parallel objects gain little. After the run with 16, its gateway exported nothing in the next, so it had probably been judged slow. The limit stays 8.
- The larger young generation removed 1.4 s of pauses, but gained only 0.4 s, and a small container could not afford it. It was dropped.
- In the slow run to S3, the nodes used no more CPU than in the fast one.
- A warm node needs about 3 s of CPU for 335 MB. The cursor's gain alone was not timed.
- A directory's data passes through one connection, so its rate does not grow with the cluster. Only S3 can, and no run had a separate server or more machines.

The whole script through S3, with the cursor and at 10,000 exchanges/s, gave 32 MB/s per node under load, 49 when idle, and 27 for the restore. The p99 was 50 and 40 ms during the backup, and 19 to 57 ms otherwise.

With `--kill-node` at 5,000 exchanges/s, all 340,404 records through a directory and all 334,702 through S3 equaled the originals, and no transaction was in part.

## Eight connections, and plans

Each figure is one run of 1.6 GB from 3 idle nodes with 48 partitions to a directory, on a busy machine. The nodes had 9 cores and the command 5.

| Change | Time | Leaderships afterwards |
|---|---|---|
| One connection, with one copy of each object in the command instead of three | 7.2 s | 24, 0, 24 |
| The same with objects of 0.5 to 2 MB and 16 to 32 at once | 6.0 to 6.7 s | One node had none in 2 of 4 runs |
| The same with a young generation of 256 MB; with G1 and 16 at once | 7.5 s; 5.7 s | One node had none |
| Eight connections, two objects on each (chosen) | 5.1 s, twice | 16, 16, 16 |
| The same with G1, or with the parallel collector | 4.6 s | 16, 16, 16 |

- We first blamed the command's collector, which paused for 2.3 s of 7.5. Removing the pauses gained little. The limit was the gateway's loop, which spent 2.1 s on copies and page faults for 870 MB.
  Its delay also made its node shed all leaderships, so two nodes did the work of three.
- A connection to each partition's leader would save a hop, but needs addresses, and its own handling of a dead node. Ordinary clients already spread over the gateways and fail over.
- The other collectors were not kept, because the command must fit a small container.

With two partitions for each node, a cluster of three has 9, and one object at a time for each is too few. A *plan* walks the index without reading records, and returns the start of the next object.
That walks the index once more, and the objects that overtake a failed one are stored again. Its gain was not timed by itself. With it, 9 partitions exported 390 MB/s once the nodes were warm, and a restore took 280 MB/s.
Both figures are from the progress bar of a run of 6 s, whose first 2 s went to the start and the compiler. [The whole runs](../../docs/reference/performance.md#backups) on a quiet machine still miss 100 MB/s per node. We did not separate the causes under load: the pacing of reads by commit latency, the one disk for three logs and the target, and cold code.

## Limits

- The manifest is one block, with about 150 bytes for each object of 4 or 8 MB, and the command holds it in memory. Tens of terabytes need one manifest for each partition.
- Each backup walks the whole index, and stores the state of every stream.
- An interrupted restore reads the whole backup again.
- The command ends after 30 attempts, which a cluster with many moves or splits can reach. A repeat resumes it.

## Where the time goes

A later attempt at 100 MB/s per node changed only two copies in the command, whose gain was not measurable. Each figure is one run of 1.3 GB with 3 nodes on 9 cores and the command on 5, on a host with much steal time.

| Run | Whole command, MB/s per node | After its first 3 s |
|---|---|---|
| Backup from the disk | 59 to 72 | 105 to 135 |
| Backup from the page cache | 82 to 90 | 120 to 125 |
| Backup with all files in memory | 89 to 97 | 145 |
| Restore onto 3 nodes, on the disk; in memory | 46 to 54; 55 to 56 | About 85; 95 |

- The command needs 0.6 s to start and connect, and the streams' states take 0.4 to 0.8 s more.
- A backup from the disk reads 2.6 times its size, because each node's log has all replicas. Its first 2.5 s are small reads that fill the page cache.
- G1, the parallel collector, a young generation of 128 to 512 MB, larger chunks in Netty's pool, objects of 2 MB and 32 transfers each changed nothing beyond the noise. With 32 transfers each one took twice as long.
- No thread was saturated in a profile, and the compilers took more than a third of a new node's CPU during a restore. The limit of a restore was not found.

Under 20,000 exchanges/s, one backup ran at 29 MB/s per node, and raised the p99 from 32 to 90 ms.

## Keys after a longer window

One seed lengthened the key window just before a backup, and the simulator then missed a key that the shorter window had rightly let expire. The manifest states the expiry under the present window, and cannot state the earlier one:
a restore drops the keys below it, and some of those are still promised. So the model now expects only the keys that the first window still covers.
