# The key and retry windows belong to the cluster

## Problem

Each node had its own `key-window` and `retry-window`. A leader with a lower value committed a repeated key again, and a follower with one deleted keys that it needed
after its next election. `testing/faults/edge/short_key_window_duplicates.py` shows it on three nodes.

One stored value is not enough, because it changes. Gateways refuse a transaction object that is older than the window, and replicas forget keys after it.
If a gateway has the longer value while a replica has or had the shorter one, the retry of one object commits twice.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Refuse a peer or a start with another value | A change would stop the whole cluster, and an upgraded cluster with mixed values would not start. |
| Fix the values at `init` | Operators could change them before. |
| Log the windows in each partition | Exact for replicas, but gateways need them too, and a change would need every partition's leader. |
| Store the target, what replicas retain, and what gateways accept | Chosen. |

## Design

A change has three steps, so that `accepted` on any node never exceeds what any replica still has.

1. `retained` becomes the maximum of the old and the new value, and `accepted` the minimum.
2. When every member has stored that, `retained` becomes the target. A node that is cut off keeps ageing its keys, so no member is skipped. The wait is harmless: keys only stay longer.
3. `accepted` grows to a longer target at half the speed of the controller's monotonic clock. The oldest key ages at full speed, and must cover both the key window and the grace period.
   Cluster time would have needed no further versions of the metadata, but it can step forward.

The controller takes steps 2 and 3 by itself, so an interrupted command leaves nothing undone. The retry window alone would need none of this, because its horizon is a replicated row.

**The first values** are the longest of the nodes' settings, since the shortest would break what some node had promised. The first node's values would depend on
the order of the starts. Until all have reported, nothing expires. A node that has been down for the rebuild delay is not awaited, which bounds the growth. A new cluster takes the same path as an upgraded one.

## Limits

- A transaction that a gateway has accepted just before the window is shortened is checked against the shorter window, if it is in flight during the whole change.
- A node cannot tell an explicit default from no setting, so `key-window = 24h` causes no warning in a cluster with another value.
