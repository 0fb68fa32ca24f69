# A WebSocket with a backlog had its messages ignored

An independent tester (a model) read records of 1 MB at 1 MB/s over a WebSocket. A new `follow` took effect only after 10 to 19 more records, although 3 were in transit.
With records of 2 KB, an `unfollow` once waited behind 23 MB. Credit and pings take the same path.

## Cause

The node read a WebSocket only while its output had room. With a backlog, the next records filled the output again before the loop polled for input.
[Smaller kernel buffers](slow-reader-times-out.md) exposed this, because each step of progress now frees only about 128 KiB.

## Fix

Reading now stops only when a message arrives while the output is full, and goes on when it has room. So each step of the caller's progress admits at least one read of the socket.
A new follow then waited for at most 3 records. Reading at all times was rejected, because a caller that never reads could queue replies without a limit.
The cost is that such a caller gets replies to one more read of its socket.

## Tests

`MemoryLimitTest.webSocketWithUnsentRecordsStillReadsAMessage` and `testing/faults/edge/websocket_ignores_messages.py`.
