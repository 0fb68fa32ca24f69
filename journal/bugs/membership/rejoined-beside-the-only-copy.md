# All members passed `/rejoined` while one had the only copy

## Finding

The tester of the stop signals (FS2) added two nodes to a single node, and to the survivor of a recovery. All three passed the probe at once, and replacing the first node's volume lost 10,000 of 10,000 records.

## Cause

The destination of a move was excused because its source fails instead. These moves had no source or a retired one, and some had not been planned yet.

## Fix

`VoterShortage` counts the voters of each placement that have a member at their address, and compares that with the size that the present members allow. The newest member fails the probe for any shortage. See [the decision](../../decisions/stop-signals.md).

## Test

The two `newestMemberFails` tests of `RejoinedProbeTest`. On real processes: `operator/rejoined_without_source.py`, also with `--recovery`.

## Cost

The newest member stays out of the Service until the groups are complete. It stays out for good if a partition has no surviving replica.
