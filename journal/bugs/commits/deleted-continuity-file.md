# `continuity` stayed `ok` after its file was deleted

**Found by** an independent tester (a model). systemd-logind deletes a user's files in `/dev/shm` at logout. The next restart then counted as a reboot, and partitions waited for a node that was down.

**Cause.** The file was checked only at the start.

**Fix.** Each status report checks that it exists, so `status` shows `unusable` and `safe-to-stop` allows for it. Writing a new file was rejected: the loops store proofs
in the mapping without a lock, and a copy could keep a proof that is withdrawn meanwhile. The restart still counts as a reboot.

**Tests.** `ContinuityFileTest.deletionUnderARunningProcessIsReported`, and `testing/faults/reports/continuity_file_deleted.py`.
