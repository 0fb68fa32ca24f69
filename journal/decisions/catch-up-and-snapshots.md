# Catch-up and snapshots

## Problem

A node that was down for 5 s is several hundred MB behind. It must catch up within seconds without
delaying commits, and a replica whose entries are gone must be rebuilt without a moment at which a
crash loses an acknowledged entry.

## Catch-up

Recent entries go from the log's memory to the commit lane; older ones are read by workers, with
their checksums, for the bulk lane. Lanes overtake each other, so a sender changes lane only with
nothing in flight.

A fixed rate limit is either too high when idle or never catches up at peak. The limit (128 MiB/s
per node) therefore applied on top of the rate of new writes; now half of it does ([failover.md](failover.md)). It does not apply when a quorum needs
the follower: see [raft-liveness.md](raft-liveness.md).

A group's entries are scattered over the shared log, so each costs one direct read. The first
version read one batch per follower at a time, on 4 threads per node. On three real nodes offered
50,000 exchanges a second, a restarted node then needed about 23 s to catch up, and gained only
about 4,000 entries a second towards the end. Now each follower has four batches in progress, on at
least 32 threads.

The gain of that change is **not measured**, and neither is the target of catching up within seconds.
All three runs were on a machine with a load average of 35 to 55 on 32 cores, where the cluster did
not even carry the offered rate; the second run, with the change, was no faster. That disk reads were
the limit is a guess from arithmetic, not from a profile.

A sequential sweep of the log, shared by all groups, would need far fewer reads on 3 nodes, where a
node leads a third to a half of its log. It was not built: it needs the groups of all loops to move
in step, and it reads mostly foreign entries in a large cluster.

## Snapshots

| Option | Outcome |
|---|---|
| Discard the old state first, and keep a vote floor | Built first, on the guess that another voter has all that the old state held. But a lost sender then costs a copy: the replica is empty while the group is already short of one. |
| A generation in every key of the state machine | Not built: it changes every key of existing data and every reader. |
| Keep the chunks only in the log, and import them at the end | Not built: it reads all records a second time, and recovery must repeat that. |
| Import under a second key prefix, and move the keys after the switch | Chosen. It writes the index twice, which is 1 to 2% of the records' size, and no state machine knows of it. |

The switch is one log record, written after a flush of the staged tables. A store write as the switch would need the old replica to be frozen during
the flush; a log record is ordered with its entries and votes anyway. The moved keys are deleted only at the end, so a restart repeats the move. The
price is disk room for two copies. A replica without it would stay behind for ever, so it discards its old copy if its leader says that a
majority without it is up to date.

A partition's clients and transactions are one value. After 2,400 clients had ended without closing, it had 30 MB, above the limit of a message,
and each leader that exported it stopped. Splitting it in the partition's exporter would have left the same trap for any other value. So
replication splits whatever an exporter produces, and values no longer pass through the log, whose records have a limit too.

The sender keeps its unacknowledged
chunks, so a transfer survives a session reset; it does not survive a restart or a change of leader.

## Mistakes

- The export waited for an *active* leader, to be sure that the checkpoint was recent. A new leader
  whose quorum needed the snapshot never became active. Four of about 1,300 fault seeds stuck, and passed once it was
  gone. The condition was needless: a follower gets a snapshot only for an entry that is already applied.
- The log was pinned only while the export ran. The entries written meanwhile could be released just
  as it ended, so under load the follower would need the next snapshot, for ever. This was found by
  reading, not by a test. The pin now follows a live follower until it has caught up. Those pins in turn
  filled a disk: see [rebuild-disk-use.md](rebuild-disk-use.md).
- The read-ahead assumed that only sending moves a follower's next index within an epoch. An
  acknowledgement of an earlier epoch's entries moves it too, and the node then stopped on an index
  error. The 30 seeds of the regular test run passed; 6 of 1,200 others failed.
- Abandoning a transfer deleted the staged tables even while they held the previous snapshot, which was still being moved. The replica then had 0 of
  2,510 values, and counted as current. So did one whose store was older than the log record of the switch. The staged tables now carry a mark that
  they are complete, which recovery checks. Reading found both, and no seed did.
- After a timeout the sender repeated one chunk, but the receiver discards all chunks after a missing one. One loss without a session reset thus slowed
  the rest of a transfer to a chunk per second (seed 27600). If a reply acknowledges only the repeated chunk, the sender now resends its window.
