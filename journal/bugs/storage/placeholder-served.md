# A snapshot's placeholder was sent as a record, and stopped its leader

**Found by** an independent tester (a model). A transaction in doubt was damaged on its holders, and `trust-disk` let a snapshot carry zeros for it. The receiver became the leader,
and exited when the transaction committed and a local follow got those zeros, in 3 of 3 runs. No wrong record reached a client.

**Cause.** Pushes and fetches from the log's memory verify nothing, because those bytes had always come from a verified entry.

**Fix.** Both leave a record whose checksum field is 0 to the read from disk, which verifies it and starts the repair. It costs one comparison per record.

**Tests.** `DiskFetchTest.placeholderOfASnapshotIsNotServedFromMemory` covers the rule, and `testing/faults/recovery/placeholder_served.py` the whole path.
