# The cleaner gave up the local rebuild for under 1 MiB

**Finder.** An independent tester (a model), from another tester's lead.

**Symptom.** A node with one replica and no trim had 4 MiB free above its reserve of 16 MiB. The cleaner freed at most 1 of its 51 MiB. After the loss of one
table of the store, no partition had a leader, and all 40,000 records were unreadable, in both of two runs. With more free space, and with 8fe76806, every record was rebuilt.

**Cause.** The [new cleaner](../../decisions/cleaner-segments.md) runs as soon as space is short. A replica is rebuilt from its first entry, so the first release ends that
possibility for every replica of the node, however little it frees.

**Fix.** A node that has neither stored a trim nor released any log starts its cleaner only at the reserve, as 8fe76806 did.

**Rejected options.** A minimum gain for the first release would still give up the history on a disk that never fills, because tiny records are mostly garbage.
Never releasing such a log would keep a disk full after its replicas have moved away. A rebuild from a log with gaps is impossible, since a moved record has no stream or offset.

**Cost.** Such a node refuses commits with `DISK_FULL` once, until its first run has freed space. We did not measure how long. From then on it cleans ahead of the reserve.
After a trim, or at the reserve, damage beyond the store's parity still needs another replica.

**Tests.** `LogCleanerTest.logWithoutTrimsRebuildsLostTablesWhileSpaceIsShort`, and `testing/faults/storage/cleaner_ends_local_rebuild.py`.
