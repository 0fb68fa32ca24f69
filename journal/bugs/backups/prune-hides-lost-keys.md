# After a prune, `verify` passed a backup without its keys

The tester of the archive's fixes (FA3) found it. After the restore of that backup, 60 of 60 keyed repeats were stored again.

## Cause

`verify` detects the omission by the manifest of an earlier, empty backup, which `prune` deleted.

## Fix

`prune` copies such a manifest to `pruned/`, and keeps it until the oldest kept backup no longer continues it or its keys have expired. A mark that `verify` writes would be missing if the prune came first, or if `verify` may not write.

## Tests

`BackupCommandTest.backupOfRelease030WithoutItsRestoredKeysIsReported` and `outside/prune_hides_lost_keys.py`.

## Cost

A prune reads the manifests that it deletes, if they are within the key window. `restore` does not make this check, and `prune` of release 0.3.0 keeps no copy.
