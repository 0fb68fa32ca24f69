# Records of a busy stream expired up to 18 s late

**Found by** an independent tester (a model), with `--max-age 60s` and two records a second. The docs promise 2 s or 1%.

**Cause.** Between checkpoints, a pass repeated only after a quarter of the remaining time span, to save trims.

**Fix.** Under an age limit it repeats after at most 1 s or 0.5% of the limit.

That made an older fault frequent, which the fix's tester (a model) found with 48 partitions. After a trim that overlapped a checkpoint, the pass was neither repeated nor replaced until the
next checkpoint, so expiry was 26 s late. The old pass now repeats in that case too. `RetentionTest.expiryContinuesAfterATrimThatOverlapsACheckpoint` shows it.

**Cost.** Under a limit of a minute, a busy stream gets a trim each second instead of about every 15 s. Limits above 100 minutes are unaffected. We did not measure the load.

**Tests.** `RetentionTest.busyStreamExpiresOnTimeBetweenCheckpoints`, and `testing/faults/answers/late_record_expiry.py`.
