# Volumes that are mounted again leave partitions without a leader

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two of three nodes started without their volumes, a few seconds apart. After both volumes were mounted again, the partitions that had
been rebuilt on the first empty directory had no leader. No record was lost.

**Cause.** Those partitions then consist of one original disk and directories that vanish with the mounts.

**A failed attempt.** We kept a second possible mount point out of any group that already has one. The simulator showed that this is not enough, in 4 of 7 delays.
The second displaced voter is demoted at once, which leaves the first mount point as one of two voters. Keeping that voter does not help either, because its returning
disk has no proof, and a unanimous election needs the vanished one. We removed the change.

**Fix.** The wait is right, because two disks of three are gone. The fault was that `status` and the manual told the operator to cause it, and `status` then said to start two nodes
whose addresses were in use. It now names only voters of groups without a leader, and only as many as can be mounted without stopping another group. A member at whose address
another member answers counts as hidden, not as down. A first version used the rules of `safe-to-stop`, and advised waiting for ever, because no node of a minority counts there. The fix has no cost.

**With reboots.** The fix's tester (a model) made each restart a reboot. A group then waits for a voter because the others lack proof, and that advice still said to start a node
whose address was in use, or else to use `trust-disk`. Both kinds of wait now get the same step. The unit test rejects the old advice, and the script has `--reboot`.

**Tests.** `UnmountedVolumeTest.adviceEndsTheWaitAfterSuccessiveUnmountedStarts`. `testing/faults/operator/remount_two_volumes.py` followed the old manual, and now follows `status`. Its mode `--both` keeps the old steps before that.
