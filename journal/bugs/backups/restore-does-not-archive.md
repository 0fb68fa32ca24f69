# A restore archived nothing

**Found by** the tester of backups, a model (BK6).

**Symptom.** With `--archive-after 1d`, 400 MB of old records filled a log of 250 MB, and the restore timed out.

**Cause.** The pass ran when the rule was set, and the next was due after 3 hours.

**Fix.** A pass is due after each checkpoint that may have new restored records. The case's restore then finished with 298 MB archived.

**Tests.** `ArchiveBackupTest.restoreArchivesRecordsThatAreOlderThanALongAge` and `backup/restore_does_not_archive.py`.

**Cost.** Each new leader of a restored partition runs two more passes.
