# `status` said to wait for an election that could not happen

## Finding

An independent tester (a model) found it. A node had lost its votes after the rebuild delay, and returned after one of the two
remaining voters had failed. The advice was "wait for the election".

## Cause

The advice counted the answering nodes of the intended placement, and not the voters.

## Fix

It asks `Electability`, which applies Raft's own rule to the reported logs, without the replicas on stalled disks. It advises waiting only
if one of them can win, or a node is still opening its replicas. Otherwise it names the missing nodes and `partition recover`.

## Test

`StatusAccuracyTest.lossOfOneOfTwoVotersNamesThatVoter` fails without the fix.
On real processes: `testing/faults/seeds/two_voters.py`. That script shows the wait itself, which is a chosen limit.

## Cost

None.
