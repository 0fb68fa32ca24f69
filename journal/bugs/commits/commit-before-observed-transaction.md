# A commit was ordered before a transaction that its caller had seen

An independent tester (a model) found it. After leader changes, commits had timestamps up to 83 ms below that of a transaction which their caller
had seen in a failed condition, a listing or an HTTP response. One HTTP pair on two nodes was inverted by 7 ms without a leader change.

## Cause

Leaders' clocks differ, and only `seen_timestamp` orders commits in different partitions. Only results, records and `STAT` raised it.
A node's HTTP requests used several clients, and a caller could not pass a timestamp.

## Fix

Every response of a partition, every tail message, no vote and abort now carries the partition's clock. A gateway loop keeps the highest, and sends it in
a `TIMESTAMP` frame before a response, an abort, or the start or end of a follow. A new kind of request therefore needs no field of its own.

A node's HTTP clients share one seen timestamp. Responses report it in `Tandem-Timestamp`, and a commit accepts it as `seen_timestamp`.

## Why an HTTP caller that changes nodes must help

Let the first commit go through node A to a partition on A, B and C, and the second through D to a partition on D, E and F. No message needs to pass between the
two sets. The second set cannot tell this run from one in which its request came first, so only clocks or the caller can order the two.

| Option | Verdict |
|---|---|
| Delay each answer until all clocks have passed its timestamp | It needs a bound on the clocks' difference. There is none, and safety must not depend on clocks. |
| A new leader waits out its lead | It adds up to 100 ms to each leader change, and leaves the case of 7 ms. |
| A commit first asks all partitions, or one sequencer | One unavailable group would stop every commit. |
| The caller passes the timestamp (chosen) | It is what the client libraries do. |

The same holds for successive commands, each of which is a new client. Two running `tandem commit` processes inverted 40 of 561 pairs during leader changes
(`answers/commands_commit_out_of_order.py`, expected to fail). A timestamp in a shared file was not built: it would order only the commands of one user on one machine.

## Tests

`CausalOrderTest.commitFollows*`, `SeenTimestampTest` and `test_writes_carry_the_timestamp_that_preceded_an_answer`. In
`answers/commit_before_observed.py`, the case `http-commit` now passes the timestamp. Without it, that case can still be inverted.

## Cost

Those peer messages have 8 more bytes. Earlier clients get no `TIMESTAMP` frame, and keep the defect until they are upgraded.
