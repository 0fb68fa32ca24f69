# A backup that started with a restore had transactions in part

**Found by** the tester of outside services, a model (OU6).

**Symptom.** The backup passed `verify` with 190 of 200 exchanges, 80 of them in part.

**Cause.** A pin from before the restore survived it, and its `ChangeLog` has no restored rows.

**Fix.** A pin is lost if its partition starts a restore before the seal. A sealed pin can stay, because no partition imports anything until all have started. `create` also starts a new chain if the old one has fewer bytes than it should cover.

**Tests.** `BackupRestoreTest.backupThatHasPinnedAPartitionBeforeARestoreStartsAgain` and `outside/backup_races_restore.py`.

**Cost.** None. `verify` cannot detect such a backup of release 0.3.0, because a record does not name its transaction's other streams. The next `create` reuses none of it.
