# A backup of a long archive timed out

**Found by** the tester of reports, a model (RP3).

**Symptom.** With 31 objects, 250 ms for each read and `--timeout 5s`, a backup and its repeat failed.

**Cause.** One export made all its reads of the archive in sequence, without a bound.

**Fix.** An export makes 32 reads at once, and ends its object after 2,048. We first planned a bound of 128. An object would then end inside each stream that spans more archived objects, and every such stream would read them all again.

**Tests.** `reports/archive_backup_times_out.py`. The simulator gives a single read no duration, so `ArchiveBackupTest.streamsInMoreObjectsThanParallelReadsAreRestored` checks only the result.

**Cost.** Each export can use 32 threads.
