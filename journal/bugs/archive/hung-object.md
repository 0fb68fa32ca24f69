# One object that hung stopped the reads of others

The tester of outside services (OU8) found it. Reads of 6 of 30 intact streams failed for 60 s, and `status` was silent.

## Cause

One flag for the whole loop refused every fetch while a late request was running.

## Fix

The state belongs to the object. See [the decision](../../decisions/archive-fetches.md). A failed read stays in `status` for a minute.

## Tests

`ArchiveReadTest.stalledObjectDelaysNoOtherAndShowsInTheStatus` and `outside/hung_object_blocks_other_reads.py`.

## Cost

The first fetch after a failure of its object is refused, and its repeat gets the records.
