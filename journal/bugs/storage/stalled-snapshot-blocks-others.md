# A full node blocked the snapshots of all other nodes

## Finding

An independent tester (a model) returned a node with a full disk, and then a healthy one. The healthy node got 0 of 20 snapshots.

## Cause

A loop has two export slots. A receiver that waits for space still replies, and each reply reset the sender's timeout.

## Fix

`ExportSlots` gives a free slot to the node that has the fewest. A transfer with no acknowledged chunk for 10 s ends if a node with fewer
slots waits. A plain timeout was rejected: the full node's other groups would take the slots in turn, for 10 s each.

## Test

`SnapshotReplacementTest.receiverWithoutProgressDoesNotBlockTheSnapshotsOfAnotherNode`. On real processes:
`testing/faults/storage/stalled_snapshot_blocks_others.py`.

## Cost

A transfer that stalls for 10 s while another node waits starts again from its first chunk.
