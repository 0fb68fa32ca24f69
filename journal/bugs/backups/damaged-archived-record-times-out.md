# A damaged archived record made backups time out

**Found by** the tester of outside services, a model (OU9).

**Symptom.** `create` retried for 60 s, and failed with `TIMEOUT`.

**Cause.** The export answered as if a repair had started, but an archived record has no other copy.

**Fix.** The export reads the record again, and then fails with `RECORD_DAMAGED` and the remedy. Leaving the record out would have made a backup that succeeds incomplete.

**Tests.** `ArchiveBackupTest.damagedArchivedRecordEndsTheBackupAtOnce`.

**Cost.** None. No backup succeeds until the object is put back or the record is trimmed.
