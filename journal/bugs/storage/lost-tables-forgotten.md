# A node forgot that it had lost its tables

## How it showed

The simulator found it in seeds 952248 and 965071, and an independent tester (a model) staged it. After two restarts a partition had no leader, and
`trust-disk` found nothing to do.

## Cause

The retention index wrote rows for the empty replica. The next start deleted them as stale, together with the loss mark in the same key range.

## Fix

Deleting a group's tables spares the mark. Only `LostReplicas` removes it.

The mark also pins the log, and it ended at once for a replica that counted as removed because its checkpoint was lost too. It now stays until
the group has a leader.

## Tests

`StoreDamageTest.lostTablesAreRememberedAcrossRestartsWithARetentionRule` and `lastCopiesStayInTheLogIfTheCheckpointIsLostToo` fail without the fix.
The script is `testing/faults/seeds/lost_tables_forgotten.py`.

## Cost and limits

A node that has lost a group's checkpoint frees no log space while that group has no leader, even if it had no replica of it.
