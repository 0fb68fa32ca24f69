# A failed TypeScript follow ended normally in a later loop

The tester of the clients (CL9) found it. A second loop ended after 1,024 of 3,000 records, as for a closed stream. Python had the [same bug](python-failed-follow-ends-normally.md).

## Cause

The follow closed itself without keeping the error.

## Fix

It keeps the error. `client.close()` still ends a loop normally, because the guide says so, and programs would otherwise get an unhandled rejection at each shutdown.

## Tests

`cluster.test.ts`; `clients/typescript_failed_follow_ends_normally.py`.

## Cost

None.
