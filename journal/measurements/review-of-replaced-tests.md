# Review of the tests that release 0.3.1 replaced

These verdicts are model-labelled, by a model that had written none of the changes. They come from reading, unless a row gives a count. **The first review ends at commit 17ab0a01, and the [second](#second-review) and [third](#third-review) reviews cover later commits.**

The review covers the fault cases of release 0.3.0 (da2b78bd), three earlier repairs that nobody had checked, and every test that changed or was deleted after 61197ada. It also looked for dependence on speed in the tests that were added after 695038bc. No change accepts a lost, repeated or reordered record that the former test refused.

## Weaker than before

| Test | Change | Verdict |
|---|---|---|
| `BackupModel` | A repeated key may get `HISTORY_CHANGED` in a restored cluster, if a partition was recovered after its call. | **Wider than the rule.** The recovery of any partition excuses it, but [the product](../../docs/internals/backup.md) may refuse it only for a partition of its transaction or a related one. So the seeds miss a needless refusal after a recovery. They still check every result that it returns, and the new check of trims is stricter. |
| `testing/faults/run` | A case may take 900 s instead of 600 s, because one new case waits for ten sweeps. | **Slightly weaker.** The cases' own limits are unchanged, so only a wait without its own limit can now take longer. |
| `BenchCommandTest.measuresAndChecksOneSender` | The rate must be above 0 instead of at least 1 a second. | **Slightly weaker, and needed.** One success now suffices, but any higher bound depends on speed. The run still checks every result. |
| `IdleExpiryTest.backupHasAnExpiry…`, `ArchiveTest.backupHasArchivedRecords`, `InDoubtExpiryTest` | They force no checkpoint any more, and their checkpoint interval is 3 s. | Stricter than at 61197ada, but **weaker than at 695038bc**, where they had the same waits with the default interval. |

## Repaired by this review

| Test | Fault | Now |
|---|---|---|
| The Python tests that moved to `clients/scenarios` | Each had failed if a callback of the client raised. In its own process, the client only logged that. | The Python driver exits then, which fails the scenarios. |
| The scenario of failing fast at cut-off nodes | It lacked the last step of the TypeScript test that it replaced. | The sender must commit again afterwards, in all three clients. |
| `StreamChangesTest` | All its tests got the checkpoint interval of 3 s, which only an expiry needs. | It has the default again, and the two tests of expiry are `InDoubtExpiryTest`. |
| Three scenarios of quotas | A timeout of 0.5 s had to end between two attempts. With random stalls of 0.7 s in the gateway or the client, 5 of their 9 runs failed, and none of the 189 runs of other scenarios. | The call is repeated while it ends with `TIMEOUT`, which is right during an attempt. The assertions are unchanged. All 396 runs of these and the other scenarios then passed with such stalls. |
| `test_leaves_a_silent_gateway` | A resend during a stall of the scenario stayed unanswered. | Its gateway answers from the start. |
| The scenarios with TypeScript | That client has no abort, so it went on dialing a port that a later scenario could get. | Each fake cluster keeps its ports until the run ends, and refuses the client. |
| `RejoinedProbeTest.replacedVolume…` | **The test was wrong**, and failed with 14 of 40 seeds. When the probe passed, the leader had to have every follower's acknowledgement of its last committed entry. In all 14, a voter with proof was still syncing one entry, as any voter does after a commit. | Every voter must have proof, and every committed entry in its log. The staging and the check of all records are unchanged. It passes with all 40 seeds, and runs three, of which two had failed. |

The [second review](#second-review) covers these repairs.

## Fault cases of release 0.3.0

| Case | Change | Verdict |
|---|---|---|
| `cases.txt` | Each old line ends in `--uncompressed` or `--zstd`. | As strict. The suffix selects the settings that `run` gave them before. Of the 344 lines, only that of `vanished_tail --reboot` has other arguments, and none has another state. |
| `unrelated_clients_keep_order`, `linked_http_requests_keep_order`, `read_truncated_behind_nginx`, `lost_nodes_keep_serving`, `machine_snapshot`, `vanished_tail`, `inconsistent_replica`, `restore_follow` | `--strict` or `--bare-offset` adds an open case. | As strict. Without the option, the steps and the verdict are the same. |
| `restore_revives_token`, `old_disk_of_first_node`, `unchecked_backup` | Options add other kinds of restore. The first copies its backup instead of renaming it. | As strict. The old lines still replace the whole directory, and have the same verdicts. |
| `restore_conflict_erased` | It restores as a volume snapshot does, instead of copying files. | As strict. Nodes now detect a copy and wait, so the old staging cannot reach the conflict. `unchecked_backup partial --in-place` has that staging, and the assertions are unchanged. |
| `vanished_tail --reboot` | Its line has `--strict` now, and a new line has `--snapshot`. | Stricter. The old staging may no longer lose the record, and the check of a detected loss runs with a snapshot. |
| `safe_to_stop_relay` | `--healthy` adds two other signals. | Stricter. |
| `rigs/common.py`, `rigs/servers.py` | They add two functions, and the secret of cases that set one. | As strict. A failed copy raises. |
| `test_cases.py` | It reads the README instead of the reference. | As strict: the sets must be equal. |

## Other tests

| Test | Change | Verdict |
|---|---|---|
| `GroupDeadLetterTest.onlyTheInputThatKills…` | It moved from `ConsumerGroupTest`. | As strict: five deaths, one dead letter, and one reply from each inbox. |
| `RangeReadTest` | Lags are ranked by the records that exist, so a negative cursor no longer comes first. | Stricter. It checks the first two, and still both cursors, one of them on a later page. |
| 32 Python tests | They run on all three clients. | As strict, after the repair above. The syntax trees of 22 are unchanged. The others wait at the gateway instead of reading the client's state, and keep their assertions. `test_cluster.py` still checks the count of aborts. |
| `LogForkTest.forkWithinOneTerm…`, `OutageContainmentTest.backlogGrowsOnly…`, `SlowNodeTest.cpuWaitAlone…` | They have an earlier workload, assertion or wait again. | Stricter. |
| `BusyInboxTest.fastSender…` | The deleted test is back, and an overdue coordinator stages its first hold. | As strict as at 695038bc: the rate, the total time and both assertions are the same. |
| `MixedOutcomeTest`, `ReusedIdTest`, `SplitRecoveryTest` | An expected failure is inverted in each. | Stricter. The check that the losing side saves its records now runs for both choices. |
| `StatusAccuracyTest` | Three tests require `degraded` instead of waiting for `healthy`. | Stricter, for the new rule. They name the one problem and the node whose probe fails. |
| `RolloutRun` | It cuts links for every signal. | Stricter. |
| `PartitionMemoryTest.readsOfOneStreamShare…` | 200 single calls queue the loads. | As strict. Half of them must still be waiting. |
| `LauncherTest` | It expects a heap limit at 400 and 512 MB too. | Stricter: it compares the exact option for seven sizes. |
| `ArchitectureTest`, `ApplyBacklogTest`, `CommitChargeTest`, `rewrite_drops_unconfirmed_records` | They lose an exemption or gain an assertion. | Stricter. |
| `test_models.py` | A mutation's first seed may exceed 100. | As strict. The others keep their range. |
| `HistoryLoad.java` | A prefix follow from the tail passes no positions. | As strict. That follower never resumes. |
| Python's and TypeScript's tests of failing fast at cut-off nodes | One scenario replaces both. | As strict, after the repair above. |
| TypeScript's "commits a reply after a reset…" | Two tests with one reset each replace one with two. | Stricter. The reset follows the end of the follow, so only the reply's own check can pass it. |
| `ConflictStarvationTest.wideTransaction…`, `GroupDeadLetterTest.suspectWaits…` | Each has one more case. | Stricter. The former cases keep their limits. |
| `LogForkTest.expiryOfStreamsWithCursorsIsNoFork` | It removes the rule before the node returns, and also runs without a split. | Stricter: the comparison cannot rely on the rule. |
| `requests_at_limits.py` | A split's command has a timeout, and a rebuild waits for complete replicas instead of `/rejoined`. | As strict. Only its faults changed, and not its verdict. |
| Three mutations, `version-11.tsv`, the TypeScript tests' ports, and all others | They follow a signature, an unreleased layout or a port range. | Unchanged. Each mutation removes the same rule. |

## Dependence on speed

Python's `test_isolation_ends_after_its_period_without_a_count`, whose period is 0.2 s, failed once under load, and was not repaired at that commit. Reading found no other dependence in the added tests of Java, Python and TypeScript, or in `packaging/test_examples.py`. They wait for a condition for at least 30 s, or sleep only to exceed a minimum.

One small window remains. Four scenarios need the client to send a commit before its timeout of 0.3 or 0.5 s ends, so a stall between the call and the write would fail them. No injected stall did.

## Second review

These verdicts are model-labelled, by another model that had written none of the tests or repairs. They come from reading alone, and no test was run. **The last reviewed commit is 9838bc78.**

It covers every test and fault case that changed after 17ab0a01, including the repairs above (b8470cd4 and b45855b7). No change accepts a lost, repeated or reordered record that the former test refused.

| Test | Change | Verdict |
|---|---|---|
| `LauncherTest.serverOptionsFollow…` | It only checks whether `-XX:MaxRAMPercentage=25` is present, and has no row for 400 MB. | **Weaker, without need.** Above 512 MB it had refused any such option, and now accepts every other percentage. It also misses a second option that overrides the first. The rows for 300 and 512 MB still enclose 400 MB. |
| `RejoinedProbeTest.replacedVolume…` | It reads each voter's own state instead of the leader's view of its followers. | **Weaker, with reason.** A committed entry may be unsynced, and the leader need not know of a voter's proof. Followers that do not vote are unchecked. It still requires all voters, their proof and every record, and runs three seeds. |
| Three scenarios of quotas | They repeat a call that ends with `TIMEOUT`. | **Slightly weaker, and needed.** A client that only sometimes reports `TIMEOUT` between two attempts now passes. One that always does still fails. |
| `RolloutRun` | It has five more kinds of faults, more cut links, and a step that rolls a disk back. | Broader, with the same checks. It still has 20 seeds, so **eight former kinds of faults are each drawn 40% less often**, and each former step 20% less often. |
| Python's `test_isolation_ends_after_its_period…` | It steps the loop's clock, at level 5 instead of 3, and allows 40 s instead of 2 s for the withdrawal. | Stricter about the order: the count must be withdrawn before another handler starts. It no longer covers the default time for the withdrawal. |
| `BusyInboxTest.fastSenderStopsWaitingForResults`, against 695038bc | An overdue coordinator causes the first holds. | As strict in its rate, total time and assertions. The holds now end because the coordinator answers again, so the test shows that none remain, and not that the rate ends them. `fastSenderWaitsForFewRoundTrips` bounds the latency at that rate. |
| `SpaceLedgerTest` | It follows the new interface, and has three more tests. | As strict. Every former limit has its assertion. Only the new job that releases the log is always admitted. |
| `DataDirectoryTest.fileCopyIsDetected…` | It writes its first marker without the periodic renewal. | As strict. The assertions are the same, and it still ends with `acceptFileCopy`. |
| `InDoubtExpiryTest`, `StreamChangesTest` | Two tests moved. | As strict. Their bodies and settings are the same. |
| `test_leaves_a_silent_gateway` | Its gateway answers from the start. | As strict. It requires a resend with the same sequence number. |
| The scenarios' Python driver and fixtures, and the scenario of failing fast | The driver exits if a callback raises, the ports stay bound, and the sender commits again. | Stricter. The driver ignores the same errors as the Python tests' fixture. |
| `SeedRun`, `MemoryStore`, `MemoryStorage` | The store takes disk space in the seeds. | Stricter. No check changed. |
| `cases.txt`, `last_copy_on_follower` | `old_frame_damage --all-replicas` is `fixed`, and `--missed-split` adds an open case. | Stricter. The former lines keep their arguments and steps. |
| `diverged_replica_acknowledges` | It rolls the disk back as a volume snapshot does, because `trust-disk` refuses a copy of files. | As strict. The disk loses the same records, and the checks and the verdict are the same. |
| `AgentInputTest` | Its cluster has a secret, for one of two new tests. | As strict. The former tests keep their steps and assertions. |
| `EntryReaderTest`, `DiskFetchTest`, `IdleIndexTest`, `RetentionIndexTest`, `StagedTablesTest` and all others | They suppress a lint warning, follow a signature, or only gain tests. | Unchanged. |

Reading found no dependence on speed or luck in the added tests. The Python test of an isolation's end no longer races its period. The new Python test of the scheduler passes in either order of its two timers, and that of a `BaseException` waits for its records for 30 s. The other added tests use virtual time or none.

## Third review

These verdicts are model-labelled, by a third model that had written none of the changes. They come from reading alone, and no test was run. **The last reviewed commit is 4bbd198a.**

It covers every existing test, fault script, mutation and state in `cases.txt` that changed after 9838bc78. No change accepts a lost, repeated or reordered record that the former test refused.

| Test | Change | Verdict |
|---|---|---|
| `RolloutRun` | A group must go on after a step only if its leader had a quorum with proof, or all its voters. | **Weaker, and wider than [its seed](../bugs/testing/rollout-expects-commits-from-stale-leader.md) needs.** That seed stopped a node without replicas, but the stop of a voter is excused too. The controller must now have such a quorum after the step, which is stricter. |
| `LeaderlessGroup` | The simulated operator also runs `trust-disk` for an old disk beside skipped damage or a torn write with an intact seal. | **Weaker, with reason.** The seeds accept a wait for the operator that [a fix costs](../bugs/recovery/vanished-last-entries.md#one-copy-beside-a-damaged-last-write), and a new history after it. They still require every acknowledged record. |
| One TypeScript test and two Python tests of pages | They run on one node instead of three. | **Weaker, with [reason](../bugs/testing/paged-read-meets-leader-change.md).** The assertions are the same, but no page comes from several nodes. |
| `slow_node_link.py` without `--steady` | Its state is `open` instead of `fixed`. | **A weaker state, with the same script.** It failed under load, and [that bug](../bugs/membership/large-records-on-slow-links.md) is a known issue. It can pass on an idle machine. No other case stays reopened. |
| `ClientPoolTest.idleClientWithPendingCommits…` | A release closes a client, where an acquisition did. | As strict: the same clients close in the same order. Its limit of 2 now bounds only the unused clients, as the fix intends. |
| `vanished_tail.py` | Its follow may be silent for 60 s instead of 2 s, and must have got the lost record. | As strict. [The former script](../bugs/testing/follow-ends-before-the-lost-record.md) could resume from the wrong position. The verdicts are the same, and `--unmarked` removes a race. |
| TypeScript's two tests of the attempt scheduler | They advance the clock by 1,500 ms instead of 500 ms. | As strict. They follow the product's constant. |
| `SlowUplinkTest` | An expected failure is inverted, and two tests have one more case. | Stricter. The former loads and the limit of 25 s are the same. |
| `PrefixFollowGapTest`, `test_handler_that_exits_leaves_its_counts`, `LauncherTest` | They gain an assertion or cases. | Stricter. |
| `rigs/common.py` | `has_records` also excludes the new object `progress`. | As strict. That object has no records. |
| Two mutations, the other fault scripts, the fixtures and the layouts | They follow a signature, gain an option or move a helper. | Unchanged. The former lines have the same steps and verdicts, and each mutation removes the same rule. |

**One added test depends on speed, and was not repaired at that commit.** Python's `test_stalled_reply_is_no_suspect_and_prevents_no_isolation` assumes that inbox `b` is isolated before `c`. If the first background heartbeat takes over 2 s, or `b` is read 1.5 s after `c`, then `b` runs last, and the assertion races with the withdrawal of its count. It should read the cursors of whichever of the two ran first. The other added tests use virtual time, or wait for a condition. One case of `test_handler_that_exits_leaves_its_counts` needs a commit within the 5 s of a host's orderly end.

Each fix has a test and an entry in the journal. Those of [the deletion lock](../decisions/archive-histories.md) (2d7a5851) and [the memory limits](../decisions/launcher.md) (dfd3cfe1) are among the decisions, and not among the bugs. Only TypeScript has a unit test of the longer gathering of suspects (5386b2be), and only fault cases cover the TypeScript parts of 9d70a200, 5eeee876, 52a70eed and 6418deca.
