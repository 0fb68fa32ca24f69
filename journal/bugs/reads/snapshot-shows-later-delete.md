# A snapshot showed a later delete of an empty stream

An independent tester (a model) found it. Without any fault, 50 of 158 snapshots that lacked a commit showed the delete after that commit.

## Cause

The undo log had no entry for a delete. The leader inferred one from a change of the first offset, which the delete of an empty stream does not make.

## Fix

`StreamHistory` logs deletes, with [the timestamp that trims get](snapshot-shows-later-trim.md).

## Tests

`CausalOrderTest.snapshotLacksTheLaterDeleteOfAnEmptyStream`; `answers/snapshot_shows_later_delete.py`.

## Cost

A delete takes about 160 bytes and its name from the undo budget, for 30 s.
