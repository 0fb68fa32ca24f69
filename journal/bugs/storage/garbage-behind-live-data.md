# Disks filled, and their garbage was not freed

Independent testers (models) found four ways to stop all writes for good:

| Trigger | Cause |
|---|---|
| 60% of the quota is permanent, and other records expire | The cleaner freed only a prefix that was half garbage. |
| A node returns at 75% and needs snapshots | The replaced replicas were garbage spread over the whole log. |
| A node joins a full cluster, or a drain is cancelled | The same for removed replicas. |
| A node loses store tables at 60% | The rebuild pinned the whole log, and its snapshots waited for the space behind that pin. |

A transaction in doubt, and the unapplied entries of a partition without a leader, also pinned all later segments.

## Fix

The cleaner [frees any segment](../../decisions/cleaner-segments.md), and starts before the reserve is reached. Payloads, unapplied entries and damaged records keep only their own segments.
A replica that has lost its tables gives up its pin while space is short and another node leads its partition. That leader has every committed entry. Without a leader the pin stays.

A replica that waits for damaged entries, or has lost its tables and has nothing more to replay, keeps only the log up to the node's start. The search for missing entries
begins in the range that has the replica's unapplied entries, because an earlier gap could hide a record that has replaced an entry. It pins the older log until the entries that it has found are checkpointed.

A replica with both kinds of damage was [fixed later](doubly-damaged-replica-pins-log.md).

## Tests

`LogCleanerTest` and `LogGapTest`; `earlier/mixed_retention.py`, `storage/snapshot_fills_disk.py`, `storage/store_damage_fills_disk.py`,
`operator/grow_full_cluster.py` and `operator/cancel_drain_full.py`. `LogUsageTest` tested the choice of a prefix, and was rewritten for segments. Two tests of `StoreDamageTest` required the log to have no gap after the last copies. They now require every byte of those copies to be stored.
