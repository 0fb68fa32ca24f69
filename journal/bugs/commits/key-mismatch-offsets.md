# KEY_MISMATCH reported other offsets than the original result

An independent tester (a model) found it. The first result had the offsets `[0,1,7]`, and `original` had `[0,7]`.

## Cause

A key stored one offset per stream. Only the client that built the original knew its appends.

## Fix

`COMMIT` carries the order of the appends, and the key stores it after its offsets, unless there is no cursor and exactly one
append per stream.

## Tests

`IdempotencyKeyTest.mismatchReportsOneOffsetPerAppendOfTheOriginal`; `edge/key_mismatch_offsets.py`.

## Cost

Such a key takes nine more bytes, plus one or two per append.

## Limits and wrong guesses

The first version failed 21 of 220 simulator seeds. An original with only cursors now has no offsets, which the coordinator took
for the mark of a recovery with data loss. That mark now applies only to duplicates. Keys from before the upgrade still report one
offset per stream.
