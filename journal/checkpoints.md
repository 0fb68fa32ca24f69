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
| Rounds: note the log's end, checkpoint the groups in turn, flush once | Chosen. |

A round starts after 1 GiB of log, 30 s after a change, or on request. A group's checkpoint holds
its hard state, terms, configurations, the end of its last record, and the *locations* of its
unapplied entries. So recovery replays only from the round's position, skips what each checkpoint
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

Not measured: restart time with a full 1 GiB to replay, and the latency cost of a round.
