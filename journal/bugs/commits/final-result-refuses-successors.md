# Duplicates and final failures slowed their sender tenfold

The tester of the core (CO2) found it on four nodes. 4,000 pipelined repeats of committed keys took 7 to 12 s instead of 0.6 s.

## Cause

A gateway holds a successor for a busy inbox until its predecessor's result. It refused all held successors at any result but `COMMITTED`, and the client then started again with a window of one.

## Fix

It sends them after every final result, as the coordinator admits them. The coordinator still decides, so the order cannot suffer.

## Tests

`BusyInboxTest.duplicatesAndFinalFailuresRefuseNoHeldSuccessor`; `commit/final_failure_delays_successors.py`.

## Cost

None.
