# Archived records keep their index entries

Ninety days of the customer's history would take 34 TB on each of 48 nodes. [docs/internals/archive.md](../../docs/internals/archive.md) describes the result.

## What stays local

The plan was one local row for each stream and object, an `archived_offset` in each stream, and everything else in the object's footer. Only the last row of this table was built, so its sizes are arithmetic.

| Option | Local bytes | Verdict |
|---|---|---|
| No local index | None | A read of one stream would search every object's footer. |
| One row for each extent | About 80 for each extent | Six readers use each record's timestamp, length or checksum: stamps of positions, trims, the end of a snapshot read, positions by time, the retention index and the comparison of snapshots. Each would need an asynchronous path through the store, and a trim or a resume would fail in its outage. |
| The index chunk stays, with another position (chosen) | That, and about 10 for each record | None of the six changed. The checksum that the gateway computed still verifies each read. |

The price is about 1% of the archive on each replica for records of 1.1 KB, so 34 TB become about 0.4 TB. For records of 100 bytes it is a tenth. If that ever matters, whole chunks can move to the archive too.

A stream has no new field, and a row names an object instead of a stream. So followers load no stream to apply it, and a node without `archive-url` has no new timer, lookup or allocation for an exchange.

Walks of the index would grow with the archive. A stream's archived records have no gap, so `IndexWalk` gallops over them. `ExtentWriter` stops the node rather than create a gap, because the cleaner relies on that.

## Two steps from the row to the index

Replicas cut a stream into chunks at different offsets, because they checkpoint at different times. So a row cannot be applied without reading the store. Doing that in the checkpoint would have put up to a million deletes into one batch.
The checkpoint stores only the row, and a paged job rewrites the chunks later.

That job also gave a place for the one check that an operator's mistake needs. With a directory that is not shared, or a node with another bucket, a follower would have dropped records that it can never read.
We first designed a marker object for each node. It misses a mount that has gone since the marker was written, so each replica reads the object's own footer, at two small requests for 8 MiB.
A replica that was down can then meet the row of a deleted object, and needs the rule that passes obsolete rows.

## Deleting objects

| Option | Verdict |
|---|---|
| Log a row for each removal, then delete | It misses the uploads of deposed leaders, and the children of a split would need a shared count. |
| Delete unlisted objects after a delay | A paused leader's upload can outlast any delay. |
| Directories by partition id | A restore of older disks can give an id to another range, as [backups](online-backups.md#splits) found. |
| List, then ask every owner of the range after a confirmation (chosen) | One mechanism covers trims, orphans and splits, without a clock or stored state. It costs a scan of the index for each sweep. |

A sweep turns one replica's index into deletions for all. So the leader adds up its chunks, and does not answer unless they match its streams' offsets.

An object mixes streams, and one that is kept for ever would keep a deleted one's bytes. A key for each stream would erase a delete at once, but not a trim, and backups would need the keys.
Instead the remaining records are rewritten, by the same path as an upload. Two limits keep that cheap: an object must be half of `erase-deadline` old, and records that are about to expire stay.
Without the second, every object under `--max-age` would be rewritten once shortly before its end. Under `--max-bytes` that still happens.

The age for archiving comes from timestamps and cluster time, and not from age marks. An early upload loses nothing, and a restore, whose ages start again, can then archive while it runs.

## Tests

- With the archive forced on in 209 of 300 seeds, leaders uploaded 18,821 objects and deleted 6,102, through 13,211 failed requests. The one failing seed was a fault of the fail-fast workload.
- `archive_quota.py` kept 5.4 times a quota of 128 MiB in SeaweedFS, through a stopped store, a kill during that outage and a wiped node, and read all 72,288 records back.
- No test ran against Amazon's S3, and no archive was larger than 1 GB.

## Limits

- A partition uploads one object at a time, and reads the next only after the row of the last.
- A sweep starts again with each leader, and deletes only at its second round. A partition whose leader changes every minute deletes nothing.
- `status` does not show a failing store. Only the log and a counter do.
- Old disks refer to objects that a sweep may have deleted. A backup has no such dependency.
