# A rebuild could start again for as long as the load lasted

Superseded by [catch-up-reads.md](../../decisions/catch-up-reads.md) for a slow network.

[rebuild-disk-use.md](../../decisions/rebuild-disk-use.md) recorded this as a price of never filling a peer's disk: when a node needs the space that an export reads, the transfer starts again.
A cleaner that [moves more records](../../decisions/cleaner-segments.md) would have made it common.

An export now looks a released record up in the current index, and reads the copy. It starts again only if the record was trimmed meanwhile.
`LogCleanerTest.exportFindsTheRecordsThatTheCleanerMovesMeanwhile` shows it.

## A transfer that only its rate limit made too slow

A transfer also never ended if the node trimmed more during it than half of its free space holds. Two attempts to stage that with real processes had failed, because the first
transfer finished. With `catch-up-rate` at 1 MiB, 96 MiB retained under a quota of 300 MiB and 4 MiB/s of writes, 14 transfers failed in 90 s.

Once a snapshot, or the entries after it, have been released, the leader's loop ignores the rate until that follower keeps up. The number of reads at once and their low
priority remain. The same run then became healthy. The cost is disk and network load above the operator's setting for that time.
The tests are `storage/rebuild_starts_again.py` and the two of `RebuildDiskUseTest` whose names end in `UnderLoad`.

## Not solved

The network or a disk can still be too slow: `storage/rebuild_starts_again.py --slow-link` is expected to fail, and made 21 transfers in 90 s.

| Option | Verdict |
|---|---|
| Skip the trimmed records | The replica would have holes until it has applied the later trims, and those entries are released too. |
| Keep the space, and refuse writes | One slow peer would stop the cluster's writes. |
| Move the one partition's trimmed records and its new entries | It would keep only that partition's share, but entries cannot be moved: they are found by position, and replayed in the order of the log. Not built. |
