# Dead and drained nodes made a healthy cluster stop at one crash

## Finding

The tester of recoveries (RC1) replaced two of three machines by nodes at new addresses. `status` said that no action was needed, and the next crash stopped all writes: "only 2 of 5 members answer".

## Cause

The minority rule and the cluster clock counted every node that had not been removed.

## Fix

The controller marks a drained or long-down node without a placement as uncounted, but only while it reaches half of the counted members. The mark needs format level 2. At any level, `status` is degraded while silent nodes without replicas leave no margin. See [the decision](../../decisions/stop-signals.md#who-counts-as-a-member).

## Test

`MemberCountTest` enumerates all cuts of up to 8 nodes. `StatusAccuracyTest` has the replacements, a minority that holds the controller, and the report at level 1. On real processes: `recovery/healthy_with_dead_members.py`, also with `--drained`.

## Cost

One more field in the metadata. A side with half of the counted members accepts writes, even if drained nodes that still run make the other side larger.
