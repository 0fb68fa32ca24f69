# An interrupted follow or read printed a part of a record

An independent tester (a model) found it. After a signal with a full pipe, the last line had the right stream and offset, and a
prefix of the data.

## Cause

Output left in blocks of 64 KiB, and the process exited in the middle of one.

## Fix

`WholeLineOutput` writes whole lines in blocks of at most 4 KiB, which a pipe takes atomically. A shutdown hook waits for the end
of a longer line. `stat` and `streams` use it too.

## Tests

`WholeLineOutputTest`; `edge/interrupted_follow_truncates_record.py`.

## Cost

These commands make up to 32 times as many write calls.

## Limits and wrong guesses

A line of over 4 KiB can still be cut by SIGKILL, or if the consumer stays blocked for 10 s. The command reports the second case.
