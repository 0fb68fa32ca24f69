# Reads during trims and cursor changes

## Problem

A read takes a timestamp, asks each leader for its stream's end at that timestamp, and then fetches the records.
In 0.1.0 only the end belonged to the timestamp. The first offset and the cursors were current, and a
`Math.max` hid a first offset above the end. So a read could return an empty stream that was never empty, or a
cursor without the record of the same transaction. A trim between the snapshot and the fetch failed the read.
The checker did not see this: it ignored a snapshot's cursors, and exempted records that were trimmed during the read.

## Options

| Option | Verdict |
|---|---|
| Take a new snapshot if a cursor or the first offset has changed | Not built. Only 31 of 300 reads of 1,000 names, and none of 40 reads of 10,000, were right in 0.1.0 (below), so a wide read would starve. A read that has delivered one stream cannot restart at all. |
| Remove cursors from snapshots | Breaks a released API, and reads from a cursor. |
| A trim waits for running reads | A stalled reader would block trims, against P7. |
| The first phase pins each stream until the second | Memory per name and read, which an abandoned read of 100,000 names keeps until a timeout. |
| The leader logs the values that changes replace (chosen) | No state per read. Its memory depends on the changes, and has one budget per loop. |

## Decision

`StreamHistory` has two undo logs. A cursor change carries its commit timestamp, and a trim carries the partition's
clock. The second phase undoes the changes above its timestamp. Cursor changes are logged only for 10 s after a snapshot's first
phase, so without reads a commit with cursors pays a clock read and a comparison. Changes are kept for 30 s, within a quarter of the
loop's client buffer budget and at most 32 MiB. A leader that is new, or has discarded a needed change or index entry,
answers with an empty result, and the gateway takes a new snapshot.

A trim only moves an offset, and the bytes stay until the cleaner frees them. So the leader serves trimmed records to a read
while the trim is in its log and the records still exist. For that, a checkpoint now also stores trimmed index entries.
A deleted stream's records are never served. If a record is gone, the client takes a new snapshot, unless it has
delivered a record. It then fails with `OFFSET_TRIMMED`.

A follow's start is never resolved again, because that would be a silent skip after `FOLLOW_OPENED`. A follow from `earliest`, `last`
or a cursor gets trimmed records in the same way, until it first reaches the tail or uses up its credit.

A trim first had no `seen_timestamp`, and cluster time was expected to order it with other streams. [That was wrong](../bugs/reads/snapshot-shows-later-trim.md).

## Measured

Three nodes and two Python clients on a shared machine, one run each. The writer appends to `s` and `t` in one transaction
and trims `s` to its last record, in a loop. A read of `last(1)` is right if it returns the same offset of both.

| Call | 0.1.0: right, wrong, `OFFSET_TRIMMED` | Now |
|---|---|---|
| 2,000 reads of `t` and `s` | 1,990, 0, 10 | All right |
| 300 reads with 1,000 unused names | 31, 24, 245 | All right |
| 40 reads with 10,000 unused names | 0, 40, 0 | All right |
| The first record of 2,000 follows from `earliest` | 1,777, 0, 223 | All right |

The cost of the undo log under full load was not measured.
