# A restart released the entries that rebuild a store

**Found by** an independent tester (a model).

**Symptom.** A one-node cluster without any trim was restarted, and later lost a table of its store. No record was readable, although all return without the restart.

**Cause.** Every start ran the cleaner, in case the process had stopped between a trim and its cleaning. A lightly loaded log is mostly padding, so the cleaner moved the records and released their entries.

**Fix.** A start runs the cleaner only if the log has been released before, or a stored stream has a first offset above 0. A flag in the store would be cheaper to read, but earlier formats lack it. Trimmed index chunks are no
evidence, because the cleaner drops them before it releases anything.

**Cost.** A start reads the table of streams in the background, instead of the whole index. Without a trim, padding and the records of replicas that have moved away keep their space until the disk is nearly full.

**Tests.** `RecordIntegrityTest.restartWithoutATrimKeepsTheEntriesThatRebuildALostStore` fails without the fix, and `restartBetweenAStoredTrimAndItsCleaningFreesTheSpace` keeps the purpose of the run.
The script is `testing/faults/recovery/restart_releases_history.py`.
