# Review of changed tests

An independent reviewer (a model) read every line that was removed from a test, the simulator or a fault script between 8fe76806 and 2e89cc70,
and ran all mutations. It also decided the points that the [release audit](release-audit.md#tests-that-accept-more-than-before) had left open.
No edit hid a lost record. One hid a wrong order, and three had cost coverage.

## Tests that the authors of fixes changed

| Test | Verdict |
|---|---|
| `ClusterSizeTest.survivorsShare…` | **Loosened** to 12 of 20 seeds, and strict again; see [below](#uneven-leaderships). |
| `OldDiskFaults.cloneNode` | **Narrowed.** Every clone had got a continuity file. Half of them lack it again. |
| `RecoveryOperator` | **Too wide.** It allowed a new history in any leaderless group of a lost node. It now excludes a group with a majority that has proof. |
| `FullLeaderDiskTest` | Stricter. For a time one of 10 seeds sufficed, but all must pass now. Its smaller chunks fit the test's log buffer of 256 KiB; real nodes have at least 32 MiB. |
| `RequestIsolationTest` | New since 8fe76806. Both edits only make its trigger certain. |
| `RecordingClient`, `ExpiryWorkload`, `RecoveryTest` | They accept unknown outcomes only for commits that span an operator's recovery, as documented. That `trust-disk` expires commits although it has lost nothing was already listed as a known issue. Duplicates are no longer accepted. |
| `SocketSessionTest` | Right. The node must still close the session, and may only send relay frames before. One identity now has only one connection. |
| `PartitionMemoryTest` | Right. It expects one load instead of three, and still fails without the eviction after a read. |
| `LogUsageTest` | Rewritten for another algorithm, with all three earlier properties. |
| `StoreDamageTest.lastCopies…` | Stricter. The log can have holes now, so it checks the whole range. |
| `FollowTest` | Right. The old test required the bug that a stalled caller aborts a reader. |
| `GatewayBalanceTest` | Right. With 24 clients, 11 of 50 seeds at 8fe76806 and 1 of 50 now end at 7, 8 and 9, which is within the documented 25%. With 18, all 50 are even in both builds. |
| All others | Changed signatures or staging, and no weaker assertion. |

### Uneven leaderships

The product had not changed: 177 of 200 seeds were even at 8fe76806, and 184 at b4a894ab. The first guess was long simulated delays, but a seed failed with short ones too.
The second was a cluster that had only just started, but 38 of 400 seeds were uneven after a wait.

A survivor denies a pre-vote until it has noticed the kill itself. The retry takes at least 25 ms, and the next rank campaigns after 20 ms. With a slower link between the survivors, 400 of 400 seeds
are even, and the test now requires that of every seed. The timing was left, because nothing promises an even share.

## Fault scripts

The testers' 188 files were compared with their copies as syntax trees. Apart from lint corrections and added options, these differ:

| Script | Verdict |
|---|---|
| `commit_before_observed.py` | **Restaged.** The HTTP caller passes a timestamp now. Without it, 718 of 7,086 pairs are still inverted, by up to 86 ms; a shorter run had none in 656. That form [cannot be fixed](../bugs/commits/commit-before-observed-transaction.md), and is now an open case and a known issue. |
| `restore_after_one_reboot.py` | It follows a changed procedure, and keeps the old one as an option. At 8fe76806 the old one needed no operator, so this is a [cost of a fix](../bugs/recovery/restore-after-one-reboot.md). The changelog now has the step. |
| `record_rate_counts_catch_up.py`, `read_mixes_histories.py`, `pending_commit_over_recovery.py`, `recover_dry_run.py`, `reused_address.py` | Right. Each still shows its bug on 8fe76806. |
| `placeholder_served.py` | Right to accept `RECORD_DAMAGED`, since no copy is intact. Its control accepted that too, and now needs the record. |

## Tests that the fixes for tokens changed

An independent tester (a model) checked the edits of 2bc47bd3 and 4c48769d.

| Test | Verdict |
|---|---|
| `ReusedIdTest.otherTokenLearnsNoOffset` | As strict. The other token now has another id, and the test requires its own result and record. An earlier token can still match an id, which the tests for other content cover. |
| `TokenClusterTest.restartedNodeKnowsTheTokens…` | As strict. The refusal names the token, so the lone node has authenticated it. The listing and the revoked token's refusal are still checked. |
| `revoked_token_creates_incarnation.py` | The edit changed only the staging. But the command no longer reached the check that it was written for, and since f97abf25 it changes nothing without `--accept-data-loss`. It now also runs with that option. The earlier form waits for a token's `status` at a lone node, which is refused by design. |
| `RevocationTest.tokenCannotRecoverAnIsolatedNode`, `tokenDeclaresNoNodeLost…` | **Weakened without an edit.** The new refusal has the expected words, so both passed with `requireSecret` disabled. Both cases of `tokenCannotRecoverHalfOfACluster` fail then. |

## Later changes

Another independent tester (a model) checked these.

| Test | Verdict |
|---|---|
| `remount_two_volumes.py` at 39c9adfb | Right to follow `status`. Both modes fail on the commit before, and the control passes there. Mounting both volumes still stops partitions until the operator mounts what `status` names, so the fix changed the advice and not that wait. The control's timeout had been **loosened** to 240 s, and is 30 s again. The case now also checks records that a volume lacks. |
| `UnmountedVolumeTest.adviceEndsTheWait…` | **Too wide.** It had no reboots, and mounted a disk when told to start a node, so it could not show [wrong advice](../bugs/recovery/remounted-volumes.md). |
| `version-7.tsv` at fbafb998 | Right. The bytes are the same, and only the decoded text changed, from `true` to `VERIFIED`. No line has the new value 2; `RestoreTest` stores and reads it. |

## Earlier points

| Point | Result |
|---|---|
| Three damage tests require a wait | Right. The replicas [cannot tell](../decisions/indistinguishable-losses.md) that state from one in which going on loses records. |
| Simulated operators can hide hangs | `trust-disk` for a lost entry now needs an injected fault on the disk that lacks it. `recover` needs the rebuild delay to have elapsed. |
| One raised epoch excused `HISTORY_CHANGED` on all streams | Each such stream of an intact partition must have a raised epoch in a store at the end. |
| `storedAdvanceClockRaisesLaterProposals` was deleted | Restored in `LegacyEntryTest`, because only old logs have that operation. `CeilingTest` covers its successor. |
| `RecoveryWorkload` allows 100 ms | Right, because a timestamp can lead by that much. None of 4,000 seeds needed the exemption at all. |
| The idle check ran in 1 of 16 cases | Already restored before 8fe76806. |
| The minimum of unstored bytes was raised | Right. It is at most 17 KB, and real nodes have megabytes. |
| `PlacementTest` allows a group in one zone | Right. It does so only at the documented limit of three times the mean. |
| Two fixes had no test | `RetentionIndexTest.cutoffThatIsSubtracted…` and `StreamCacheTest`. Like `LegacyEntryTest`, each failed with its rule removed. |
| Browser and curl tests skip | Right. `.ci/run` installs both programs or fails, and a skip elsewhere is printed. |

With the stricter checks, seeds 1 to 4,000 passed. The operators ran `trust-disk` for lost entries 10 times, and `recover` 3 times.
Of seeds 5,100,001 to 5,108,000 at 9288ed30, one failed like 4,010,657 below, and one found [a bug](../bugs/recovery/key-between-recoveries.md).

## Two checks that were too narrow

| Seeds at 2e89cc70 | Why the product was right |
|---|---|
| 4,002,866 and 4,012,166 | A commit wrote to two intact partitions, and its coordinator was recovered. That may have lost a vote after one participant had published, so the outcome is unknown. The check now counts that coordinator. |
| 4,010,657 | `trust-disk --all` met a replica without proof that was cut off from its leader. It cannot know of that leader, and starts a new history. The records are still checked in full. |

## Mutations

43 of 44 were detected at b4a894ab. Those that need seeds took at most 801, and seeds 1 to 850 pass without a mutation.

`vote-needs-proof` did not remove the rule that it names, not even at 8fe76806. It changed only the issuing of proofs. Seeds then failed for lack of progress, and the run was stopped after 6 minutes at 14 GB.
It now changes the election, and the Raft tests report lost entries.

## Second review, from 2e89cc70 to 0b64b58d

Another independent reviewer (a model) read the edits that removed lines from tests, checkers and scripts, including those above. None hid a lost record.
It also confirmed the first reviewer's suspicion that a recovery [ends unrelated follows](../bugs/recovery/recovery-ends-unrelated-follow.md).

| Edit | Verdict |
|---|---|
| The simulated operators and raised epochs (ae5e0ea5) | Stricter. The rebuild delay counts from the start of the run, and an injected fault on a disk excuses any of its lost entries, so both are still coarse. |
| `RecordingClient` (5c1215bb) | Wider, and right. It accepts only an unknown outcome, and only if the coordinator was recovered during the call. |
| `DiskTrustOperator` (3f5d3471) | Wider, and within the guarantees. It covers every group with a leaderless replica without proof while the command runs, even if the command does not reach that replica. |
| The audit's checker and faults | Stricter. A pause now excuses only one socket in each direction. The check of a revoked token's writes has moved into the checker, and has a planted fault. |
| `vote-needs-proof`, `ClusterSizeTest` | Right. The earlier check for leaderless partitions remains as its own test. |
| `ReusedIdTest.otherTokenLearnsNoOffset` | Right. Another token now has another client id, and the other tests of that class cover equal ids. |
| `LeaderFollowMemoryTest`, `test_reopened_follow_repeats_its_timeline` | Right. Each follows a changed size or frame. |
| `TokenClusterTest`, `revoked_token_creates_incarnation.py` | Right. Both still require that the node knows the token. The script now also tries `--accept-data-loss`. |
| `revocation_lost_in_crash.py` | **Loosened.** It accepted 503, which a cut-off node also gives after losing the revocation. A node that has confirmed must end with 401 again. |
| `remount_two_volumes.py` | **Another requirement.** Mounting both volumes must no longer suffice, but following `status` must. The limit of 30 s now applies to availability, and all records are still checked. |
| `BootstrapTest` | Rewritten for another rule of choosing a cluster. The members now share the join list, and an ambiguous list must join nothing. |
| Three cases of `LogDamageTest`, `vanished_tail.py` | Right. One bit no longer imitates a torn write. The original damage is the case `--one-bit`, and two bits remain an open case. |
| `restore_follow.py --running-only` | Right. The whole check remains as an open case. |
| The audit reopens follows after a new timeline (ae568d38, a later commit) | Right. The protocol requires it, and any other end of a follow is still recorded as an error. |
| `PartitionMemoryTest.formerLeaderReleasesItsTransactions` | Left as it is. `System.gc()` returns only after a whole collection, and no option of the build disables it. It passed with Serial, G1 and ZGC. |
| All others | Added cases, options or checks, or changed signatures. |

`power_loss.py --one-node` restarted its node with two join addresses that it had never had, so the node rightly waited. It now keeps its list.

One of seeds 7,300,001 to 7,301,500 failed on a build between 41c2be9c and a6507cbc, and is unexplained. A clone's disk replaced that of its running original, and was then refused as another copy of the cluster
until the run ended. The other nodes were healthy. That seed, 7,300,504, passes at bd3577b7, but we know of no change that fixes the cause.

## A count of checkpoints that depended on the schedule

`PartitionMemoryTest.limitCountsTheCopiesOfCursorsInACheckpointsBatch` counted 21 checkpoints, not 22, after a change to the join protocol had shifted the simulated schedule.
Its arithmetic assumed that a requested checkpoint includes no later stream, which the product does not promise. It now lets each checkpoint start before
the next commit, and requires the same count. It passes with seeds 1 to 3, and fails if one of the two copies is not counted.

## An unsynced position that depended on a race

`DataDirectoryTest.partsAreConcatenatedWithoutChangingTheirIndexes` failed once in CI, because its record was already synced. The real writer also writes records
that nobody asked to sync, 20 ms after its start or its last batch. The assertion moved to `MemoryStorageTest`, which runs the same log without that thread.
