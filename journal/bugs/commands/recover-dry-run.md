# A dry run of `partition recover` stored an incarnation

An independent tester (a model) sent it to a node that waited at a new address.

**Cause.** The named nodes counted as lost in the search for members, with or without `--accept-data-loss`.

**Fix.** They count only with the flag. A waiting node has opened no replica, so without it the command says that it cannot report.

**Test.** `ClusterCopyTest.dryRunOfARecoveryLeavesACopyWaiting`. The script is `testing/faults/leads/recover_dry_run.py`.
