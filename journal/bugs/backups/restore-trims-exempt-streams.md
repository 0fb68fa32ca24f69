# Retention trimmed streams during a restore

**Found by** the tester of backups, a model (BK3).

**Symptom.** A restore succeeded with 18 of 200 records of a stream that the backup keeps for ever. The new cluster already had the shorter prefix's rule.

**Cause.** Retention ran in a restoring partition, and the exemption is set only after the import.

**Fix.** `RetentionEnforcer` starts no pass and logs no page while its partition is restoring.

**Tests.** `BackupRestoreTest.ruleOfTheNewClusterTrimsNothingBeforeItsExemptionIsRestored` and `backup/restore_trims_exempt_streams.py`.

**Cost.** None.
