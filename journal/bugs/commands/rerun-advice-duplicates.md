# The advice after a dropped line stored duplicates

The tester of the clients and connectors (CN7) found it. A user who ran `tandem commit` again from the dropped line, as told, stored 10 of 20 lines twice.

## Cause

The message and the manual assumed one sender, but the other senders go on.

## Fix

Both now say to repeat only the lines with a retryable result.

## Tests

`CommitCommandTest.timedOutLineStopsOnlyItsSender`; `clients/commit_rerun_advice_duplicates.py`.

## Cost

None.
