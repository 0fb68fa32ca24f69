# One damaged byte in an old transaction blocked its stream for minutes

**Found by** an independent tester (a model).

**Symptom.** A transaction of 10,000 records of 1 KB was stored in format 4. After the upgrade, one damaged byte on its leader made reads of the stream stall for over 4 minutes. The earlier build read it in under a second.

**Cause.** Such records are [verified by their frame](../../decisions/record-identity.md), so all of them counted as damaged. The search for damaged records read the whole frame once for each.

**Fix.** A record that follows a failed one in the same frame counts as damaged without a read. The script's read now takes 23 s, because all records are still fetched.

**Damage on every replica.** If that frame was damaged on every replica, even at different records, none of its records was readable, although the earlier
build repaired this case. A repair now sends the checksum that its own copy starts with, and the peer supplies an intact record with that checksum without
verifying the frame. Two disks would have to misdirect the same record to the same offset for that to be wrong. It costs one read of 4 bytes for each such repair.

**Tests.** `DamageSearchTest` counts the reads, and `DiskFetchTest` covers the comparison. The script is `testing/faults/recovery/old_frame_damage.py`, with and without `--all-replicas`.
