# An offset that was acknowledged after a recovery changed in an intact partition

**Found by** the simulator. In seed 3448 at c8f52fbf, a record was acknowledged at offset 22 during `partition recover`, and was later at 21.

**Cause.** The leader of an intact partition had decided to commit a transaction, on a vote that the recovery then lost. It had not logged that outcome, and the record waited behind one in doubt.
The recovery resolved that one. The leader published both and the records behind them, acknowledged them, and lost power before the `PUBLISH` rows were committed.
The next leader asked for the vote again, got a no, aborted the transaction, and gave each later record a lower offset.

**Fix.** A leader logs every outcome that it has decided before it logs a higher recovery number. Votes under that number count only once it is committed, so no offset that they release relies on a lost vote.

**Test.** `MixedOutcomeTest.offsetAcknowledgedAfterTheRecoverySurvivesALeaderChange`.

**Cost.** One `DECIDE` row for each such transaction at a recovery.

**Wrong guess.** The seed first looked like a write that only the survivor's disk held. It passed on later commits, on which the test still failed.

**Not fixed.** If the intact leader fails before it has committed the number, its last offsets can still change, as `docs/guide/guarantees.md` says. Preventing that needs a second replication round in every exchange.
