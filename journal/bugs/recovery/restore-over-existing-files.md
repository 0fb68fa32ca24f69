# A restore over the existing files was not detected after a reboot

**Found by** the review of the known limits, a model (the rest of KN7, KN8 and KN24).

**Symptom.** A backup was copied over a node's files, and the machine rebooted. Without `disk set-cluster`, revoked tokens worked again, disks from different times served parts of transactions, and a disk from a cluster's time with one node served alone.

**Cause.** The file that contains its own creation time was written once. An overwrite kept that time and wrote the same content.

**Fix.** A node creates the file anew when it starts and when it stops, so a copy has an earlier file's time. [The decision](../../decisions/restore-detection.md) has what remains.

**Tests.** `DataDirectoryTest.fileThatAnEarlierCopyHasOverwrittenIsDetected`, and three cases with `--overwrite`.
The cases had modelled a snapshot of the volume by just such an overwrite, so they would have passed without any gain for real snapshots. `--snapshot` now keeps that file consistent, and still fails.

**After a crash** the same restore was still missed if the copy was from the run that had crashed, as a mounted snapshot of a running node is. `CreationTimeRenewer` now creates the file anew every 5 s, and a node does so before it stores a change of the tokens.
The tests are `DataDirectoryTest.copyFromTheSameRunIsDetectedWithoutAClose` and `restore_revives_token.py --live-copy`.
