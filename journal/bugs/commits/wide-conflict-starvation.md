# A transaction on many contended values never had all its turns

**Found by** an independent tester (a model), who checked the [claims](conflict-starvation.md).

**Symptom.** While one client kept checking 300 cursors, another's transaction that set them all failed after 15 s, four times out of four. With 16 cursors it took about 100 ms.

**Cause.** A claim served two attempts. The rounds of different values start at different times, so the early claims were used up before the late ones began.

**Fix.** When a turn ends without a commit, that client's next claim on the value serves four times as many attempts, up to 32. The sets then took 0.8 to 1.7 s, and 4.5 and 6.1 s just after the nodes' start.
A limit by the transaction's width was rejected, because a participant does not know that width. A fixed high limit would prolong every deadlock of two transactions that each have one of two values.

**Cost.** The flows on those values pause while the transaction collects its turns.

**Tests.** `ConflictStarvationTest.transactionCollectsTheTurnsOfManyValues` fails without the fix. On real processes: `testing/faults/overload/wide_conflict_starvation.py`.

## Values that are only sometimes busy

**Found by** a later tester (a model). A transaction that closed 1,000 streams, each with five exchanges a second, was aborted until its timeout, and halved their rate. So was a broadcast beside writers with expected offsets.

**Cause.** A transaction reserved only the values on which it clashed. Each retry clashed on some others, and used up the turns of the earlier ones.

**Fix.** An abort for a conflict reserves all of the transaction's values, also in the partitions where it passed. A turn that is already running gets more time but no more attempts, so two transactions still cannot deadlock.
A leader now tracks 2,048 values instead of 1,024, which is the most that one transaction can have.

That alone was not enough on starved processes, where the close needed 17 attempts. A reservation lasted 500 ms, so it expired if an attempt took longer. It now also covers the recent latency (`Overlay.estimateLifetimeNanos`).
These are simulated runs with 500 streams on three nodes, half of them closes and half broadcasts:

| Extra time of a sync | Reservations of 500 ms | Reservations that follow the latency |
|---|---|---|
| 10 ms | 6 of 6 commit, in 35 to 641 ms | 10 of 10, in the same times |
| 150 ms | 2 of 6 commit within 20 s | 10 of 10, in 0.5 to 1.1 s |
| 300 ms | 4 of 6 commit within 20 s | 10 of 10, in 0.9 to 2.1 s |

| Rejected by reasoning | Reason |
|---|---|
| Only wide transactions reserve everything | A participant does not know the width, and in a large cluster it has few of the streams. |
| A clash waits for the open writes instead of aborting | Two transactions can wait for each other in two partitions. |

**Cost.** After any conflict, writes that clash with the transaction on its other values also wait for its retry, which takes up to 100 ms. A plain append reserves nothing against other plain appends.

**Tests.** `ConflictStarvationTest.wideTransactionGetsItsTurnAmongIntermittentWriters` fails in each case without its part of the fix. On real processes: `commit/wide_transaction_starves.py`.

## A duplicate kept its reservations

**Found by** a tester of that fix (a model), as FK3-1. After a keyed exchange was sent twice at once, the next append to its sender waited for about 0.5 s.

**Cause.** A key that is in use is a `CONFLICT` too, so the repeat reserved all its values. Its retry ended as a duplicate before its conditions were checked, and only that check ended a turn.

**Fix.** A conflict on a key reserves nothing. Every final abort ends the turns, also if a peer's vote is the final one.

**Tests.** `ConflictStarvationTest.repeatThatOverlapsItsOriginalReservesNothing` and `retryThatEndsAsADuplicateKeepsNoReservation` fail without it. On real processes: `commit/repeated_key_stalls_stream.py`.

## A disk stall lengthened later reservations

**Found by** the same tester, as FK3-2. Five seconds after all disks had stalled for 30 s, one unused reservation blocked a stream for 20 s.

**Cause.** The estimate of an attempt's duration used the leader's mean round. That mean took the stall as one sample, and decays with entries and not with time. A split's drain had the same estimate.

**Fix.** The estimate uses the lower of the last two rounds. One stall does not raise it, and one fast round ends it. The closes and broadcasts above took the same times in 12 of 12 runs with slow syncs.

**Tests.** `ConflictStarvationTest.unusedReservationEndsSoonAfterADiskStall` fails without it. On real processes: `commit/reservation_after_disk_stall.py`.
