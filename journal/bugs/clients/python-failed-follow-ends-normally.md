# A failed Python follow ended normally when it was iterated again

An independent tester (a model) found it. Only the first iteration raised `OFFSET_TRIMMED`. Later ones ended as if the stream were
complete.

## Cause

The follow closed itself without keeping the error.

## Fix

It keeps the error, and raises a copy at every later iteration.

## Tests

`test_follows.py` iterates a trimmed follow twice; `clients/python_follow_ends_normally.py`.

## Cost

None.
