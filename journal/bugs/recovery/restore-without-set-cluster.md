# A restore without `disk set-cluster` revived tokens, and served parts of transactions

**Found by** the review of the known limits (KN7, KN8 and KN24).

**How it showed.** Data directories were restored in place, and the operator left the command out. A revoked token worked again. Copies from different times served parts of transactions
until all nodes were up. A copy from when the cluster had one node served alone, if its join list was restored too.

**Cause.** Only the command set the marks that make a node check its tokens and timelines. A node did not set them even after it had logged that its disk had gone back.

**Fix.** `RestoreDetection` sets them if the continuity file shows a later position, or if [the files are copies](../../decisions/restore-detection.md). An unconfirmed copy of an only member exits, unless its join list names another address.

**Tests.** `TokenSuspensionTest.restoreWithoutSetClusterSuspendsTokens`, `RestoreTest.disksRestoredWithoutSetClusterWaitForAllPartitions`, `OnlyVoterRollbackTest.fileCopyWithItsOldJoinListDoesNotStart`
and `DataDirectoryTest.fileCopyIsDetectedUntilItIsAccepted`. The cases are `restore_revives_token.py --unconfirmed`, `unchecked_backup.py partial --in-place` and `old_disk_of_first_node.py --reboot --old-join-list`.

**Cost.** Copying the directories of most nodes to new volumes at once now suspends the tokens, although nothing was lost. A copied cluster of one node needs the command.

**Not fixed.** A snapshot of the volume followed by a reboot, and a backup that was made before the node's first start with release 0.3.1 followed by a reboot.
