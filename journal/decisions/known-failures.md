# Known failures as tests

## Problem

Random seeds find what they happen to reach. Two lists name failures that are known to be possible: the
mistakes in this protocol's earlier drafts, and bugs that other logs and databases have shipped. Each should
be a test that a reader can follow, and that does not depend on a lucky seed.

## Decision

| Option | Verdict |
|---|---|
| Operations applied directly to `PartitionState` | Exact, but it skips the leader's half of the protocol, where most of these bugs were. Used only for ties. |
| Leaders with a fake messenger and a fake log | Any order of messages, but the tests would break with every change to the internals. |
| A simulated cluster with one replica per partition (chosen) | A one-way cut then holds exactly one message of the protocol until the network heals. The tests see only what a client sees. |

`RawClient` writes frames itself, for what the Java client never does, such as moving its watermark past an
unfinished transaction. Faults of replicated nodes use three replicas. Unless a row names another place, the
classes are in `simulator.scenarios`.

## Mistakes in earlier drafts

| Mistake | Test |
|---|---|
| A partition forgot a commit once the client had given up on it | `DelayedMessageTest.participantRemembersACommitThatItsClientGaveUpOn` |
| A waiting successor could not be aborted, so a dead partition froze healthy streams | `DelayedMessageTest.deadPartitionDoesNotBlockTheStreamsOfAWaitingSuccessor` |
| An expected offset was checked but not reserved | `DelayedMessageTest.laterTransactionCannotTakeAnExpectedOffset` |
| The coordinator answered a duplicate key on its own | `DelayedMessageTest.duplicateKeyIsAnsweredOnlyOnceTheOriginalIsVisibleEverywhere` |
| One leader's clock moved the horizon | `NodeFaultTest.leaderWithAFutureClockExpiresNoTransaction` |
| The client dropped an id from the middle of a chain | `client.ClientCommitTest.keepsOrderAroundAFinishedDuplicateInTheMiddleOfAChain`, `keepsATimedOutIdInItsChainAndBelowTheWatermark` |
| A snapshot waited only once | `DelayedMessageTest.snapshotWaitsForATransactionThatIsVisibleInAnotherStream`, `snapshotWaitsForATransactionThatBeganAfterItsFirstPhase` |
| Equal timestamps were published in any order | `PublishOrderTest.equalTimestampsArePublishedInOrderOfId` |
| A keyed retry failed on its own first copy's offset | `DelayedMessageTest.keyedRetryIgnoresTheOffsetThatItsFirstCopyTook` |
| A delete did not wait for a yes vote | `DelayedMessageTest.deleteWaitsForATransactionThatHasVotedYes` |

## Failures of other systems

