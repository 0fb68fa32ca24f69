# Volumes that are mounted again leave partitions without a leader (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two of three nodes started without their volumes, a few seconds apart. After both volumes were mounted again, the partitions that had
been rebuilt on the first empty directory had no leader. No record was lost.

**Cause.** Those partitions then consist of one original disk and directories that vanish with the mounts.

**A failed attempt.** We kept a second possible mount point out of any group that already has one. The simulator showed that this is not enough, in 4 of 7 delays.
The second displaced voter is demoted at once, which leaves the first mount point as one of two voters. Keeping that voter does not help either, because its returning
disk has no proof, and a unanimous election needs the vanished one. We removed the change.

**Test.** `testing/faults/operator/remount_two_volumes.py` shows the bug.
