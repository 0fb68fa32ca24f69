# A transaction on many contended values never had all its turns

**Found by** an independent tester (a model), who checked the [claims](conflict-starvation.md).

**Symptom.** While one client kept checking 300 cursors, another's transaction that set them all failed after 15 s, four times out of four. With 16 cursors it took about 100 ms.

**Cause.** A claim served two attempts. The rounds of different values start at different times, so the early claims were used up before the late ones began.

**Fix.** When a turn ends without a commit, that client's next claim on the value serves four times as many attempts, up to 32. The sets then took 0.8 to 1.7 s, and 4.5 and 6.1 s just after the nodes' start.
A limit by the transaction's width was rejected, because a participant does not know that width. A fixed high limit would prolong every deadlock of two transactions that each have one of two values.

**Cost.** The flows on those values pause while the transaction collects its turns.

**Tests.** `ConflictStarvationTest.transactionCollectsTheTurnsOfManyValues` fails without the fix. On real processes: `testing/faults/overload/wide_conflict_starvation.py`.