| Report | Failure | Test |
|---|---|---|
| Jepsen, Bufstream and Kafka | A late message decided the next transaction | `DelayedMessageTest.oldMessagesDoNotChangeTheNextTransaction` |
| The same | Wrong offsets and lost writes with no fault | `cli.JavaClientClusterTest.returnsOffsetsInAppendOrderAndRecordsWithTheirMetadata`; `run.SeedRunTest` compares every acknowledged offset with the reads |
| Kafka KIP-890 | A write that came after its abort blocked readers | `DelayedMessageTest.prepareAfterAbortAndCleanupIsIgnored` |
| Jepsen, Redpanda | Readers disagreed on offsets, saw aborts, or saw a cycle | `run.SeedRunTest`, with kills and pauses. One order of all transactions, checked against what each client had seen, excludes cycles. |
| Redpanda 3501 | The retry of a commit reported failure | `DelayedMessageTest.retryOnAnotherNodeReturnsTheOriginalOffsets` |
| Redpanda 6018 | Two elections at once lost a write | `CommitCrashSweepTest`, `cluster.CommitStepCrashTest` |
| Redpanda 5090 | A new leader took its own log for committed | `NodeFaultTest.uncommittedTailOfALeaderIsNeverVisible` |
| CockroachDB 37784 | Recovery took a finished part for a missing one | `DelayedMessageTest.participantRemembersACommitThatItsClientGaveUpOn` |
| CockroachDB 48301 | A timeout undid a commit | `DelayedMessageTest.timeoutThatRacesTheLastPrepareGivesOneOutcome` |
| Pulsar 5218 | The retry of a failed write was dropped as a duplicate | `DelayedMessageTest.abortedTransactionIsInvisibleAndDoesNotConsumeItsKey` |
| NATS 6486 | Replicas expired ids at different points | `NodeFaultTest.replicaThatRestartsPastTheHorizonHasTheSameState` |
| Pulsar 19814 | Redelivery showed aborted records | `DelayedMessageTest.abortedTransactionIsInvisibleAndDoesNotConsumeItsKey`: live and resumed follows, catch-up, read, stat and list |
| Jepsen, NATS | Writes were acknowledged before their sync | `NodeFaultTest.acknowledgedRecordsSurvivePowerLossOnOneNodeAndOnAll` |
| NATS 7549, 7556 | Damage on one replica spread to the others | `NodeFaultTest.damagedPreferredLeaderLosesNoRecord` (log, store); `storage.RedundantFileTest` (manifest, metadata); `DiskLifeCycleTest.damagedRecordIsNeverServedAndIsRepaired` |
| NATS 7545 | Membership changes during a partition lost writes | `NodeFaultTest.replicasMoveThroughKillsAndPartitions` |
| Jepsen, TigerBeetle | One failed node raised latency; retries never ended | `NodeFaultTest.frozenFollowerDelaysNoCommit`, `deadlineWithoutAnAnswerReportsAnUnknownOutcome` |
| The same | Upgrades crashed nodes | An upgrade under load is not testable until there is a second release. `NodeFaultTest.rollingRestartUnderLoadDelaysNoCommitForLong` runs the procedure with one version, `cluster.UpgradeTest` the format levels, and `cli.DataFormatTest` opens an earlier build's data. |
| Jepsen, etcd | A paused lock holder still wrote; position zero was special | `examples.AgentHostTest.fencesAPausedHostThatResumes`; `cli.JavaClientClusterTest.followsAndReadsFromEveryPosition` |
| etcd 17529 | A starved watch skipped compacted events | `FollowRecoveryTest.trimPastAStalledFollowOnAFullConnectionIsAnError` |
| etcd 15271, 20221 | A resumed watch went backwards | `FollowRecoveryTest.followThatResumesOnALaggingNodeRepeatsNothing` |
| TiKV 16429 | An idle group stayed without a leader | `NodeFaultTest.idlePartitionAcceptsWritesAsItsLeadersLinksAreCut` |
| Go 16481 | Closed streams leaked the connection's credit | `FollowRecoveryTest.followsThatAreCancelledDuringDeliveryReturnTheirCreditAndState`; memory in [follows.md](follows.md) |

## Bugs found

No row above failed. Four bugs came from reading the code with two questions that the simulator never asks.

**What if a client sends one sequence twice, with different streams?** The Java client never does, so no
seed does. A partition then knows the id in a different role than its peer assumes.

| Effect | Fix |
|---|---|
| Offsets were reported to a participant, whose leader stopped with an index out of bounds. The mutated-frame test hit this in its first run too. | A participant answers that it has settled |
| Two coordinators each waited for the other's vote, and their streams were blocked for every client, for ever | A query says whether it comes from a coordinator. A second coordinator votes no. |
| A coordinator waited for ever for offsets from a participant that had settled the earlier use | That participant votes no, and the coordinator settles without its offsets |

The reused sequence itself could still be half visible; [duplicate-requests.md](duplicate-requests.md) has that fix and the test.
In the last fix the result waits for the `SETTLE` to be logged: a deposed coordinator gets the same no vote,
and answering at once would report offsets of 0.

**What if a checkpoint lands between the two walks of a retention pass?** The first walk measured a stream's
excess over `max_stream_bytes`. The checkpoint stored an earlier trim, and the second walk cut the same
number of bytes again, from records that the rule should keep. A pass now reads the excess and the records from one
snapshot of the store (`RetentionIndexTest` in `server`).

## Do the tests detect anything?

Each `SafetyRule` was removed in turn. The scenario that is named after the rule's mistake failed for
`FORGET_ONLY_SETTLED`, `NEVER_LOG_OBSOLETE_ID`, `DUPLICATE_ONLY_AFTER_SETTLE`,
`EXPECTED_OFFSET_RESERVES_STREAM`, `PUBLISH_WAITS_FOR_LOWER_PROPOSALS` and
`ACKNOWLEDGE_AFTER_ALL_PUBLISHED`. The power loss scenario **passed** without `SYNC_BEFORE_ACKNOWLEDGE`: a
0.5 ms sync finished before the acknowledgement reached the client anyway. With syncs of 100 ms it fails. The
other five rules have no row above, and no held-message or node fault scenario detects their removal; seeds do
([simulator.md](simulator.md)).

The crash sweep passed at every step (`-Dsweep.stride=1`). That took 179 s on a busy machine at bdb6294, so the default
run samples the chain's steps. Jazzer ran 160,000 inputs of client frames in 7 minutes without a finding. That
was after the first fix above, and before the target also required every transaction to finish.

## Open

Found by reading, and not reproduced:

- Closing a connection sends one unsubscribe message per stream without waiting for the lane. A million
  255-byte names come close to the session's hard limit, past which the session is reset.
