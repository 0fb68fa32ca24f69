# Snapshots of a running cluster served half transactions

An independent tester (a model) took snapshots of five running nodes in turn. The copy was `healthy`, and about 150 of 950 exchanges had only one record.

**Cause.** Each partition elected its own newest copy, and nothing compared the partitions.

**Fix.** Partitions log their dependencies on each other, and compare them at the start of a [timeline](../../decisions/timelines.md). Those in conflict get no route until
`partition recover --accept-data-loss`, which `status` names.

**Tests.** `RestoreTest.disksOfDifferentTimesServeOnlyAfterTheLossIsAccepted` and `snapshotsDuringCommitsServeWholeTransactionsOrRefuse`. The script is
`testing/faults/operator/running_backup.py`.

**Cost.** Up to about 15 bytes per vote, and as many in the log. A replica keeps one entry for each partition with which it has shared a transaction. After a reboot of all machines,
a partition serves two commits and one round of queries later, and waits while another partition has lost its majority. A transaction of over 33 partitions takes one more replication round.
