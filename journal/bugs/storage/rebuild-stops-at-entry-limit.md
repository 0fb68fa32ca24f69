# A rebuild from an intact log stopped at a limit of entries

## How it showed

An independent tester (a model) removed a table from a one-node cluster of 200 MB with 250,000 records. Its partitions waited for damaged
entries, and the advised `trust-disk` dropped a quarter of the records.

## Cause

The start kept the location of every replayed entry in the heap, stopped at an eighth of the heap, and stored that result as final.

## Fix

`BackgroundReplay` continues after the start. It adds as many entries as fit, waits until they are applied and checkpointed, and reads on. A first
scan finds the resets and history epochs that have replaced committed entries, because an applied entry cannot be taken back. The vote floor keeps
the replica from winning an election meanwhile, and `trust-disk` and `partition recover` wait. A restart resumes at the last checkpointed entry.
The same search returns entries that an earlier start could not read.

| Option | Verdict |
|---|---|
| Raise the limit | It only moves the loss to a longer history. |
| Page unapplied locations through the store | Checkpoints, repairs and backlog limits all assume that they are in memory. |
| Restart the node after each part | Its intact replicas would be interrupted dozens of times. |
| Continue in the background | Chosen. It needs no new stored state. |

## Tests

`StoreDamageTest.historyThatExceedsTheHeapIsRebuiltInParts` and `ReplayDamageTest.entryThatAnEarlierStartCouldNotReadReturnsAfterARestart` fail
without the fix. The script is `testing/faults/recovery/rebuild_stops_at_entry_limit.py`. A variant with 600,000 records and only 200 MB lost none (1 run).

## Cost and limits

Each loop with such a replica reads the rest of the log twice, but only while the replica has no leader.
