# A restore over the existing files was not detected after a reboot

**Found by** the review of the known limits, a model (the rest of KN7, KN8 and KN24).

**Symptom.** A backup was copied over a node's files, and the machine rebooted. Without `disk set-cluster`, revoked tokens worked again, disks from different times served parts of transactions, and a disk from a cluster's time with one node served alone.

**Cause.** The file that contains its own creation time was written once. An overwrite kept that time and wrote the same content.

**Fix.** A node creates the file anew when it starts and when it stops, so a copy has an earlier file's time. [The decision](../../decisions/restore-detection.md) has what remains.

**Tests.** `DataDirectoryTest.fileThatAnEarlierCopyHasOverwrittenIsDetected`, and three cases with `--overwrite`.
The cases had modelled a snapshot of the volume by just such an overwrite, so they would have passed without any gain for real snapshots. `--snapshot` now keeps that file consistent, and still fails.

**After a crash** the same restore was still missed if the copy was from the run that had crashed, as a mounted snapshot of a running node is. `CreationTimeRenewer` now creates the file anew every 5 s, and a node does so before it stores a change of the tokens.
The tests are `DataDirectoryTest.copyFromTheSameRunIsDetectedWithoutAClose` and `restore_revives_token.py --live-copy`.

## Backups of release 0.3.0

Such a backup has no `label.created`, and an overwritten `metadata` keeps its early creation time. So its restore over the existing files was still missed, and no case showed it.

**Fix.** Each start replaces some files of the store, so an overwrite has to create the backup's ones anew. A directory counts as a copy if one of them was created after the node's last run, and over a minute after its own last write. The node looks before it opens the store, and only in data formats up to 8.

| Other evidence | Why it is not used |
|---|---|
| The change time of `metadata` | A recursive `chown` sets it, so the upgrade of a pod would suspend all tokens. |
| Any file that was created after its last write | The old tables of a directory that was moved long ago would raise that alarm at the upgrade. |
| For a copy without its times: a file that is much newer than the last cluster time in the log | Cluster time has no bounded error, and a node without a leader logs none. Not built. |

**What remains.** A copy without its times has the bytes of a stopped node of release 0.3.0, which recorded no file's time in any file. Only a comparison of two clocks can find it, and a false alarm would hit an ordinary upgrade. `restore_revives_token.py --previous-release --drop-times` is expected to fail.

**Tests.** `DataDirectoryTest.copiedStoreFileIsDetectedUnlessTheNodeHasRunSince`, and `restore_revives_token.py --overwrite --previous-release`, which runs that release.

**Cost.** Until `tandem cluster upgrade`, a start reads the times of the store's files. If the machine's clock went back by over a minute during the last run and has not made that up, the directory can falsely count as a copy.
