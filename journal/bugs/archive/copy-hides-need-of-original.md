# A copy reported no need of its original while its uploads still referred to it

**Found by** the tester of the operator's tools, a model (OT4-2).

**Symptom.** A cluster was copied while a partition had logged several uploads and indexed none, and the original then deleted the first object. The copy became healthy without a warning. The operator deleted the original's subdirectory, as the manual allows, and a stream returned 0 of 100 records.

**Cause.** While the leader waited at the first upload, its search found no object of the original in the index, and ended the warning. The replicas then gave up their records for the later uploads, which were the original's.

**Fix.** `ObjectInventory` first scans the table of uploads, and the warning stays while that has one of the original. The check of a leader without `archive-url` uses the same scan.

**Tests.** `ArchiveHistoryTest.copyWarnsOfTheOriginalsUploadsBehindAMissingOne` and `outside/copy_hides_need_of_original.py`. The first version of that test passed without the fix, because `status` shows only three warnings about partitions, and others had displaced this one.
