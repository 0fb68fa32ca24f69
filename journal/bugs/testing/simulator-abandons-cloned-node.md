# The simulator stopped a member for good, and expected a healthy status

The simulator's seeds 6028544, 6055262 and 6090130 of commit 8d72f59b timed out with a member that never returned. The first guess was that
a node refused a cloned disk. No node was refused: the error was in the simulator.

## Cause

The fault `CLONE` runs a copy of a node's disk on another host, and then ends the copy. Here it chose a node that had just been added and had no node id yet.
Such a copy takes a new disk id and [is a different node](../../../docs/internals/cluster.md#identity). It joined and received replicas, and the fault then stopped it without
`node remove`. The cluster rightly reported it as down, and its rebuild delay was longer than the simulator's timeout.

## Fix

Such a copy keeps running, and every check applies to it as to any added node. No check has changed, and the product has not.
Skipping nodes without an id was rejected, because no seed would then clone a template.

## Test

`OldDiskFaultsTest.cloneOfNodeWithoutIdRemainsAsAnotherMember`.
