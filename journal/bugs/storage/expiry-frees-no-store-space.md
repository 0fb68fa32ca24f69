# An expiry of metadata could leave the disk full

It was the best lead of the tester of storage: in one run of four, commits got `DISK_FULL` for over 100 s after a rule had been set on disks that metadata had filled.

**Cause, from reading.** An expiry overwrites the streams' values, and RocksDB frees the old ones only in a compaction, which only further writes start.

**Fix.** `StoreCompactor` compacts the store for up to 5% of the time while the disk is inside its reserve. See the [space ledger](../../decisions/space-ledger.md).

**Test.** `storage/expiry_frees_store.py`: the node went from 143 to 16 MiB within 63 s of the rule. The case was not run without the fix.

**Cost.** A node that stays nearly full keeps rewriting its store at that rate.
