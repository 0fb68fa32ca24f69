# The first commit after a suspend ended as EXPIRED

An independent tester (a model) found it. An idle client was suspended for longer than the retry window, and its next commit ended
at once with an unknown outcome.

## Cause

Its monotonic clock had stopped, so the submit time was stale. The frame went to a dead connection, and `EXPIRED` is final for the
retransmission.

## Fix

A client that has sent no commit for 1 s, by either its monotonic or its wall clock, waits for a `PONG` or `WELCOME` before the
next. That renews the time and tests the connection.

## Tests

`ClientCommitTest.learnsTheClusterTimeBeforeTheFirstCommitAfterASuspend` and its Python twin;
`answers/new_commit_expires_after_suspend.py`.

## Cost

The first commit after an idle second takes one more round trip to the gateway.

## Limits and wrong guesses

Comparing the two clocks is not enough, because a paused virtual machine can stop both. If that happens to a client that committed
in the last second, its next commit can still end as `EXPIRED`, like one that was in flight. That outcome is unknown, and never
wrong.
