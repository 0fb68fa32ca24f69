# `tandem commit --fail-fast` stopped senders for good

The tester of the clients (CL6) found it. After a quota was removed, 17 to 20 of 20 senders got `ABORTED` for their next line.

## Cause

The command took a future that had already failed for a refusal at the call, and remembered its sender for ever. Every fast failure also shortened the next timeouts to 50 ms during a reconnect, and the client stops a sender whose transaction it drops at a timeout.

## Fix

With `--fail-fast`, the command remembers no sender, and discards a sender's dropped lines before it submits the next. A failure shortens the timeouts only if the client had no connection then.

## Tests

`CommitCommandTest.timedOutLineStopsNoSenderWithFailFast`; `clients/fail_fast_commit_stops_sender.py`.

## Cost

None.
