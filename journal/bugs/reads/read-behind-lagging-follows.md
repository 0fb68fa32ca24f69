# A read of one record waited behind 40,000 lagging follows

An independent tester (a model) found it. `readAll` failed with `TIMEOUT` after 33 s while the same client's handlers worked through a backlog.

## Cause

The read waited in two queues: for a fetch at the gateway, behind every follow of its connection, and for a worker in the Java client.

## Fix

Reads use the urgent lane of their connection's catch-up queue, which gets half of the bytes while others wait. Their fetches are not urgent at the
leader, so a bulk read overtakes no other client. In the Java client reads [count as completions](../clients/java-handlers-block-futures.md). With only that
second change, the read took 12.6 s.

## Tests

`CatchUpTest.readFinishesBeforeTheConnectionsFollowsHaveCaughtUp` and `clients/read_beside_busy_handlers.py`.

## Cost

A wide read halves the catch-up rate of its own client's follows.
