# An offset that was acknowledged after a recovery changed in an intact partition

**Found by** the simulator. In seed 3448 at c8f52fbf, a record was acknowledged at offset 22 during `partition recover`, and was later at 21.

**Cause.** The leader of an intact partition had decided to commit a transaction, on a vote that the recovery then lost. It had not logged that outcome, and the record waited behind one in doubt.
The recovery resolved that one. The leader published both and the records behind them, acknowledged them, and lost power before the `PUBLISH` rows were committed.
The next leader asked for the vote again, got a no, aborted the transaction, and gave each later record a lower offset.

**Fix.** A leader logs every outcome that it has decided before it logs a higher recovery number. Votes under that number count only once it is committed, so no offset that they release relies on a lost vote.

**Test.** `MixedOutcomeTest.offsetAcknowledgedAfterTheRecoverySurvivesALeaderChange`.

**Cost.** One `DECIDE` row for each such transaction at a recovery.

**Wrong guess.** The seed first looked like a write that only the survivor's disk held. It passed on later commits, on which the test still failed.

## A leader that fails before the recovery (KN13)

The fix above needs the intact leader to survive. If it failed right after an acknowledgement, together with the lost nodes, the record moved from offset 1 to 0. We had written that preventing this needs a second replication round in every exchange. That was too wide: only a record that overlaps with an earlier one on its stream depends on an outcome that is not logged.

**Open. The attempt below is 3d8809bb, which was reverted** for the two bugs at the end of this file.

**The attempt.** `WritePublisher` holds a stream's later writes until the outcome of its last record is in a committed row. A write that is prepared after that row needs no hold. On a stream with several pending writes, each timestamp is logged as soon as it is known.

**Test.** `MixedOutcomeTest.offsetBehindARevokedTransactionSurvivesALeaderChange` passed with it, and now expects its last assertion to fail.

**Cost.** These delivery times are from one run each of `PeakLatencyTest` at 150,000 exchanges/s, in virtual time.

| Variant | p50 | p99 | p99 of the 10 busiest inboxes | p99 of the inboxes from rank 1,000 |
|---|---|---|---|---|
| No hold | 24.2 ms | 44.3 ms | 50.0 ms | 39.7 ms |
| Hold until the `PUBLISH` row is committed | 25.2 ms | 50.9 ms | 57.9 ms | 40.6 ms |
| Log `DECIDE` at once, and hold until that row is committed (chosen) | 25.0 ms | 49.7 ms | 55.5 ms | 40.5 ms |

The slowest commit of `BusyInboxTest.fastSenderWaitsForFewRoundTrips` then took 113 ms, so its limit was raised from 100 to 200 ms until the revert. The rule that this test excludes takes over 380 ms.
The counter `commit.waited_for_outcome` counts the holds. The cost on real machines was not measured by itself.

No fix can avoid that wait. Let T and U be pending on one stream. In one run the lost partition votes yes for T with a low proposal, and in another it votes no. U gets different offsets, and until T's outcome is logged, the surviving disks of the two runs are equal.

| Rejected by reasoning | Reason |
|---|---|
| The next leader commits a transaction whose vote is lost | The vote may have been a no for a failed condition, and the timestamp is unknown. |
| Hold only the acknowledgement | A read or a follow would still see an offset that changes. |

The revoked transaction itself can still vanish from the intact partition. It is one of those whose loss the operator has accepted.

### Why it was reverted

The attempt had run only 24 seeds, and caused two bugs in plain use, which is worse than a changed offset after an accepted loss.

1. **A commit hung.** In `MisbehavingClientTest.contentsThatShareASequenceAreEachVisibleEverywhereOrNowhere` with `012`, a commit timed out after 60 s. The test passes without the attempt. We did not trace it, so the attempt may only have exposed an older hang.
2. **Pipelined transactions that share k streams took up to k rounds.** The tester of overloads (OV1) found it (OV1-1): 50 transactions to the same 50 streams took 626 ms instead of 94, and 1,680 ms with syncs of 20 ms. The hold waits for `lastRowEntry`, which each `PUBLISH` row of the transaction raises. It should wait for the first row that has the outcome.

The next attempt must fix both, and run thousands of seeds.
