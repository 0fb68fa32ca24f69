# A prune broke an overlapping backup

**Found by** the tester of backups, a model (BK5), and a reviewer, a model, for the unchecked backups.

**Symptom.** Two jobs of `create` and `prune` all exited with 0, and the only backup could not be restored.

**Cause.** Both backups had one number, and `prune` protected only higher ones. It also counted a backup without checking its objects.

**Fix.** A running backup has a [claim](../../decisions/backup-claims.md), and `prune` counts only complete backups.

**Tests.** `BackupTargetTest` and `backup/prune_breaks_overlapping_backup.py`.

**Cost.** Each `create` lists the objects three more times, and writes and deletes one small object. An interrupted backup uses up a number.
