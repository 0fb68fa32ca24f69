# A snapshot, a missed split or a move discarded the last copy of archived records

**Found by** the tester of [the substitutes](last-copy-on-follower.md), a model (FL3-4).

**Symptom.** A follower was down during an upload, the store lost the object, and the partition split. The follower returned and got snapshots of the children, and 8 of 8 streams were then unreadable for good.

**Cause.** Only a replica that applied an `ARCHIVE` row verified its object. Four other paths gave up local records: the installation of a snapshot, the discard of an old replica for a snapshot's space, the removal of a retired parent, and the removal after a move.

**Fix.** All four ask one `DiscardCheck`, which [reads the records from the archive](../../../docs/internals/archive.md#replaced-replicas) and stores substitutes for the unreadable ones. Only the last option was built.

| Option | Verdict |
|---|---|
| Keep the old records in the new index, and let the uploads' indexer verify them later | It needs no timeout. But a stream would have archived records after local ones, which the walks and `ExtentWriter` exclude, and a move has no new index. |
| Check that the objects exist | It misses a changed byte. |
| Verify whole objects | The index has neither their size nor their checksum, and a replica may have only a few of their records. |
| Check after the transfer, inside the import | A sender ends a transfer that stalls for 10 s while another node needs its slot. Each repeat would restart the check and its timeout. |
| Send one query for each 512 index chunks | A replica without archived records would still pay for each of its records. |
| **One range for each stream, a result of bounded size, and a check that belongs to the replica** | Its cost depends on the streams and on the newly archived records. |

**A second fault.** The tester suspected that a substitute could be partial, and that was true in three ways. Its parts were numbered from 0, so a replica with fewer records of the object overwrote the substitute of one with more. A follower checked only that the first part still existed. A damaged local record also excluded the later records of its stream. A part's name now comes from its content, and never replaces other content. The follower checks all parts, and a substitute may have gaps. Only the first of the three has a test.

**Tests.** `LastCopyTest` and `outside/last_copy_on_follower.py --missed-split`. The discard for a snapshot's space has no test of its own.

**Cost.** A node without `archive-url` does nothing more. Any other writes one checkpoint, searches its index once for each stream, and sends a query for each 512 streams. It downloads the records that were archived while it was away, as a follower that catches up from the log does. That takes two new messages at format level 2.

**Faults of this fix.** Its tester, a model, showed two on real nodes:

- With the store down, each snapshot waited for its own timeout, and held one of the sender's two export slots meanwhile (FA5-2). Only 12 of 48 were installed after 216 s. After a second crash, commits waited for 61 and 64 s, against 4 s with release 0.3.0. The checks of a loop now share one timeout, in `StoreStall`. In one run each, all 48 then took 99 s, and the commits waited for 4 s. `snapshotsShareOneTimeoutOfAStalledStore` and `outside/store_outage_serializes_snapshots.py` show it.
- If the partition split before its leader had copied a substitute for a damaged object, the left child copied its half and deleted the substitute (FA5-1). 2 of 8 streams were lost. A follower that catches up from the log would have stored it again, but a discarded replica cannot. A substitute now lies in its object's directory, whose sweeps keep it while any partition refers to that object. Their queries have a new flag, at which those leaders search. `bothChildrenOfASplitCopyTheSubstituteOfADamagedObject` and `outside/split_sweeps_needed_substitute.py` show it.

**Limits.** The store's loss still takes the records in these cases:

- The store also fails for the check's whole timeout, or a quorum needs the snapshot and the check takes 3 s longer than the transfer. Without those limits, a store's outage would stop catch-up and commits.
- The replica has stored the records' entry, but has not learned of its commit.
- A copy of a cluster splits a partition before it has copied a substitute for a damaged object of its original.
- An operator erases or removes the node before its check has ended.
