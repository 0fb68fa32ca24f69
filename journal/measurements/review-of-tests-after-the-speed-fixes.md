# Review of the tests that changed with the fixes of latency and overload

This review is model-made, and its reviewer wrote none of the changes. It covers every changed or deleted assertion, limit, timing and workload from 695038bc to 218582d4. Changes that only add tests or cases are left out.

No assertion about the loss, order or atomicity of records was loosened, but the workload of one test of forks now avoids a known limit. Several tests of liveness became weaker. The former versions of the changed tests in seven simulator classes were run against bdd8c92e, and those of `LogForkTest` and `BalanceStabilityTest` against 218582d4. The other verdicts come from reading.

## Weaker than before

| Test | Change | Verdict |
|---|---|---|
| `LogForkTest.forkWithinOneTerm…` | The holder commits a second round before it stops, and the other side commits six rounds instead of three. | **Weaker** than its first version, which is also new since 695038bc. That version fails in both cases: only 3 of 4 forked replicas are saved. A restarted holder has not published its last entry, so **a fork of only that entry is not saved**, although it was acknowledged. [The bug's entry](../bugs/recovery/split-hides-fork.md) names unpublished records as a limit, but the README does not, and no test shows it now. It has since got its first workload back, and passes with the fix in that entry. |
| `SlowNodeDetectorTest.fullNodeShedsOnly…` | A node at 90% among 19 at 60% must now keep its work. Two rows are new. | Equally exact, but **the expectation is inverted**: a full node with 3.5 times the others' delay now stays. |
| `CpuWaitMeterTest.shareIsTheHigher…` | A wait of 500 ms for 400 ms of work counts as 0 instead of 0.5. Two other rows have longer waits. | Equally exact, but **the expectation is inverted**. A competing process that takes up to two thirds of a thread's processor no longer counts as a wait, so only the node's delay can reveal it. |
| `OutageContainmentTest.slowSuccessorsDoNotShrinkTheBacklog` | Nine rounds instead of eight must reach 100 commits. | Slightly weaker. The former version fails with 93. The change came with the predecessor's submit time, which makes each successor larger. The assertion about shrinking is unchanged. |

## Restored since

| Test | What had become weaker | Now |
|---|---|---|
| `OutageContainmentTest.backlogGrowsOnlyWhile…` | The assertion that a backlog stays small while its first commits are slow was deleted, and the backlog doubled. | The former version, unchanged. |
| `BusyInboxTest.fastSenderStopsWaitingForResults` | It was replaced by `fastSenderWaitsForFewRoundTrips`, at 500 instead of 2,000/s. | It is back with its rate and assertions, and the replacement runs at both rates. Its first hold had come by luck, and vanished with [a change of timing](../bugs/recovery/offset-changes-after-recovery.md). An overdue coordinator now causes it, so the holds have 300 instead of 500 ms to end. |
| `IdleExpiryTest.backupHasAnExpiry…`, `InDoubtExpiryTest.streamDoesNotExpireUnder…`, `ArchiveTest.backupHasArchivedRecords` | They forced a checkpoint, and so did not bound the delay of an expiry or an upload. | They force none, and have their former waits. Their clusters have a checkpoint interval of 3 s, about the delay that their low partition ids had before. With the default of 30 s, a small cluster still expires and archives later than it did, within the documented limit. |
| `SlowNodeTest.cpuWaitAloneMovesWork…` | The utilization that must prevent shedding rose from 60% to 70%. Waits grew from 3 and 4 s to 6 s. | It has its former waits. The utilization is 61%, the lowest at which [the rule](../decisions/stable-shedding.md) prevents shedding. |
| `PlannedRestartTest.onlyABusyClusterWaits…` | The killed node restarts after 1 s instead of at once, because a node that returns during the elections wins 4 partitions and keeps them while it warms up. | A new test restarts it at once, and requires that no leadership is transferred to it during its warm-up. **It may still win elections.** Delaying the campaign of a restarted leader would move most leaderships twice after a restart of all nodes, and a real process needs longer to start than those elections take. |

## As strict as before, or stricter

| Test | Change | Verdict |
|---|---|---|
| `BusyInboxTest.overdueInboxStillVotesLast…`, `senderIsFreedFromAReceiver…` | One client instead of two, and more latency samples. | As strict. The former versions [depended on luck](../bugs/testing/busy-inbox-tests-shared-a-loop.md): with other seeds, 8 of 20 runs failed at 695038bc and 14 of 20 at bdd8c92e. The new ones passed all 20. |
| `BusyInboxTest.duplicatesAndFinalFailures…` | It stages the holds through an overdue coordinator. | Stricter: both cases must now have a held successor. |
| `CommitBudgetTest` | An idle loop's window is a quarter of the budget instead of all of it. Three utilizations changed, and the failover has 3 nodes instead of 1,000. | Equally exact for [the new rule](../decisions/windows-under-overload.md). New tests cover saturation and a failover among 48 nodes. |
| `FullLeaderDiskTest` | The admission budget is four times, and the log's ring twice, as large. | As strict. It restores the window of twice the reserve, and still requires exactly one resignation, which proves that the fault was staged. |
| `BalanceStabilityTest` | The overload has stalls of 40 ms. The noise of the CPU wait fell from 15 to 8 points, and the utilization is lower. | Stricter about stalls, and milder about noise. It hides nothing today, because the former version still passes. |
| TypeScript's "commits a reply after a reconnect…" | Both replies meet a reset. | As strict: the assertions are unchanged, and the trigger is now certain. |
| `CheckpointScheduleTest` | A round must contain one group, instead of a certain one. | As strict, together with the new test that every group gets a turn. |
| `ArchiveHistoryTest` (two tests), `ArchiveWorkload`, `lost_split_keeps_deleted_records.py` | They remove the deletion lock before they expect a sweep. | As strict, for the new contract that an operator unlocks after a restore. `ArchiveWorkload` unlocks whether or not its run had a restore, so the seeds cannot find a needless lock. `rebootsAndSplitsLockNoDeletion` covers two causes of one. |
| `ArchiveFixture` | It waits for each parent to disappear, and a redirected listing hides the redirected objects. | Stricter. |
| `GroupRestoreTest.agentSkipsNoInput…` | It is replaced by `agentsReplyToALostInputDoesNotCommit`. | Stricter: a real restore at two points, and the lost reply is forbidden. The repair of a position that an older agent has left too far ahead went with its code. |
| `AgentInputTest` | The fifth commit fails instead of the third. | As strict: the agent has two more commits before the same reply. |
| `ReusedIdTest` | The known issue narrows to clones of the same microsecond. | Stricter, with four new cases. |
| `SaturatedFollowerTest` | The expected failure is inverted. | Stricter, with the same limit. |
| `StreamBarriersTest` | Proposals can lead the clock, and a read of all pending writes must wait for those too. | Stricter. |
| `SilentOutageTest` | Its load moved to `PeakLoad`. | The same rate, settings and limit. The receivers are shuffled by the same first draws. |
| `blocking_handler_becomes_dead_letter.py`, `restore_skips_new_input.py`, `cases.txt` | A reply is required, `--allow-lost-reply` is gone, and four open cases must pass. | Stricter. |
| `restore_directory` in `rigs/common.py` | A simulated snapshot keeps `label.created` consistent. | As strict. A real snapshot does so too, and the former behavior runs as three `--overwrite` cases. |
| The model, `publish-waits-for-lower-proposals.patch`, `LoopSchedulerTest` | A new feature and mutation, a line of context, and a constructor's argument. | Stricter, or unchanged. |
