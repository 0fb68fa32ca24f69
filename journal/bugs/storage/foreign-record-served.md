# A node served another stream's record

**Found by** an independent tester (a model).

**Symptom.** After one block of a log was overwritten by another, or after a start on a file-by-file copy, a node served records of other streams, deleted ones too. Its
scrub reported `verified`, and its snapshots passed the wrong records on.

**Cause.** A record's checksum covered neither its position nor its stream. The log's frame checksum covers the position, but reads skipped it, and the search for damaged records
overruled it.

**Fix.** The index stores each record's checksum, and entries of earlier formats are verified by their frame: see [record-identity.md](../../decisions/record-identity.md), also for the cost. Reads, exports,
the cleaner, the search and the repair all use `RecordLocation`. The payloads of unpublished transactions are verified by their frame.

**Tests.** Four tests in `RecordIntegrityTest` misdirect a write before a read, a scrub, a snapshot and a cleaning, and all fail without the fix. `ChunkReaderTest` and `RangeVerifierTest` cover entries
without a checksum. The simulator had missed the bug because it only flipped bits. With `MISDIRECTED_WRITES`, `LOST_WRITES` and `EQUAL_LENGTHS`, 13 of seeds 1 to 1,000 failed without the fix, and none of 1 to 6,000 with it.
The scripts are `recovery/misdirected_write.py` and `recovery/running_copy_serves_deleted_records.py` in `testing/faults`.
