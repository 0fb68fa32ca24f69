# Cancelling the drains of stopped nodes stopped a healthy cluster

## Finding

The tester of the stop signals (FS3) drained and stopped four of seven nodes, and then cancelled their drains. The three others became a minority, and none of 100 streams accepted writes.

## Cause

`MetadataEditor.updateCountedNodes` counted a node again as soon as it was no longer drained, even if it was down.

## Fix

A node that was taken out of the count stays out until it is up.

## Test

`MemberCountTest.cancelledDrainCountsANodeOnlyOnceItIsUp`. On real processes: `operator/cancelled_drain_stops_cluster.py`.

## Cost

None is known.
