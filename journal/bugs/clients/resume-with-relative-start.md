# A resumed prefix follow with a relative start skipped records

The tester of clients (CN6) found it. The same export command ran twice with `--from time:-5s`, or with `--from tail` and an empty file, and skipped the records between the runs.

## Cause

The check covered only `tail` and `last`, and only if there was a position.

## Fix

A position remembers that its time was relative. Every call that passes positions refuses such a start, even an empty map, so the mistake shows in the first run.

## Tests

`PrefixFollowTest.refusesToResumeFromARelativeStartWithoutAnyPosition`, Python's `test_refuses_invalid_arguments` and `clients/resume_with_relative_start_skips.py`.

## Cost

A program that passes empty positions with `tail` must leave them out.
