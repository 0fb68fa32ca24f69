# The record rate counted a catch-up as traffic

**Found by** an independent tester (a model). After a restart with no writes, a node's `partition_records_total` rose by all that it had missed.

**Cause.** Every replica counted what it applied, and the documented query took the highest rate.

**Fix.** Only the leader counts, so the query is a plain sum. The old query still works, but undercounts for one window after a change of leader.

**Tests.** `RecordCountTest`, and `testing/faults/earlier/record_rate_counts_catch_up.py`. That script passed if the docs merely lacked the old query, and now requires the new one.
