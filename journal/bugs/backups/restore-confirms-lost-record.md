# A restored key had the offset of a lost record

**Found by** the tester of recoveries, a model (RC6).

**Symptom.** After a recovery, a backup and a restore, a repeated key was confirmed with the offset of an unrelated record.

**Cause.** The export stored offsets without the peers and recovery numbers from which the source derives `HISTORY_CHANGED`.

**Fix.** `PeerRecoveries` applies that check at the export, and such a key has no offsets. Objects of keys from before the recovery would still have them, so a backup stores all keys anew while one may be affected.

**Tests.** `BackupRecoveryTest` and `recovery/restore_confirms_lost_record.py`.

**Cost.** A key does not show whether it is from before a split. So in a restored cluster, every key from before the recovery of a partition with a common ancestor gets `HISTORY_CHANGED`. `verify` cannot detect such keys in a backup of release 0.3.0.
