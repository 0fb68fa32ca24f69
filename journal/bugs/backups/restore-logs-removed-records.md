# A restore wrote removed records to the new disks

**Found by** the tester of the operator's tools, a model (OT2).

**Symptom.** Five trimmed records were in the log of every new node after three erase deadlines.

**Cause.** A reused object has records that were removed later. The leader logged a whole run, and nothing started an erasure.

**Fix.** `RunImport` loads each run's stream, and logs only the records from its next offset on. It also reserves the stream's state, which the import had omitted.

**Tests.** `BackupRestoreTest.recordsThatWereRemovedAfterAnEarlierBackupReachNoLog` and `operator/restore_keeps_deleted_bytes.py`.

**Cost.** The leader loads a cold stream before it logs the row, instead of before it applies it. We did not measure the rate.
