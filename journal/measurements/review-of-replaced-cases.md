# Review of the replaced cases

These verdicts compare the changed tests with those of c0ce3aa5. They are model-labelled, and come from reading the diffs, by reviewers that had not written the changes.
Each test that is called weaker up to 9da1f24e has since been [made as strict again](#what-was-restored). Some [later ones](#changes-after-9da1f24e) have not; [the third review](#a-third-review) has their state.

## The 31 cases that are no longer open

| Case | Verdict | Reason |
|---|---|---|
| `machine_snapshot --same-inode` (2) | Weaker | If status reports no fork, records that the first read lacked are ignored, so a temporary, undetected loss passes. `restarted` also exempts streams that B did not lead, and checks their positions only if a follow delivered them. |
| `trust_disk_expires_commits` (2) | Weaker | The retries' results are discarded, and an unknown outcome may have 0 records, so a lost, acknowledged retry passes. `--after-disconnect` allows 25 of 50 commits to expire. |
| `commands_commit_out_of_order`, `commit_before_observed --cases http-plain` | Narrower, as the rule allows | `unrelated_clients_keep_order` checks the order through a shared stream. Like its predecessor, it never asserts that a leader changed. |
| `unchecked_backup old-format` | Narrower, as the rule allows | Incomplete transactions pass, but only after the refusals are asserted. |
| `http_timed_out_commit_loses_position` | As strict | Its replacement checks every offset, and asserts that a transaction was dropped. |
| `lost_nodes_keep_serving --old-join-list` (2), `vanished_tail --reboot` | As strict | They assert the detection. |
| `two_old_disks` (2) | As strict | It asserts the wait, its explanation and every record. |
| `halted_replicas_emptied_early`, `cancelled_keyless_retry_loses_position` | Stricter | They add the refusal, and the trigger or exact offsets. |
| `copy_on_removed_machine` (2), `old_disk_of_first_node --reboot`, `restore_follow --revert-continuity`, `unchecked_backup partial`, `inconsistent_replica --leader` | As strict | The final assertions are unchanged. `old_disk_of_first_node` handles the refusal to grow, but does not require it. |
| `first_history_after_reboot` | As strict | `position_after_reboot` makes the same assertion with the record's position. |
| The cases of old clients (4) | As strict | One test asserts the refusal of protocol 1 and its remedy. |
| `join_while_members_are_down`, `swapped_addresses_strand_member`, `httplib2_resend`, `waiting_batches_block_http_commits`, `timed_out_commits_fill_buffer` | Unchanged | Only their rigs changed. |

## Other changes

| Test | Verdict | Reason |
|---|---|---|
| `revoked_token_recovers_moved_node` | Weaker | One immediate status call replaces 8 s of observation, and the command's refusal is not asserted. |
| `trust_disk_reports_restart` | Weaker | It requires only the text `partition recover`. It checks neither the exit code of `trust-disk` nor the absence of a reported restart. |
| The audit's `P3.chain` | Slightly weaker | Every keyed or conditional predecessor with an unknown outcome is exempt, even if its key was never used. |
| `cancelled_retry_loses_position`, `timed_out_commit_loses_position`, `recover_dry_run`, `join_after_machine_swap`, `join_list_mostly_stale` | Stricter | Each accepts fewer outcomes. |
| `fork_choice_replaces_token` | As strict | It adds only an operator's step. |
| `OrderChecks`, `SnapshotChecks`, the audit's listing rules | Stricter | Retries keep their position, and stats and listings must be snapshots. |
| `RecoveryWorkload` | Stricter | It checks stored positions too. A recovered partition may still report `HISTORY_CHANGED` without a loss. |
| `Workload.issueProbe`, `Payloads` | As strict | The probe must still commit, and every byte is still compared. |

## Unit tests, rigs and the simulator

This part covers every hunk that removes a line from a test, a rig or the simulator, up to 9da1f24e. Most only follow a rename or a new signature. It does not cover tests that were only added.

| Test | Verdict | Reason |
|---|---|---|
| `RecoveryNumberTest.inheritForgottenAbort` | Weaker | "Lacks the aborted record" replaced the exact contents, so a lost or repeated later record passed. |
| `PartitionOutageTest` | Weaker | No test asserted any longer that a drop for lack of buffer space names that cause. |
| HTTP `MemoryLimitTest` | Weaker | It dropped the status `failed` without asserting `unknown`. |
| `DataFormatTest` | Weaker | Its archives came from the build's own list of formats, so dropping a released format also dropped its test. |
| Python's `test_positions.py` | Slightly weaker | The refusal of an empty history was gone. The check of the cluster id has rightly moved to the leader's tests. |
| `FakeOlderMember`, `join_with_older_cluster.py` | Narrower, as the rule allows | An older node refuses every call, and a node joins only its stated cluster. But no quick test had an older node at a join address, which hid the bug of `mixed_releases.py` below. |
| `BootstrapTest`'s choice between clusters | As strict | The stated cluster must be joined with six kinds of lists, and none without the setting. The other cluster's member count is still checked. |
| `ClusterCopyTest`, `LostNodeReturnTest`, `OnlyVoterRollbackTest`, `RecoveryTest`, `ReplicaMoveTest`, `TlsClusterTest` | As strict | They add the operator's steps. A late member now rejoins a confirmed move, and the separation from a copy has its own tests. |
| `upgrade_ends_follows.py` | Narrower, as the rule allows | No client spans that upgrade. `KilledReleaseTest` keeps the assertion, and `release_positions.py --recovered` checks stored positions, but is not in `cases.txt`. |
| `FirstTimelineTest`, `AnnouncementTest`, `IdempotencyKeyScannerTest` | Obsolete | Their mechanisms are gone. `HistoryBranchTest` checks that a history of 0.2.0 fails under another recovery number. |
| `ResentCommitTest`, `CommitOutcomeTest`, `RequestTest` | Narrower, as the rule allows | Commits without a key are refused. The key now also prevents the duplicate that `changedClientIdDuplicatesNoCommitAndRefusesNoLaterOne` looks for, so `RevocationTest` is what checks that for clients. |
| `StreamListingTest.partitionsOfANodeShareTheMemoryForPages` | As strict | With its smaller cluster, it still fails on a build with a budget per partition (run). |
| `InconsistentReplicaTest`, `UpgradeTest`, `FollowRecoveryTest`, `IdempotencyKeyTest`, `DataDirectoryTest`, `SocketSessionTest`, HTTP `FollowTest` | As strict or stricter | Each keeps its assertion under the new rule, and most add one. |
| `ClientSeriesTest`, `RetentionTest`, `FinalFailureTest`, `LeaderFollowMemoryTest`, `SeedRunTest`, Python's `test_commits.py` | As strict | The removed parts served old clients, a fixed bug or a changed size. The expected transmissions and orders are still exact. |
| The rigs | As strict | They add the cluster id and keys. `add_missing_keys` would hide a server that accepts a commit without a key, which `ResentCommitTest` covers. |
| The simulator's faults and checks | Stricter | No fault was removed but the old client. A follow may end with `HISTORY_CHANGED` only in a recovered partition, and a quarantine keeps its label as on a real disk. |

## What was restored

| Test | Now |
|---|---|
| `machine_snapshot --same-inode` (2) | A record that any read lacked needs a reported fork. All 400 records must have positions, and must be back after `trust-disk`. In `restarted`, one more record per stream tells the follower of their commits, and only those 40 may be lost. |
| `trust_disk_expires_commits` (2) | Each outcome, its retry's outcome and the record count must agree. Ten more commits have keys, and their retries must succeed. After a noticed disconnect at most 12 of 60 may expire; earlier runs had 0 to 7 of 50. The original's limit of 0 is [not a promise](../bugs/recovery/trust-disk-expires-commits.md). |
| `revoked_token_recovers_moved_node` | Each command must fail with a refusal of the token, and the members must stay unchanged for 8 s. A moved node now [waits](../decisions/unconfirmed-moves.md) before it loads any token, so the script also tries the old address. |
| `trust_disk_reports_restart` | It asserts the exit code, the cause, and the absence of a reported restart. |
| The audit's `P3.chain` | A predecessor with an unknown outcome is exempt only if another stored transaction has its key, or if its condition can have found another value. The recorded history that had caused the exemption has no violation of this rule. |
| The five weaker unit tests | They have their assertions again. |

`machine_snapshot.py partition` no longer waits until its copy is ready, because that copy does not start now. Its final assertions are unchanged. For the same reason, `store_backup_race.py` and
`StatusAccuracyTest.addressNamesTheNodeThatRunsThere` confirm their moves with `disk set-cluster`, and `RevocationTest` also tries the former address.

`RestoreTest.restoreWithOneRebootNamesTheOlderDisks` failed with 4 of 40 other seeds. It restored the disks at once after a commit, which a majority acknowledges, so not every disk had to be older.
It now waits for a second first, and passes with 60 seeds.

## Two cases that were unreliable

`mixed_releases.py` sometimes found no advice to upgrade in `status`. That advice came only from a session's dial to a join address. A node that stops before it has stored its peers' new addresses
dials the old ones, and reaches the older release only through the calls to its join list, whose errors were dropped. Killing the node as soon as it served gave the failed run's summary on real processes. `status` now reports those errors too.
`UpgradeTest.statusNamesAnOlderReleaseThatOnlyTheJoinListReaches` fails without that.

`old_overload_log_exit.py` was reported not to stage. It did stage in both of two later runs, and its bug showed: one node exited, and recovered with 2 GB. We did not find the cause of the earlier result. The script needs two old nodes to run out of memory within 45 s, which may depend on
the load that the machine lets its clients produce. It stays open.

## Changes after 9da1f24e

This part covers every changed or deleted test, fault case, rig and simulator source from 9da1f24e to 877a3e5a, except the golden layouts. A verdict comes from reading unless it gives a measurement.
No scripted test has another seed, and no test accepts a loss or a wrong record that it refused before.

| Test | Verdict | Reason |
|---|---|---|
| `SlowLinkLeaderTest.nodeWithASlowLink...` | **Weaker, partly restored** | Its link and its workload both changed, and its old form now fails; see below. A second test has the old workload again, on the new link. |
| `SlowLinkLeaderTest.overloadOfAllLinks...` | Weaker, restored | It no longer asserted any congestion. Its commits must now be pending after 10 s. |
| `ReplicaStatuses` | Weaker, restored at a seed's end | A replica of an unknown group threw, and was then ignored because of splits. Each seed now waits until none remains. |
| `revoked_token_recovers_moved_node` | Stricter but for one gap, restored | A node that stopped answering `status` after the commands passed. |
| `PlacementTest.growthIsEven...` | **Weaker by design** | Growth may move twice the new share instead of once. It now tries all 32 sizes and limits the peers, and growth from 3 to 12 nodes must move exactly the new share. |
| `testing/faults/run` and three rigs | **Narrower** | They turn compression off to keep their sizes, also in the cases about losses, although zstd is the default. The Java programs of other rigs may compress, and one new case asks for it. 60% of the seeds have compressing clients. |
| `SimulatedHost`, `SimulatedCluster.addClient` | **Narrower** | Scripted tests run without compression and with a cycle of zero. Before, their links had the default holds. Only the seeds and one test of `SessionFlowTest` run the default cycle. |
| `InconsistentLeader` | Weaker in liveness | The recovery need no longer finish during 90 s of crashes, only in the 90 s after them. The checks of the records are unchanged. |
| `SessionFlowTest.busyLoopHolds...` | Weaker by design | The median delay of a busy node's control messages may be 2 ms instead of 0.5 ms, because they wait for the cycle. |
| `CommitBudgetTest` (2 deleted), `NodeDelaysTest`, `delaysOfBusyNodesDoNotCount`, `PacerTest`, `SyncPacerTest` | Obsolete | Their rules are gone. `InFlightLimitTest`, `GatewayLimitTest`, `SlowNodeTest` and `CycleTest` cover the new ones. `CycleTest` checks deadlines, not the pause of a saturated loop. |
| `ChunkCacheTest` | As strict | `CachedReaderTest` compares the data too, and pins the reads. The simulated directory has no page cache. |
| `RecordingClient` | As strict | A later page of a listing may fail with `HISTORY_CHANGED`, but only if a timeline has started during the listing. |
| `PartitionOutageTest.keyedTransactionThatLeft...` | As strict | Its healthy commit is 2 s later. The old form also passes at 877a3e5a (run). |
| `ReadConsistencyTest.changesBeyondTheUndoBudget...` | As strict | 60 commits replace 80, and it still requires exactly one snapshot that is too old. |
| `ReadPacerTest.failureEndsOnlyItsOwnGroup` | As strict | The groups may finish in either order. The job after the failures must still be dropped. |
| `RestoreTest`, `StatusAccuracyTest`, `store_backup_race`, `machine_snapshot partition`, `drainUnderLoad...`, `nodeWithAHungDisk...`, `SegmentRecyclingTest`, `StateSnapshotTest` | As strict | Their staging changed, and their final assertions did not. |
| `ExpiryWorkload`, `SimulatedCluster.hasNewHistory` | As strict | A recovery excuses only the partitions that overlap the recovered one. |
| `machine_snapshot --same-inode`, `trust_disk_expires_commits`, `trust_disk_reports_restart`, `P3.chain`, `RecoveryNumberTest`, `RevocationTest`, `concurrentCommandsLeaveEnoughNodes`, `timeoutFollows...`, `DataFormatTest`, `BlockedProcessTest`, HTTP `MemoryLimitTest` and `RequestTest` | Stricter | Each accepts fewer outcomes. |
| `slow_node_link --steady`, `rebuild_starts_again --slow-link` | Unchanged | They became `fixed` without a change of their scripts. |
| The simulator's other changes | Stricter | It adds splits, starved CPUs, backups, unprepared copies and the calls of closed clients. No fault became less likely to be chosen. |

The remaining changes only add tests, or follow a signature. `.ci/run` ran only open fault cases, and now runs none, so the fixed cases run only by hand.

### The slow link

One node of three is limited to 2 MiB/s, and gets one commit of 12 MiB. The test requires that each of 100 small commits takes less than 2.5 s, and that the node then leads nothing.

| The limit applies to | Later load | Slowest commit | Leaderships at the end |
|---|---|---|---|
| Each connection (the old test) | None | 8.7 s | 2 |
| Each connection | 2 MB/s | 8.8 s | 1 |
| All connections together | None | 1.8 s | 2 |
| All connections together (the new test) | 2 MB/s | 1.9 s | 0 |

So the new rule for slow nodes has a cost: where a network limits each connection and not the machine, a small commit can wait for a large one for 9 s.

With a shared limit on all three nodes, `overloadOfAllLinksMovesNoLeadership` sees 4 leadership transfers instead of none. So each of the two tests passes only with its own kind of limit,
and an equal overload can move leaderships. Both results are open.

### Programs of c0ce3aa5

These ran unchanged with the libraries and a three-node cluster of 877a3e5a. The snippets got only their imports and a main function.

| Program | Result |
|---|---|
| The README's Java program | It compiles for Java 17 without a deprecation warning, and exits with 0. It closes its client at once, so it printed the record only with a pause added. |
| The first program of `docs/python-client.md` (the README has none) | It prints its record, with and without zstd. |
| The Java and Python example hosts | Five hosts in turn served four inboxes; two were killed and two paused. All 800 replies were right and in order, and both paused hosts were fenced. |
| `bin/tandem demo` of 877a3e5a | It passed with 74,067 exchanges. |

## A third review

Its reviewer had written none of these changes.

| Deleted script | Verdict | Reason |
|---|---|---|
| `client_selection.py` | Narrower, restored | It was no case, and only chose the client for three cases with `--old-client`. `SocketSessionTest.clientOfProtocol1IsRefusedWithTheRemedy` replaces those. But no other line ran `timed_out_commit_duplicates.py --native`, which now runs with the current client. |
| `revoked_token_creates_incarnation.py` | Stricter | It looked for a log line of a mechanism that is gone. `revoked_token_recovers_moved_node.py` has the same steps, and requires the refusals and unchanged members. |
| `old_client_accepts_wrong_history.py` | Obsolete | It was an open case, and its client is refused now. `release_positions.py` checks the stored positions of 0.2.0 after the same reboot and restore. Its control, with 1,024 partitions, was in no list; `first_position_after_restore.py` has that size, and `restore_follow.py` that restore. |

| Weaker test | Now |
|---|---|
| Fault cases without compression | A record under 256 bytes is never compressed, and a search of the `loss` and `answers` scripts found few with larger ones. Three write theirs through HTTP or the command line, and run again with `--zstd`. The others use the Python client, mostly to fill segments or to find records in the log, and stay uncompressed. |
| Scripted tests without the cycle and compression | `CommitStepCrashTest` has a sweep on busy nodes with both. We also ran 105 of about 150 classes once with both defaults. The tests of the commit protocol, reads and recoveries passed. 92 of 1,367 tests failed, nearly all in classes that fill disks or search the log for a record's bytes; the three others that we read depend on a size or a time. Idle nodes hardly use the cycle, so that run says little about it. |
| `PlannedRestartTest` | It requires 12 and 12 leaderships again. |
| `InconsistentLeader`, `PlacementTest.growthIsEven...`, `SessionFlowTest.busyLoopHolds...` | Unchanged. They give up progress during endless crashes, and two bounds that the new designs replace. |
| `SlowLinkLeaderTest` | Its old form still fails, and the README lists both effects. |

`running_machine_revert.py` had stopped staging, because its emulated guest is a slow node and so led nothing. The script now drains the leaderships of the two other nodes, so the guest leads all six partitions instead of two.
`--follower` reverts a guest that leads none. The final assertions are unchanged.

Two checks of the simulator were wrong, and failed seeds in which the product was right.

| Check | Correction |
|---|---|
| A commit may get `HISTORY_CHANGED` only if it has several partitions | The children of a pending split are several. |
| An object keeps its position until a final error | That error also counts if an earlier call of the object reports it after a later one has timed out. |

## A fourth review

It covers every hunk since 9bb69da8 that removes a line from a test, a rig, the checker or the simulator. Its reviewer had written none of them, but did write the restorations.

| Weaker test | What it missed | Now |
|---|---|---|
| `Workload.issueProbe`, `RecordingClient` | Every client's probe could get an outage error in a healthy cluster, and such an error could release any client's position. | Both apply only to clients with `failFast`. |
| `PrefixWorkload` | All seeds had 100 streams instead of 300, although only those with a small memory pool refuse that many follows. | The other five sixths have 300 again. |
| `ClusterSizeTest` | The new default halved its partitions under the same limit of idle frames. | It states 4 partitions per node. |
| `bin/test-operations` | Its split mode splits the partitions 0 to 47, and `init` had the new default. | It states 48. |
| `mixed_retention`, `stalled_follow_not_reported`, `record_rate_counts_catch_up`, `cloned_empty_disk`, `local_cluster_power_loss` | They form their own clusters, whose partition count had come to depend on the machine's cores. | They state 48. |
| `in_doubt_pins_log` | It no longer staged. A pipelining sender's partition now votes last, and aborts alone in an outage. | The exchange at the second kill has no predecessor, and that node is paused before it. The final assertions are unchanged. |
| `abandoned_read_barriers` | It no longer staged either, because its one participant now aborts alone in an outage even if no write waits. | The broadcast has a second participant, so both vote first. The final assertions are unchanged. |
| `in_doubt_exhausts_leader_memory` | The same change could have removed its trigger unnoticed. | It asserts that transactions are in doubt. |

| Test | Verdict | Reason |
|---|---|---|
| The checker's `HALF_VISIBLE` for listings | Narrower, as the rule allows | Only a later page with equal offsets is exempt, as the guarantees say, and a trim must still justify its first offset. The exemption has no unit test. |
| `OrderChecks`, `RecordingClient.isAllowedHistoryChange` | As strict | A test pins both orders of the final error. A split of the sender's partition no longer excuses a commit that still has one partition. |
| `running_machine_revert.py` | As strict | Both roles have the same final assertions. A node that leads some partitions and follows others is no longer staged. |
| `MemoryPlanTest` and the counter `partition.memory_short` | Slightly weaker | The test asserts the shortage itself, and still the follows that the cache makes room for. But the seeds' idle check no longer sees that an idle archiver makes a pool of 1 to 4 MiB short. |
| `LargeReadFairnessTest` | As strict, but narrower | `DiskFetchQueueTest` has the same bound for each read instead of the average. It does not show that a real catch-up uses that queue. |
| `PlacementTest`, `SplitTest` | As strict | The counts and the limit of moves halve with the default, and remain exact. `SplitTest` still doubles its partitions, with 13 splits instead of 26. |
| `AgentHostTest`, Python's tests of the example host, and three fault cases | As strict | Each input still needs one reply. The fence and the unknown outcomes have moved to the tests of consumer groups. No Python test loses the owner's cursor in a recovery any more; one loses it in an expiry. |
| `ClientCommitTest` (2), `PartitionOutageTest`, `ReplayDamageTest`, `BackupRestoreTest`, `UnknownCodeTest`, `GatewayFuzzTarget`, `LastVoterTest` | As strict | Their staging follows a new rule, and their expected results are as exact. |
| The model's last phase | As strict in safety | It has 100 rounds instead of 30, and also waits for the children of a split. |
| `ArchitectureTest` | Narrower | `TimeSyntax` may read the wall clock. |
| `ClientConnectionTest`, `CommitStepCrashTest`, `PlannedRestartTest`, the wire vectors, `packaging/test-archive`, the simulator's faults | Stricter | Each has a lower bound, more assertions or more faults. |

## A test that relied on a placement

`LogCleanerTest.addedNodeFreesTheDisksOfAFullCluster` failed after a change of timing in the cleaner. Its 48 streams gave the 12 partitions 0 to 8 streams each, and the moves happened to take
only 5 streams off one node. The test then appended 10% of the quota, so that node was really full. It now gives each partition 4 streams, with the same sizes, limits and assertions.
A review judged that input easier, and the old test not wrong. So the old input stays as a disabled test, and it is a known issue that moves ignore the sizes of replicas.

The same review found that 340182a7 let the seeds accept a follower that applies at only half of its leader's rate. That commit is reverted, and its seed, 9002875, is a known issue.

## A full disk that the cleaner frees

a4f88f39 changed `CommitOutcomeTest.commitThatAFullDiskRefusesNamesTheDisk`. A reviewer (a model) that did not write the change read it, and ran no mutation.

**Verdict: as strict in what the test claims, and narrower in one side effect.** The old test was wrong: it assumed that a disk stays full after one refusal, although the cleaner may free a segment.

- Every filling commit that is refused still needs the exact error, and the test still ends only with that error from a `fail_fast` commit. Each such commit still follows a pending one of its sender.
- A `fail_fast` commit that waits, or that always succeeds, still fails the test, through its timeout of 120 s. Any other status fails at once.
- The old test also failed if one small commit was accepted on a disk that stayed full. The new one takes any 200 for a freed segment, so it would miss a refusal that lapses only sometimes.
  `FullDiskTest.cursorCommitsDoNotUseTheReserve` checks deterministically that small commits do not use up a full disk.

## Changes after a4f88f39

A reviewer (a model) read every test, fault case, rig and simulator rule that others had changed or deleted up to eeb327bf, and ran no mutation.

| Test | Verdict | Reason |
|---|---|---|
| `SlowNodeTest.severalSlowNodesShedTheirWorkOnlyToFastOnes` | Weakened twice, and restored | It allowed moves for load, and then one return per two moves. 0b5e8f99 fixed the product, and the test again allows no transfer. |
| `BackupModel.checkRestore` | Slightly weaker | A longer key window holds only for later keys, so the old model was wrong. The new one also skips later keys that are older than the first window. Only seeds with a key window of seconds are affected. |
| `FailureDetectionTest.gracefulStopHandsOverEveryLeadership` | Weaker for its old input | Directly after a commit it allows 5 and 7 leaderships. The exact 6 and 6 failed on 5 of 80 seeds at a4f88f39 too, by the author's count, and is now asserted on three seeds after 300 ms. |
| `LeaderLoadTest` | Slightly weaker | This test is newer than a4f88f39. The loads may be in any order and the rates are doubled, but the wait is shorter. |
| Four cases in `storage/`, and the rig of the disk cases | As strict in their verdicts | They wait 200 s instead of 90 s or 30 s for a preferred leader, before the fault. So they no longer notice a slow return of leaderships. |
| `bin/test` and `testing/faults/run` | Narrower | They turn the warm-up off, which is on by default. `WarmUpTest` runs it without a real node. The audit runs with it. |
| `LogCleanerTest.denseSegmentsAreCompactedByThePredictedPressure` | As strict | It measures before the first copy, against a lower limit, and still needs the copies. |
| `FollowTest.clientCountIsLimited`, `connection_limit_per_loop.py`, `MemoryLimitTest`, `StalledCallerTest`, `BrowserTest`, `LastVoterTest` (2) | As strict | Their staging follows a new rule. `ViewerTest` has every assertion of the deleted test. |
| The simulator's final probe | As strict | A new object after an unknown outcome is a second transaction, so its duplicate was the simulator's own. |
| `RecordingClient.hasFailedFast`, the audit's retryable errors | As strict for old faults | They accept only a quota's refusal and the end of a follow at a split, which new faults cause. |
| `cancelled_keyless_retry_loses_position.py` | As strict | A run that stages nothing now exits with 2 instead of 1, and still does not pass. |
| The merged rigs, the five mutations, `RecordMoverTest` | As strict | Each case keeps its memory and its link. Each mutation removes the same check. |
| `restored_manifest_deletes_segments.py` | As strict | A start may now delete segments that were allocated ahead and contain only zeros. The case ignores only those, and newly needs a healthy node and every record. |
| `MonitorTest.readsSocketsOfThisProcess` | As strict in its assertions | It takes up to 10 more samples to find its socket. The cause of its one failure is a guess. |
| `KilledReleaseTest`, `DataFormatTest` | Stricter | They have data of format 8 with more features. The older archives are unchanged. |
| TypeScript's `security.test.ts` | Narrower | The reviewer's own change. It gets the quota's error with `failFast`, and `gateway.test.ts` has the timeout, against a scripted gateway. |
| `ClassPreloaderTest`, `SlowNodeTest.oldNodesOfAGrowingClusterAreNotSlowBesideIdleOnes` | Deleted with their code | The warm-up replaces the first, and the second left with the revert of its rule. |
| `WallClockSamplesTest`, `VarintTest`, `PlannedRestartTest`, the audit's workload | Stricter | They have exact bounds, more inputs or more clients. |

The same review read the server's changes for losses and wrong answers, and found none in the cache of evicted streams, the shared checkpoints, the held successors, the cleaner's bursts, quotas or token expiry. That is a reading, and no proof.
One real node was killed during its warm-up and started again, initialized during the next one, and stopped during a third. Its streams, commit counters and continuity directory had nothing of the private cluster, and no port, descriptor or mapping remained.

It found two faults in the TypeScript client, which `gateway.test.ts` now covers. A commit was written after it had reported `QUOTA_EXCEEDED`. And a keyed transaction that had failed fast repeated that error forever when it was committed again.
The first fix had a fault of its own, which a test with random timeouts found in 10 of 60 senders: a dropped successor whose call had timed out returned the old error at its retry, so later retries overtook it. It now starts again.

## Segments that were never written

`restored_manifest_deletes_segments.py` failed on 696128c4, because a start deleted 2 of 16 segments. Since 001fcbbf the log allocates up to four segments ahead, and a start with an older manifest keeps one after the last that has a batch.
The case writes 13 segments, so by the code and the counts those two were empty; that run's files were not kept. The case now counts only segments with a nonzero byte, and also requires a healthy node that returns every record. Nobody has reviewed this change.
