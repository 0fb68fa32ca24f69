# A leader's buffered entries used up the disk reserve

**Found by** `FullLeaderDiskTest`, when a change of the gateway shifted its timing. On 61197ada, 11 of its seeds 1 to 80 already failed: the leader ran out of space, or refused writes for good.

**Cause.** A leader with queued commits resigns once half of the reserve is used. That check counted only the allocated segments, and not the records in the ring that still need theirs. The ring of that test is half as large as its reserve.

**Fix.** `SegmentedLog.isReserveLow` subtracts those records.

**Test.** Seed 2 of `FullLeaderDiskTest` fails without it. With it only seed 70 of the 80 failed, soon after the former leader had started to receive a snapshot. That was not traced, and all 80 passed after later changes, among them some to snapshots.
