# A read by prefix showed half of a transaction

The testers of consumer groups (GR1) and of histories (HI-1) found it, without any fault. From a cursor, or beside trims, up to 300 of 300 reads had too few records. The audit of promises (D16) found that the manual contradicted itself about this.

## Cause

The client took each end from a listing, and the cursors and first offsets from a later `STAT`. `lag` did the same, and a read that started again kept the old ends.

## Fix

A page of `LIST_STREAMS` now includes the states at its own timestamp, and a read that starts again takes a new listing. See [the decision](../../decisions/exact-prefix-calls.md).

## Tests

`PrefixSnapshotTest.laterPageOfAReadLacksALaterCursorChangeOrTrim`, the simulator's `PrefixReadWorkload`, `groups/read_prefix_mixes_timestamps.py` and `history/prefix_read_mixes_timestamps.py`.

## Cost

A read of several pages can fail where it used to be wrong. After a listing, leaders record replaced cursors for 30 s.
