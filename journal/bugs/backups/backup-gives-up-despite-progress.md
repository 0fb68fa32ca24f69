# A backup gave up although it made progress

**Found by** a developer, a model, as a known limit (KN58).

**Symptom.** The command ended after 30 lost pins, which many moves or splits can cause.

**Cause.** It counted every attempt.

**Fix.** An attempt that leaves fewer bytes to store than every earlier one restarts the count.

**Tests.** `BackupCreationTest.backupThatProgressesContinuesAfterAnyNumberOfLostPins`.

**Cost.** None. An interrupted restore still reads the whole backup again, but logs no record twice.
