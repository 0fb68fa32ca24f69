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

**Fix.** `WritePublisher` holds a stream's later writes until the outcome of its last record is in a committed row. A write that is prepared after that row needs no hold. On a stream with several pending writes, each timestamp is logged as soon as it is known. The counter `commit.waited_for_outcome` counts the waits.

**Tests.** `MixedOutcomeTest.offsetBehindARevokedTransactionSurvivesALeaderChange` fails without it. The model now forbids a changed offset in a partition that was not recovered, and detects the mutation `publish_behind_unlogged_outcome`.
With the fix, 1,500 of the model's schedules with data loss and 900 simulator seeds had no violation. On real processes, 50 transactions to the same 50 streams took 97 ms, and to separate ones 92 ms.

**Cost.** These delivery times are from one run each of `PeakLatencyTest` at 150,000 exchanges/s, in virtual time. The first three rows are from an older commit. The cost on real machines was not measured by itself.

| Variant | p50 | p99 | p99 of the 10 busiest inboxes | p99 of the inboxes from rank 1,000 |
|---|---|---|---|---|
| No hold | 24.2 ms | 44.3 ms | 50.0 ms | 39.7 ms |
| Hold until the `PUBLISH` row is committed | 25.2 ms | 50.9 ms | 57.9 ms | 40.6 ms |
| Log `DECIDE` at once, and hold until the transaction's last row is committed (3d8809bb) | 25.0 ms | 49.7 ms | 55.5 ms | 40.5 ms |
| No hold, on the parent of the fix | 24.5 ms | 45.4 ms | 50.3 ms | 40.7 ms |
| Log `DECIDE` at once, and hold until the first row with the outcome is committed (chosen) | 24.9 ms | 47.1 ms | 51.2 ms | 40.0 ms |

No fix can avoid that wait if an aborted transaction takes no offset. Let T and U be pending on one stream. In one run the lost partition votes yes for T with a low proposal, and in another it votes no. U gets different offsets, and until T's outcome is logged, the surviving disks of the two runs are equal.

| Rejected by reasoning | Reason |
|---|---|
| The next leader commits a transaction whose vote is lost | The vote may have been a no for a failed condition, and the timestamp is unknown. |
| The next leader keeps T's offsets as a gap, and only a record that overtakes another waits | It costs less, but every reader relies on dense offsets, and a gap would also follow each honest no that was lost. |
| Hold only the acknowledgement | A read or a follow would still see an offset that changes. |

The revoked transaction itself can still vanish from the intact partition. It is one of those whose loss the operator has accepted.

### The first attempt

3d8809bb had run only 24 seeds, and was reverted in 218582d4 for two bugs in plain use.

1. **A commit hung** in `MisbehavingClientTest`. We suspected the hold, but it had only shifted the timing, and exposed [an older hang](../commits/repeated-votes-raise-their-timeout.md).
2. **Pipelined transactions that share k streams took up to k rounds.** The tester of overloads (OV1) found it (OV1-1): 50 transactions to the same 50 streams took 626 ms instead of 94, and 1,680 ms with syncs of 20 ms. The hold waited for `lastRowEntry`, which each `PUBLISH` row of the transaction raises. It now waits for `timestampEntry`. `BusyInboxTest.burstThatSharesManyStreamsTakesFewRounds` takes 585 ms with the first attempt, and allows 200. The same mistake was most of that attempt's cost for the main job.
