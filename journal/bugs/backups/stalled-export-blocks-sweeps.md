# A stalled export stopped the sweeps

**Found by** the tester of backups, a model (BK7).

**Symptom.** A deleted stream was still in the archive 210 s after a backup whose upload the store never read.

**Cause.** The export kept its pin during the upload, and a pin stops the sweeps.

**Fix.** An export releases the pin once it has read its records, and a closed pin keeps no archived object.

**Tests.** `ArchiveBackupTest.stalledExportOfAnEndedBackupDelaysNoSweep` and `backup/stalled_backup_blocks_erasure.py`.

**Cost.** None.
