# A cursor overtook the removal that made room for it

The tester of the core (CO1) found it. On a stream with 1,024 cursors, a sender pipelined a large transaction with a removal, and then a new cursor. The second got a final `LIMIT_EXCEEDED`.

## Cause

Only the sender's partition sees its order, and a large part takes the bulk lane. The clients held back conditions on other streams, but neither operation counted as one.

## Fix

A removal counts as a check in all three clients, so the sender's later changes of that stream wait for it. Holding back every cursor's change instead would have ended the pipelining of ordinary replies.

## Tests

`ClientCommitTest.holdsACursorBehindARemovalOnAnotherStream`, `test_commits.py` and `gateway.test.ts`; `commit/cursor_removal_overtaken.py`.

## Cost

A removal on another stream than the sender's takes a round trip of its own.
