# The controller moved replicas to a node whose disk hung

## Finding

An independent tester (a model) removed a node beside one whose syncs hung. The hung node was assigned 8 more replicas, and the removal never finished.

## Cause

The controller took every node that answered probes for usable. Only heartbeats carried a node's condition.

## Fix

Two flags in each probe say that its sender is unhealthy (not serving, or stalled) or nearly full. A node probes the controller's members when they change.
The controller treats an unhealthy node as down, so it also rebuilds that node's replicas after `rebuild-delay`. A nearly full node
receives nothing, and a replica that is on its way there gets another destination if the zones allow one.

## Tests

`StalledNodeTest.replicasDoNotMoveToAFaultyDisk` and `replicasOfAHungDiskAreRebuiltAfterTheDelay`. On real processes:
`testing/faults/fleet/moves_go_to_hung_disk.py`.

## Cost

A move that fills its destination is started again elsewhere.
