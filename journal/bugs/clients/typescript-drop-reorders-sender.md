# A quota's drop reordered a TypeScript sender

The tester of the clients (CL1) found it. One new transaction was stored before 6,362 dropped ones, although the program obeyed the guide.

## Cause

The drop freed the buffer, which woke `waitWritable` before the rejections reached the program. The guide's rule, to commit the dropped ones first, could not be obeyed.

## Fix

The sender stops after a drop, as in Java and Python, until the dropped objects are committed again in order or `discardFailed` gives them up. Reordering the wake-ups would not help a program that awaits its promises later. A disconnect also clears the chain's last error, so that an outage's timeout is not taken for a quota's.

## Tests

`gateway.test.ts` has both drops; `clients/typescript_quota_drop_reorders_sender.py`. The first test used to assert that the next transaction commits at once, which was the bug.

## Cost

A program that gives up dropped transactions must now call `discardFailed`.
