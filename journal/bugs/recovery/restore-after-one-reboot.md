# The documented restore waited for ever if one machine had rebooted

**Found by** an independent tester (a model), who followed the procedure word for word. `status` reported damaged entries, although nothing was damaged.

**Cause.** Two nodes knew from their continuity files that their disks were old, and the rebooted one did not. That is also the state in which two disks have lost
a record that the third never had, so the partitions rightly wait.

**Fix.** The procedure now deletes the continuity files, which is how an operator says that the rollback is deliberate. If that step is omitted, `status` names the older disks
and the command that ends the wait. Electing a leader in this state was rejected, because it would bring back the [vanished tail](vanished-last-entries.md).

**Tests.** `RestoreTest.restoreWithOneRebootNamesTheOlderDisks`, and `testing/faults/operator/restore_after_one_reboot.py`, which follows the new procedure, or omits the step with `--keep-continuity`.
