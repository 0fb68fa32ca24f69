# A slow HTTP caller missed the last line at a stop

An independent tester (a model) found that after SIGTERM, callers at 200 KB/s got neither a read's error line nor a `closed` event.

The line was queued behind about 1 MiB of records, and the server closed all sockets at once. It now waits until the kernel has accepted all output, for up to
half of `stop-timeout`, after the node has handed over its partitions. A WebSocket's 5 s for its close now start when its close frame has left.

`StalledCallerTest.stopWaitsUntilTheErrorsHaveLeft` and `leads/slow_caller_misses_stop.py` show it. The cost is that a caller that never reads delays the exit by 10 s.
