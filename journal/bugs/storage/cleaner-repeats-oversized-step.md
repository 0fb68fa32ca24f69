# The cleaner gave up the same step in every run

**Found by** the tester of the disk fixes, a model, from reading (FK3-3). It could not stage the fault on real nodes. The simulator showed it.

**Symptom.** A node had 8,000 empty records in streams with names of about 250 bytes, and 1.5 MiB of free space. Most of its log was garbage, but it refused commits for all of the test's 90 s.

**Cause.** A step is sized by the bytes of its records, but its list of moves has each stream's name. If that list exceeded half of the free space, the run gave up the step. The next run selected the same one. More free space does not help, because a step can grow with it.

**Fix.** After such a run, steps are a quarter of the size. They grow again by that factor after each run whose whole list has fitted. The node above left its reserve after about 6 s, and two abandoned steps.

The first version let such steps take a node with 128 KiB of free space down to 13 KiB, which `DiskLedgerTest.indexOfANewRuleWaitsForSpace` showed. The likely cause is that a step also rewrites index entries with those names. The list of a run with reduced steps now gets a quarter of its usual space. Half passed both tests too. The time above is from the first version.

**Test.** `LogCleanerTest.tinyRecordsOfLongNamesAreMovedInSmallerSteps`.

**Limit.** A step has at least one segment, so the list of that segment must fit.

The same tester saw refusals of 14 to 30 s on a log of 500 MiB with 400,000 streams, under a flood of records that were trimmed at once. Writes always resumed, and earlier builds and short names paused for 10 to 17 s too. Each run that copies scans the whole index, and that machine was overloaded. Whether this fault caused the longest pause is not known.
