# Later backups inherited a damaged object

**Found by** a reviewer, a model, and the tester of outside services, a model (OU2).

**Symptom.** Three backups succeeded, and the third still had the first one's damaged object.

**Cause.** `Inventory` trusted a name and a size.

**Fix.** `verify` marks each damaged object in the target, and `create` reuses no marked one. `create` also reads a random 256 MiB of the reusable objects. [The decision](../../decisions/backup-claims.md) says why it does not read all.

**Tests.** `BackupTargetTest.damagedObjectIsNotReused` and `brokenBackupDisplacesNoIntactOne`.

**Cost.** Each `create` reads up to 256 MiB more. In a larger target, only `verify` finds all damage that has occurred since the upload.
