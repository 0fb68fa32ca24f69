# `safe-to-stop` counted a replica on a stalled disk

## Finding

An independent tester (a model) found it. The syncs of node 3 hung under light load, and `safe-to-stop` approved node 2.
After that stop no partition had a leader.

## Cause

The check took each follower's own word that it was caught up. That flag allows 256 entries of lag, and knows nothing of the disk.

## Fix

`StopCheck` counts a follower only if its leader also counts it, by the rule that Raft uses for promotions and handovers. Leaders
report that as `laggingIds`. No replica counts on a node whose disk is stalled, or that is starting, stopping or cut off. A node with an
unusable disk asks the same question before it quarantines its data, and so gets the same protection.

## Test

`StatusAccuracyTest.replicaOnAStalledDiskDoesNotCount` fails without the fix.
On real processes: `testing/faults/operator/safe_to_stop_stalled_disk.py`.

## Cost

One byte per replica in a status report. The command also refuses while a follower lags for a moment.

## Options that were rejected

Checking only the disk's state would have missed a follower that hears its leader but stores nothing, such as one on a full disk.
