# Duplicates and final failures slowed their sender tenfold

The tester of the core (CO2) found it on four nodes. 4,000 pipelined repeats of committed keys took 7 to 12 s instead of 0.6 s.

## Cause

A gateway holds a successor for a busy inbox until its predecessor's result. It refused all held successors at any result but `COMMITTED`, and the client then started again with a window of one.

## Fix

It sends them after every final result, as the coordinator admits them. The coordinator still decides, so the order cannot suffer.

That alone removed the refusals, but the case still failed, with 27 s for the repeats against 7 s. Only a commit kept a partition from counting as overdue, so a stream of duplicates or final failures made every successor wait for its predecessor. Every final result now counts for that, and only commits still give samples of latency.

## Tests

`BusyInboxTest.duplicatesAndFinalFailuresRefuseNoHeldSuccessor`; `commit/final_failure_delays_successors.py`.

## Cost

A duplicate needs only its coordinator, so one that names a silent partition makes it look responsive until the next transaction is overdue. In the passing run on a busy machine, five of six batches took 0.4 to 1.8 s, against 0.7 to 0.8 s for new transactions. The first batch with a closed receiver still took 7.3 s, with 349 refusals, which was not traced.
