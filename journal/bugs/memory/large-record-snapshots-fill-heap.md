# Snapshots of large records stopped the leaders

**Found by** an independent tester (a model).

**Symptom.** A node needed snapshots of partitions with records of 4 MiB. Both leaders, of 400 MB, ran out of heap before one was installed.

**Cause.** An export held 16 parts of any size, and a buffer for a little over 4 MiB grew to 8 MiB. A receiver had no limit across its transfers.

**Fix.** Exports and imports have [budgets in bytes](../../decisions/transfer-memory.md), and a large record's buffer has the record's size.

**Tests.** `TransferMemoryTest.snapshotsWithOversizedPartsAreExportedAndImportedOnePartAtATime` fails without the fix. `testing/faults/storage/snapshot_large_records.py` passes.

**Cost.** A small node sends and imports fewer large parts at once. One message between nodes has another field.
