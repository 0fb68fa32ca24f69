# A snapshot showed a trim without the commit before it

An independent tester (a model) found it. A client moved a record between two streams by a commit and then a trim. During leader changes,
11 of 2,501 reads of both streams returned no record.

## Cause

A trim got its own partition's clock, which could be below the timestamp of the preceding commit. It did not advance that clock either, so a trim after a snapshot's
second phase had the snapshot's own timestamp, and a slower partition could include its successor.

## Fix

`TRIM` and `DELETE` carry `seen_timestamp`. For earlier clients the gateway uses the highest timestamp of the results that it has relayed. The row advances the clock like a
proposal, also for retention, and its timestamp is the clock in its entry. The second phase waits for such rows that are not applied yet.

## Tests

`CausalOrderTest.snapshotWithoutACommitLacksTheRemovalAfterIt` and `snapshotWithoutATrimLacksTheTrimAfterIt`; `commit/snapshot_trim_order.py`.

## Cost

A snapshot that meets a trim waits for that entry's replication. No stored format changes.

## Wrong guesses

The first design took the timestamp when the leader applied the row. A follower, which can report `OFFSET_TRIMMED` to a follow, would not have known it.
