package io.tandemlog.simulator.client;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.client.TransactionSeries;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Transmissions are written "data:sequence<previous". */
@SuppressWarnings("FutureReturnValueIgnored")
class ClientCommitTest extends ScriptedClientFixture {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);

  private final TandemClient client = connect(createBuilder());

  private List<CompletableFuture<CommitResult>> commitAll(String... data) {
    return Arrays.stream(data).map(text -> client.commit(createAppend("s", text).build())).toList();
  }

  @Test
  void sharesAFullWindowBetweenTheOldestAndTheOtherSenders() {
    setCommitWindow(1);
    commitAll("b".repeat(50).split(""));
    for (int index = 0; index < 50; index++) {
      client.commit(createAppend("quiet" + index, "q").build());
    }
    List<String> sent = new ArrayList<>();
    while (sent.size() < 40) {
      runUntilQuiet();
      ReceivedCommit commit = cluster.commits.removeFirst();
      sent.add(commit.data());
      commit.answerCommitted(0);
    }

    assertThat(sent).filteredOn("b"::equals).hasSizeBetween(19, 21);
  }

  @Test
  void chainsOnlyTheOrderedTransactionsOfOneSender() {
    commitAll("a", "b");
    client.commit(createAppend("other", "c").build());
    client.commit(createAppend("s", "d").ordered(false).build());
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1", "c:3<0", "d:4<0");
    sent.get(0).answerCommitted(7);
    runUntilQuiet();

    commitAll("e");
    ReceivedCommit last = expectCommits("e:5<2").getFirst();
    assertThat(TaggedFields.read(last.trailer()).findValue(FieldTag.COMMIT_PREVIOUS_SUBMIT))
        .extracting(Wire::readVarint)
        .isEqualTo(last.submitMicros() - sent.get(1).submitMicros());
    assertThat(last.watermark()).isEqualTo(2);
    assertThat(last.seenTimestamp()).isEqualTo(1007);
    assertThat(last.submitMicros()).isGreaterThan(sent.get(3).submitMicros());
  }

  @Test
  void resendsTheSameIdsInOrderAfterAReconnect() {
    commitAll("a", "b", "c");
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1", "c:3<2");
    cluster.getGateway().close();
    assertThat(expectCommits("a:1<0", "b:2<1", "c:3<2"))
        .map(ReceivedCommit::submitMicros)
        .isEqualTo(sent.stream().map(ReceivedCommit::submitMicros).toList());
  }

  @Test
  void renumbersAChainAfterAConflictInOrderWithADoublingWindow() {
    commitAll("a", "b", "c", "d");
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1", "c:3<2", "d:4<3");
    sent.getFirst().answerAborted(ErrorCode.CONFLICT);
    sent.subList(1, 3).forEach(commit -> commit.answerAborted(ErrorCode.ABORTED));
    runUntilQuiet();
    commitAll("e");
    expectCommits();

    sent.get(3).answerAborted(ErrorCode.ABORTED);
    expectCommits("a:5<0").getFirst().answerCommitted(0);
    expectCommits("b:6<0", "c:7<6").forEach(commit -> commit.answerCommitted(1));
    expectCommits("d:8<0", "e:9<8");
  }

  @Test
  void keepsOrderAroundAFinishedDuplicateInTheMiddleOfAChain() {
    List<CompletableFuture<CommitResult>> results = commitAll("a", "b", "c");
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1", "c:3<2");
    sent.get(0).answerAborted(ErrorCode.ABORTED);
    sent.get(1).answerOffset(CommitStatus.DUPLICATE, 4);
    sent.get(2).answer(CommitStatus.RESEND);

    ReceivedCommit resent = expectCommits("c:3<1").getFirst();
    assertThat(resent.watermark()).isEqualTo(1);
    assertThat(await(results.get(1)).isDuplicate()).isTrue();
    resent.answerAborted(ErrorCode.ABORTED);
    expectCommits("a:4<0").getFirst().answerCommitted(5);
    expectCommits("c:5<0");
  }

  @Test
  void keepsATimedOutIdInItsChainAndBelowTheWatermark() {
    Transaction first = createAppend("s", "a").build();
    CompletableFuture<CommitResult> timedOut = client.commit(first, SHORT_TIMEOUT);
    ReceivedCommit sent = expectCommits("a:1<0").getFirst();
    assertThat(awaitError(timedOut).getCode()).isEqualTo(ErrorCode.TIMEOUT);
    assertThat(awaitError(timedOut).isOutcomeKnown()).isFalse();

    commitAll("b");
    assertThat(expectCommits("b:2<1").getFirst().watermark()).isEqualTo(1);
    CompletableFuture<CommitResult> retry = client.commit(first);
    expectCommits();
    sent.answerCommitted(3);
    assertThat(await(retry).getOffsets()).containsExactly(3);
    assertThat(await(client.commit(first)).getOffsets()).containsExactly(3);
    expectCommits();
  }

  @Test
  void retiresARefusedSequenceButNotBeforeItsSuccessorIsResolved() {
    commitAll("a", "b");
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1");
    sent.get(0).answerRefused(0);
    sent.get(1).answer(CommitStatus.RESEND);
    expectCommits("b:2<1").getFirst().answerRefused(0);
    expectCommits("b:2<1").getFirst().answerAborted(ErrorCode.ABORTED);
    assertThat(expectCommits("a:3<0").getFirst().watermark()).isEqualTo(3);
  }

  @Test
  void reportsFailedAtTheDeadlineOnlyIfNoTransmissionWasForwarded() {
    Set<String> forwarded = new HashSet<>();
    cluster.commitHandler =
        commit -> {
          if (commit.data().equals("forwarded") && forwarded.add(commit.data())) {
            commit.answer(CommitStatus.RESEND);
          } else {
            commit.answerRefused(0);
          }
        };
    Transaction refused = createAppend("s1", "refused").build();
    TandemException failure = awaitError(client.commit(refused, Duration.ofMillis(503)));
    assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failure.isOutcomeKnown()).isTrue();
    assertThat(failure.isRetryable()).isTrue();
    for (Transaction.Builder builder :
        List.of(createAppend("s2", "forwarded"), createAppend("s3", "x").idempotencyKey("k"))) {
      assertThat(awaitError(client.commit(builder.build(), SHORT_TIMEOUT)).isOutcomeKnown())
          .isFalse();
    }

    cluster.commitHandler = commit -> commit.answerCommitted(9);
    assertThat(await(client.commit(refused)).getOffset(0)).isEqualTo(9);
  }

  @Test
  void pipelinesAConditionOnTheSenderPastAFinalFailure() {
    commitAll("a");
    CompletableFuture<CommitResult> conditional =
        client.commit(createAppend("s", "b").expectOffset(5).build());
    commitAll("c");
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1", "c:3<2");
    ErrorDetail detail =
        new ErrorDetail(ErrorCode.CONDITION_FAILED, "is 1", "s", "expected_offset", 1);
    sent.get(1).answer(CommitStatus.ABORTED, detail::write);
    runUntilQuiet();
    commitAll("d");
    expectCommits("d:4<3");
    assertThat(awaitError(conditional))
        .returns("s", TandemException::getStream)
        .returns("expected_offset", TandemException::getCondition)
        .returns(1L, TandemException::getActualValue)
        .returns(true, TandemException::isOutcomeKnown)
        .returns(false, TandemException::isRetryable);
  }

  @Test
  void separatesAConditionOnAnotherStreamFromItsChanges() {
    client.commit(createAppend("other", "a").sender("s").build());
    client.commit(createAppend("other", "b").expectOffset(1).sender("s").build());
    commitAll("c");
    client.commit(createAppend("other", "d").sender("s").build());
    expectCommits("a:1<0").getFirst().answerCommitted(0);
    expectCommits("b:2<0", "c:3<2").forEach(commit -> commit.answerAborted(ErrorCode.CONFLICT));
    expectCommits("b:4<0").getFirst().answerCommitted(1);
    expectCommits("c:5<0", "d:6<5");
  }

  @Test
  void holdsACursorBehindARemovalOnAnotherStream() {
    client.commit(createAppend("s", "a").removeCursor("other", "old").build());
    client.commit(createAppend("s", "b").setCursor("other", "new", 1).build());
    expectCommits("a:1<0").getFirst().answerAborted(ErrorCode.STREAM_DELETED);
    expectCommits("b:2<0");
  }

  @Test
  void continuesASeriesAfterADeniedKeyedTransaction() {
    ErrorDetail denial = ErrorDetail.of(ErrorCode.PERMISSION_DENIED, "denied");
    cluster.commitHandler = commit -> commit.answer(CommitStatus.REFUSED, denial::write);
    TransactionSeries series = new TransactionSeries("s");
    Transaction keyed = series.createBuilder().append("s", "a").idempotencyKey("k").build();
    assertThat(awaitError(client.commit(keyed)).getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(series.isStopped()).isFalse();
  }

  @Test
  void reportsUnknownForADeniedTransactionWhoseKeyWasNotChecked() {
    ErrorDetail denial = ErrorDetail.of(ErrorCode.PERMISSION_DENIED, "denied");
    cluster.commitHandler = commit -> commit.answer(CommitStatus.REFUSED, denial::write);
    Transaction keyed = createAppend("s", "a").idempotencyKey("k").build();
    assertThat(awaitError(client.commit(keyed)).isOutcomeKnown()).isFalse();
    assertThat(awaitError(commitAll("b").getFirst()).isOutcomeKnown()).isTrue();

    cluster.commitHandler = commit -> commit.answerOffset(CommitStatus.DUPLICATE, 4);
    assertThat(await(client.commit(keyed)).getOffset(0)).isEqualTo(4);
  }

  @Test
  void finishesARetransmissionThatIsDenied() {
    var denied = commitAll("a").getFirst();
    expectCommits("a:1<0").getFirst().answer(CommitStatus.RESEND);
    ErrorDetail denial = ErrorDetail.of(ErrorCode.PERMISSION_DENIED, "denied");
    expectCommits("a:1<0").getFirst().answer(CommitStatus.REFUSED, denial::write);
    assertThat(awaitError(denied).isOutcomeKnown()).isFalse();

    commitAll("b");
    assertThat(expectCommits("b:2<0").getFirst().watermark()).isEqualTo(2);
  }

  @Test
  void reportsTheOriginalResultOfAMismatchedKey() {
    var result = client.commit(createAppend("s", "a").idempotencyKey("k").build());
    expectCommits("a:1<0").getFirst().answerOffset(CommitStatus.KEY_MISMATCH, 4);
    assertThat(awaitError(result).getCode()).isEqualTo(ErrorCode.KEY_MISMATCH);
    assertThat(awaitError(result).getOriginalResult().getOffsets()).containsExactly(4);
  }

  @Test
  void renumbersASequenceWhoseOnlyTransmissionExpired() {
    commitAll("a");
    expectCommits("a:1<0").getFirst().answer(CommitStatus.EXPIRED);
    expectCommits("a:2<0");
  }

  @Test
  void keepsItsClusterTimeWhenItReadsAPongLate() {
    client.setReading(false);
    scheduler.runFor(9 * SECOND);
    client.setReading(true);
    scheduler.runFor(10 * MILLISECOND);
    long clusterMicros = cluster.getGateway().getClusterMicros();
    commitAll("a");
    assertThat(expectCommits("a:1<0").getFirst().submitMicros() - clusterMicros)
        .isBetween(-50_000L, 50_000L);
  }

  @Test
  void learnsTheClusterTimeBeforeTheFirstCommitAfterASuspend() {
    scheduler.runFor(2 * SECOND + 50 * MILLISECOND);
    cluster.clockOffsetMicros = Duration.ofHours(2).toNanos() / 1000;
    long clusterMicros = cluster.getGateway().getClusterMicros();
    commitAll("a");
    assertThat(expectCommits("a:1<0").getFirst().submitMicros() - clusterMicros)
        .isBetween(-50_000L, 50_000L);
  }

  @Test
  void reportsTheAgeOfAKeyedCallAndEndsAtItsRefusal() {
    Transaction keyed = createAppend("s", "a").idempotencyKey("k").build();
    var result = client.commit(keyed);
    ReceivedCommit first = expectCommits("a:1<0").getFirst();
    scheduler.runFor(5 * SECOND);
    first.answerRefused(0);
    expectCommits("a:2<0").getFirst().answer(CommitStatus.RESEND);
    ReceivedCommit late = expectCommits("a:2<0").getFirst();
    assertThat(late.pendingMillis()).isBetween(5000L, 6000L);
    late.answer(CommitStatus.REFUSED, ErrorDetail.of(ErrorCode.EXPIRED, "too old")::write);
    assertThat(awaitError(result).isOutcomeKnown()).isFalse();
    assertThat(keyed.isPending()).isFalse();
    client.commit(keyed);
    assertThat(expectCommits("a:3<0").getFirst().repeatMillis()).isBetween(5000L, 6000L);
  }

  @Test
  void batchTimesOutOnlyOnceItsSenderMakesNoProgress() {
    TandemClient batch =
        connect(
            createBuilder()
                .restartCommitTimeoutOnProgress(true)
                .commitTimeout(Duration.ofSeconds(2)));
    List.of("a", "b").forEach(data -> batch.commit(createAppend("s", data).build()));
    var last = batch.commit(createAppend("s", "c").build());
    for (ReceivedCommit sent : expectCommits("a:1<0", "b:2<1", "c:3<2").subList(0, 2)) {
      scheduler.runFor(1500 * MILLISECOND);
      sent.answerCommitted(0);
    }
    assertThat(last).isNotDone();
    scheduler.runFor(2100 * MILLISECOND);
    assertThat(last).isCompletedExceptionally();
  }

  @Test
  void neverSendsAnExpiredTransactionAgain() {
    Transaction transaction = createAppend("s", "a").build();
    client.commit(transaction);
    expectCommits("a:1<0").getFirst().answer(CommitStatus.RESEND);
    expectCommits("a:1<0").getFirst().answer(CommitStatus.EXPIRED);
    runUntilQuiet();
    TandemException error = awaitError(client.commit(transaction));
    assertThat(error.getCode()).isEqualTo(ErrorCode.EXPIRED);
    assertThat(error.isOutcomeKnown()).isFalse();
    expectCommits();
  }

  @Test
  void reportsFinishedSequencesAroundAStuckOne() {
    List.of("a", "b", "c").forEach(name -> client.commit(createAppend(name, name).build()));
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<0", "c:3<0");
    sent.get(0).answerCommitted(0);
    sent.get(2).answerCommitted(0);
    scheduler.runFor(3 * SECOND);
    sent.get(1).answerCommitted(0);
    scheduler.runFor(3 * SECOND);
    assertThat(cluster.finishedReports).containsExactly(new long[] {4, 2}, new long[] {4});
  }

  @Test
  void staysWithinTheCommitWindowAndTheSubmissionBuffer() {
    cluster.commitWindowBytes = 1000;
    TandemClient small = connect(createBuilder().submissionBufferBytes(1500));
    List.of("a", "b", "c").forEach(data -> small.commit(createAppend("s", data).build()));
    Transaction extra = createAppend("s", "d").build();
    assertThat(awaitError(small.commit(extra)).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    CompletableFuture<Void> writable = small.whenWritable();
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1");
    assertThat(writable).isNotDone();

    sent.getFirst().answerCommitted(0);
    await(writable);
    assertThat(small.commit(extra)).isNotDone();
    expectCommits("c:3<2");
  }

  @Test
  void repeatsAnOldTransactionAheadOfTheBacklog() {
    cluster.commitWindowBytes = 1;
    TandemClient narrow = connect(createBuilder());
    List.of("a", "b", "c", "d").forEach(name -> narrow.commit(createAppend(name, name).build()));
    expectCommits("a:1<0").getFirst().answerAborted(ErrorCode.ABORTED);
    expectCommits("b:2<0").getFirst().answerCommitted(0);
    expectCommits("a:3<0").getFirst().answerCommitted(0);
    expectCommits("c:4<0");
  }

  @Test
  void resumesAllWaitersOfAPartitionWhenTheGatewayReportsItsLeader() {
    cluster.commitHandler = commit -> commit.answerRefused(7);
    for (int i = 0; i < 1000; i++) {
      var _ = client.commit(createAppend("s" + i, "a").build());
    }
    runUntilQuiet();
    Set<String> senders = new HashSet<>();
    cluster.commitHandler = commit -> senders.add(commit.sender());
    cluster
        .getGateway()
        .send(
            FrameType.COMMIT_WINDOW,
            body -> {
              Wire.writeVarint(body, cluster.commitWindowBytes);
              TaggedFields.writeField(
                  body, FieldTag.COMMIT_WINDOW_PARTITION, value -> Wire.writeVarint(value, 7));
            });
    scheduler.runFor(10 * MILLISECOND);
    assertThat(senders).hasSize(1000);
  }

  @Test
  void distinguishesSentFromUnsentTransactionsOnAbort() {
    Transaction transaction = createAppend("other", "a").sender("s").build();
    var sent = client.commit(transaction);
    var unsent = client.commit(createAppend("other", "b").expectOffset(1).sender("s").build());
    expectCommits("a:1<0");
    client.abort();
    assertThat(awaitError(sent).isOutcomeKnown()).isFalse();
    assertThat(awaitError(unsent).isOutcomeKnown()).isTrue();
    assertThat(awaitError(commitAll("c").getFirst()).getCode()).isEqualTo(ErrorCode.CLIENT_CLOSED);
    assertThat(awaitError(connect(createBuilder()).commit(transaction)).isOutcomeKnown()).isFalse();
    expectCommits();
    assertThat(clientProcess.getAllocator().getLiveBufferCount()).isZero();
  }

  @Test
  void probesADeadPartitionWithoutAStormOrADelayToOthers() {
    int waitingCount = 100_000;
    Set<String> deadPrefixes = new HashSet<>(Set.of("1", "2"));
    AtomicLong transmissionCount = new AtomicLong();
    cluster.commitHandler =
        commit -> {
          transmissionCount.incrementAndGet();
          if (deadPrefixes.contains(commit.data())) {
            commit.answerRefused(Long.parseLong(commit.data()));
          } else {
            commit.answerCommitted(0);
          }
        };
    CompletableFuture<Void> waiting =
        CompletableFuture.allOf(
            IntStream.range(0, waitingCount)
                .mapToObj(i -> client.commit(createAppend("s" + i, "1").build()))
                .toArray(CompletableFuture[]::new));
    scheduler.runFor(SECOND);
    transmissionCount.set(0);
    var failingOver = client.commit(createAppend("other", "2").build());
    scheduler.runFor(SECOND);
    assertThat(transmissionCount.get()).isBetween(10L, 2500L);

    deadPrefixes.remove("2");
    assertThat(scheduler.runUntil(failingOver::isDone, 100 * MILLISECOND)).isTrue();
    deadPrefixes.clear();
    assertThat(scheduler.runUntil(waiting::isDone, 200 * MILLISECOND)).isTrue();
    assertThat(waiting).isCompleted();
  }

  @Test
  void resolvesAnExpiredTransactionThroughItsKey() {
    Transaction transaction = createAppend("s", "a").idempotencyKey("k").build();
    var first = client.commit(transaction);
    expectCommits("a:1<0").getFirst().answer(CommitStatus.RESEND);
    expectCommits("a:1<0").getFirst().answer(CommitStatus.EXPIRED);
    assertThat(awaitError(first).isOutcomeKnown()).isFalse();

    var retry = client.commit(transaction);
    expectCommits("a:2<0").getFirst().answerOffset(CommitStatus.DUPLICATE, 4);
    assertThat(await(retry).getOffsets()).containsExactly(4);
  }
}
