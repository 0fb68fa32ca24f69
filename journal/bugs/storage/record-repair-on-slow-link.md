# A large record was never repaired over a slow link

**Found by** an independent tester (a model).

**Symptom.** A damaged record of 4 MiB stayed unreadable on a link of 40 Mbit/s, through about 40 attempts.

**Cause.** One timeout of 500 ms both paced the attempts and stood for every kind of failure, so it cancelled transfers that were succeeding.

**Fix.** An attempt ends when the peer refuses, its session is reset, or it is no longer alive. A node without the replica now refuses the fetch, where it used to send nothing. The 500 ms only pace the attempts.
For a peer that is alive and silent there is a timeout of 10 s plus the record's transfer time at 0.5 Mbit/s. Scaling the old timeout alone would have made each dead peer cost that long.

**Cost.** A peer with a hung read delays a repair by 10 s or more, instead of 500 ms.

**Tests.** `RecordIntegrityTest.repairWaitsForARecordThatTakesSecondsToArrive`, which fails without the fix, and `testing/faults/recovery/record_repair_slow_link.py`.
