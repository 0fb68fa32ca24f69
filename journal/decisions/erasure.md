# Erasure compares two counts per segment

## Problem

A deleted record could stay on all three disks indefinitely. The cleaner frees a segment only if it is nearly empty, a released file waits in a pool, and a reused file keeps its old bytes until they are overwritten.

The index also does not know every copy of a record. An aborted attempt, an entry of a lost leadership, a replaced replica and an interrupted move each leave one, and the record may be deleted months later.

## Options

These were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| Encrypt each stream, and delete its key | It does nothing for a trim, and every replica, snapshot and backup would handle keys. |
| Overwrite a record in place | Its frame's checksum covers its neighbors, and a torn write would put those at risk. |
| Rewrite all of the log that is older than a deletion | Correct and simple. With 7 days of retention at 20 MB/s it copies 12 TB in every round, although nearly all segments have no deleted record. |
| Mark a segment when the index drops one of its records | It misses the copies above, unless each of their causes marks segments too, also during a replay. |
| Count each segment's records as they are appended | A follower would have to parse every payload, and a restart would lose the counts. |
| Read each segment once, and compare the bytes of its records with the [index's count](cleaner-counts.md) (chosen) | It needs no knowledge of how a copy arose. Records that expire within half of the deadline are almost never read. |

## Decisions

- **Released edges are overwritten.** A release ends at a batch, so it leaves bytes in the neighboring segments. Rewriting those would create new edges, and each round would copy two more segments.
- **The time of a deletion is stored in the batch that stores the trim,** so no restart postpones it. It is the wall clock, which is safe here: a clock that jumps forward only erases early.
- **The removal of a replica counts as a deletion,** because the node never learns of later trims in that partition.
- **A deadline under 4 minutes ends the 30 s for which running reads keep trimmed records.**

## What failed

The first version started a round when the index lost bytes. A stream that is deleted before its first checkpoint never has an index entry, so two of the tests found its records after the deadline.
The queue of trims is now the trigger.

## Cost

Copies share their segments with new records. So if permanent streams are mixed with a retention of less than half the deadline, every round copies all permanent records again.
A second log for copies would end that, and was not built. Each round also writes up to three segments of padding and zeros, and compacts the whole store.
