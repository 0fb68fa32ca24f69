# A rebuild could start again for as long as the load lasted

[rebuild-disk-use.md](rebuild-disk-use.md) recorded this as a price of never filling a peer's disk: when a node needs the space that an export reads, the transfer starts again.
A cleaner that [moves more records](cleaner-segments.md) would have made it common.

An export now looks a released record up in the current index, and reads the copy. It starts again only if the record was trimmed meanwhile.
`LogCleanerTest.exportFindsTheRecordsThatTheCleanerMovesMeanwhile` shows it.

## Not solved

A transfer still never ends if the node trims more during one partition's transfer than half of its free space holds. `RebuildDiskUseTest` shows that case. It ends when the load falls.
Two attempts to stage it with real processes failed: with 64 and 104 MiB retained under a quota of 192 MiB, and up to 13 MiB/s of writes, the first transfer finished.

| Option | Verdict |
|---|---|
| Skip the trimmed records | The replica would have holes until it has applied the later trims. |
| Keep the space, and refuse writes | One slow peer would stop the cluster's writes. |
| Move the one partition's trimmed records and its new entries | It would keep only that partition's share, but entries cannot be moved: they are found by position, and replayed in the order of the log. Not built. |
