# Each restart pinned more log beside a damaged replica

**Finder.** An independent tester (a model), while staging the [earlier fix](doubly-damaged-replica-pins-log.md) on real processes.

**Symptom.** One partition had lost its tables and an entry, and waited for an operator. After a restart with 94 of 120 MiB in use, the intact partitions
refused commits with `DISK_FULL`, and trims freed none of that space.

**Cause.** The replica pinned the log up to the node's latest start, although only its records from before the loss are in no index.

**Fix.** The loss mark stores where the log ended at the loss, and the pin ends there. That costs 8 bytes.

**Not changed.** Garbage from before the loss stays pinned. A replica that has its tables but lacks entries still pins up to the latest start; that was not staged.

**Tests.** `StoreDamageTest.replicaWithDamagedStoreAndLogFreesTheLaterLogAndCanStillBeRebuilt` now has such a restart. So has `testing/faults/storage/restart_pins_garbage.py`.
