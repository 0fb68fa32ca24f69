# `/rejoined` approved steps that lost records or stopped the cluster

## Finding

The tester of the operator's tools (OP1) replaced three volumes, each after the probe had passed, and lost 470 to 733 of 4,000 acknowledged records. The tester of recoveries found that the probe also passed beside a stalled disk (RC2), and while a leaving voter had no proof (RC3).

## Cause

The probe was a flag that the first summary without a missing voter set for good. The summary looked only at existing replicas of the target, and a node that has just been admitted has none.

## Fix

`VoterTracker` starts from the placements at every tick, and includes those that name an earlier disk at the node's address. `NodeExclusion` gives the probe and `safe-to-stop` the same conditions for a whole node. See [the decision](../../decisions/stop-signals.md).

## Test

`RejoinedProbeTest` and `RolloutRunTest`. On real processes: `operator/rejoined_before_rebuild.py`, also with `--slow`, `recovery/rejoined_with_stalled_disk.py` and `recovery/rejoined_ignores_leaving_replicas.py`.

## Cost

A pod with a new volume stays out of the Service until its rebuild has finished, and so does a pod whose replica lags. Each loop scans the placements five times a second.
