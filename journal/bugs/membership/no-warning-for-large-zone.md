# No warning named a zone whose loss stops all writes

## Finding

An independent tester (a model) found it. Five nodes were in the zones a, a, a, b and c. There was no warning, and the loss of zone a
stopped all commits.

## Cause

`ZoneWarnings` checked each partition's majority, but not the minority rule, which counts nodes.

## Fix

It applies [`MemberCount`](../commands/status-degraded-in-minority.md) to the nodes outside each zone.

## Test

`StatusAccuracyTest.zoneWithMostNodesGetsAWarning` fails without the fix.
On real processes: `testing/faults/operator/zone_warning.py`.

## Cost

None.
