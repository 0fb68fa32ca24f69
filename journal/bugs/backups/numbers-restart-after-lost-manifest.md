# `verify` kept failing after the documented repair

**Found by** the tester of backups, a model (BK8).

**Symptom.** After the only manifest was deleted, the numbers started again at 1, and `verify` called every next backup incomplete.

**Cause.** The number came from the manifests alone.

**Fix.** A backup's number is above that of every name in the target.

**Tests.** `BackupTargetTest.backupAfterTheLossOfTheManifestHasTheHighestNumber` and `backup/repair_after_damaged_manifest.py`.

**Cost.** None.
