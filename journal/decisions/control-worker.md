# Planning and status on a worker

## Problem

The controller planned, and `status` was evaluated and rendered, in single tasks of the loop that also answers heartbeats.
A review measured up to 486 ms for one plan at 1,000 nodes. A peer times out after 550 to 850 ms.

## Decision

Both run in `NodeLoop.runComputation`, over immutable metadata and copies of the loop's state. Time slices on the loop were
rejected without a trial: they would turn the planner and every command into a state machine, and still take the loop's time.
The two threads are not disk workers, because `status` must answer while the disk hangs.

- A plan is dropped if the leadership or the metadata has changed. Dropping it for a change of health too would let unstable
  nodes delay joins and token revocations without limit. So the worker also encodes the requests without the moves, and the
  loop logs that delta instead. Moves wait for one plan's duration of stable health.
- A command returns its effects as an action for the loop. `recover` checks the metadata version again there.
- One status round runs at a time, and at most 256 callers wait for the next. Callers of `status` share one rendered document.

## Measurements

Thread CPU time at 1,000 nodes and 4,000 partitions, from one run on a busy machine. The highest figures include cold code.

| Loop task | Before | After |
|---|---|---|
| The five longest during five calls of `status` with counters, in a simulated cluster | 72 to 208 ms | 4.2 to 6.9 ms |
| A plan with all nodes up, called directly six times | 20 to 92 ms | 0.8 to 3.4 ms |
| A plan with one of three zones lost, called directly six times | 64 to 438 ms | 1.5 to 2.7 ms |

For plans, "before" is `Plan.computePlan`, which is the code that left the loop, and "after" is the copy of the health.
The simulated loss of a zone gave no figure for plans: the controller's leadership left the measured node.

Some loop tasks are still linear in the cluster's size: that copy, applying a delta (0.8 to 9.7 ms), sending a message to every
node, and copying the 1 MB document into a client's connection, which was not measured.
