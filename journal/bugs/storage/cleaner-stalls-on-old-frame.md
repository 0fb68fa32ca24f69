# The cleaner blocked the store worker on a damaged frame of format 4

**Found by** an independent tester (a model).

**Symptom.** After one sector of a transaction of 10,000 records was damaged, a delete made `status` report a stalled disk for over 40 s. With damage on all replicas, follows hung for over 80 s.

**Cause.** Such records are verified by their frame. The cleaner tried each of them twice in one job of the store worker, and each failure read the whole frame of 3 MB.
Checkpoints and the index updates of repairs waited behind that job.

**Fix.** After one failure in a segment, `CleanerReader` leaves that segment's other records without a checksum unread. They stay in place and are reported with the damage, so the repair
verifies them on other workers. Skipping only adjacent records, as the repair's search does, would not cover a transaction that interleaves streams.

**Tests.** `DamageSearchTest.cleanerLeavesTheRestOfADamagedFrameToTheSearch` counts the reads, and fails without the skip. The script is `testing/faults/storage/cleaner_stalls_on_old_frame.py`.

**Cost.** Intact records of old formats in a damaged segment are moved only after the repair. The segment was kept until then anyway.
