# Checkpoints and recovery of many groups on one log

## Problem

Restart time and memory must not grow with history. All groups share one log, so the position from
which recovery replays is the minimum over all of them, and one idle or leaderless group must not
hold it back. A lagging follower must still be served after its leader has restarted.

## Options

| Option | Outcome |
|---|---|
| Stop all groups and checkpoint them at one position | Not built: every partition pauses at once. |
| Independent checkpoints, each flushed | Not built: 48 flushes of the store per interval, each leaving small files to compact. |
| Replay from the oldest unapplied entry | Not built: a group without a leader would make restarts longer without bound. |
| Rounds: note the log's end, checkpoint all groups in turn, flush once | The first version; now only on request. |
| Rolling: one of 48 slices of groups per round, a flush every 16 | Chosen; see below. |

A group's checkpoint holds
its hard state, terms, configurations, the end of its last record, and the *locations* of its
unapplied entries. So recovery replays only from the oldest slice's position, skips what each checkpoint
covers, and reads older unapplied entries by location if they ever commit.

The locations of applied entries go to the store in chunks of 1,024, at about five bytes each. Only
the last 1,024 per group stay in memory, so that a slightly slow follower needs no lookup just after
a checkpoint.

## Ordering rules

- The store may become durable at any moment, so a checkpoint is written only once the log is synced
  past the group's last record.
- A replica is discarded by one log record, and its tables are deleted by the next checkpoint. Removal
  thus needs no flush, and a replay cannot bring back older entries.
- A new group's term 1 is implied by its first entry. With two records, a crash between them could
  leave every voter of a new group existing but empty.
- All writes of a group's stored Raft state go through one queue per loop.

## Found by the fault test

`ReplicationFaultTest` requires an idle node to need none of its log. About 4% of seeds failed that.
Records that arrived during a round were covered by their groups' checkpoints, so nothing was dirty
and no further round moved the replay position. The first fix looked at the groups during the round,
and missed the same state after a restart. Now the end of a round, and a start, compare the replay
position with the end of the log.

## Taking checkpoints out of the tail

At 120,000 exchanges/s a whole round came every 15 s, and the first one took p99 from 77 to 803 ms. One node's
profile over that round and the seconds around it:

| Part | CPU | Cause |
|---|---|---|
| Following each stream's links in the recent index | 0.76 s | One cache miss per record, twice |
| Encoding and sorting | 0.8 s | Buffer accessors per byte; three objects per stream |
| RocksDB's write and flush | 0.8 s | 600,000 values |
| **The cleaner's survey of the whole index** | 0.96 s | A bug: "the log has been released before" was tested as `start > 0`, and a new log starts at 4,096 |
| On the loops | 0.16 s | Visiting every changed stream twice, in one piece per partition |

The wrong guess was that RocksDB's cost per value dominated. It was a quarter, so the stored format stayed. Runs of many
streams per value would have needed a second merge tree for reads, the cleaner and snapshots. Table ingestion was not tried.

| Change | Effect |
|---|---|
| Slices take turns from the start | 0.09 core of the worker at all times, instead of a core for 3 s. The code is compiled during the warm-up. |
| A stream's state is copied when it first changes, and records carry its slot | The loop visits no stream. The worker groups records by a counting sort. |
| Index blocks are slices of 4 MiB arrays | Copying in young collections had been 7-14 ms before the first checkpoint, and 5 ms once blocks were recycled. |
| No survey on a new node | The first fix tested for an empty log, which the controller had already written to. The survey still ran, in the one window with a p99 of 83 ms below. |
| A partition that has never evicted a written stream does not look new ones up | Followers had spent 0.07 core on lookups, and decoded queued entries twice, while new streams appeared. It helps only until the first eviction or restart. |

The first three were measured together: `peak` at 120,000/s, one run each, 12 minutes apart, with a profiler attached to one node.

| Version | p99 of the six windows (ms) | Exchanges per CPU-s | Young pauses of one node |
|---|---|---|---|
| 4414fe2 | 135, 77, 803, 218, 51, 84 | 15,500 | 12-51 ms |
| a566f43 | 54, 83, 43, 47, 34, 34 | 17,300 | 9-18 ms |

One pass over 300,000 streams fell from 2.4 to about 1.3 s of CPU. The passes are more frequent, every 12 s, because the
replay is bounded by a pass plus a third. So the mean cost fell only from about 0.16 to 0.11 core per node, without compactions,
and the gain is mostly the tail. A restarted node still surveys its index once or twice.

## Large temporary arrays stopped a cluster

With 100 million keys stored, one run collapsed: young collections took 0.3, 1.8 and 2.2 s on all nodes. Filters had raised the
live heap to 700 MB. A checkpoint allocated several arrays above 2 MB, each of which takes a whole region outside the young
generation: 50 regions between two collections, which is all of G1's reserve. The full heap grew, and `AlwaysPreTouch` touched the new
memory inside the pause. That long pause shrank the young generation, the frequent collections raised the collector's share of time, and G1
answered with a step of 1.6 GB.

A synthetic program with the same live set and no large arrays never grew the heap, which ruled out the first guess, that 60% of young
generation alone was too much. Now a batch has one large array (13 regions between collections, with keys), filters are in direct memory,
the reserve is 20%, and a step is 1% of the remaining heap instead of 20%. Without `AlwaysPreTouch` the synthetic program stalled for 11 of 24 s.

## The longest restart

All three nodes were killed at 110,000/s, with 4.2 GB each to replay, which is about the bound. Reading took 4 s at the shared disk's 3.3 GB/s, and
applying 3 s. The first commits came between 8 and 9 s after the processes started, and the worst delivery was 16 s, with the backlog (one run, d547724).
A disk of 400 MB/s would need 10 s for the reading alone; `checkpoint-size` trades that against the CPU above. An idle cluster with 13 GB of history and
400,000 streams restarted in 1.9 s.
