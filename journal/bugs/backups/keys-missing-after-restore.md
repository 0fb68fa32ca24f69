# Backups of a restored cluster lacked the restored keys

**Found by** the tester of backups, a model (BK4).

**Symptom.** After one backup of the empty cluster and a restore, 50 of 50 keyed repeats were stored again in a restore of any later backup.

**Cause.** A backup took the previous one to have all keys up to its timestamp, but a restore adds keys with earlier timestamps.

**Fix.** A history mark combines the timeline's id with the restored backup's id, so nothing from before a restore is reused. The review proposed to take the coverage from the newest object of keys. That would have kept building on the wrong objects of release 0.3.0, and a new field would have made the backup unreadable for its nodes.

**Backups of release 0.3.0.** `verify` reports one that continues the timeline of an empty backup, and has records but no key from before that. It cannot tell once the empty backup is pruned or the cluster has rebooted, and it also reports a cluster that had no keys.

**Tests.** `BackupRestoreTest.backupFromBeforeARestoreHidesNoRestoredKey`, `BackupCommandTest` with two targets that release 0.3.0 wrote, and `backup/keys_missing_after_restore.py`.

**Cost.** The first backup of a restored cluster after the upgrade is a full one.
