# `status` said that writes go on while a minority refused them

## Finding

An independent tester (a model) found it. Four of seven nodes were drained and stopped, but not removed. Every partition had its
replicas, nothing committed, and the state was `degraded`.

## Cause

The minority rule existed twice, in the failure detector and in `safe-to-stop`, and not at all in `status`. The second copy also counted joining nodes.

## Fix

`MemberCount` holds the rule once, for the detector, `status`, `safe-to-stop` and the zone warnings. A node that refuses writes while it
leads a partition also makes the cluster `unavailable`.

## Test

`StatusAccuracyTest.minorityWithAllReplicasIsUnavailable` fails without the fix.
On real processes: `testing/faults/operator/status_minority.py`.

## Cost

The state is `unavailable` for the moment in which a stopping node still leads.
