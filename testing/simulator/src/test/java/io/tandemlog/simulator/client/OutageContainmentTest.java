package io.tandemlog.simulator.client;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client does while one partition accepts no writes, and afterwards. */
class OutageContainmentTest extends ScriptedClientFixture {
  private static final int PARTITION = 7;
  private static final ErrorDetail OUTAGE =
      new ErrorDetail(
          ErrorCode.UNAVAILABLE, "no leader", "", ErrorDetail.OUTAGE_CONDITION, PARTITION);

  @Test
  void failFastEndsOnlyTheRefusedCommit() {
    TandemClient client = connect(createBuilder().failFast(true));
    Transaction refused = createAppend("s", "a").build();
    var first = client.commit(refused);
    var _ = client.commit(createAppend("s", "b").build());
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1");
    sent.get(0).answer(CommitStatus.REFUSED, OUTAGE::write);
    sent.get(1).answerAborted(ErrorCode.ABORTED);

    assertUnavailable(awaitError(first), /* isOutcomeKnown= */ true);
    expectCommits("b:3<0").getFirst().answerCommitted(0);
    runUntilQuiet();
    var _ = client.commit(refused);
    expectCommits("a:4<0");
  }

  @Test
  void failFastWaitsForAnElection() {
    TandemClient client = connect(createBuilder().failFast(true));
    var commit = client.commit(createAppend("s", "a").build());
    expectCommits("a:1<0").getFirst().answerRefused(PARTITION);
    expectCommits("a:2<0").getFirst().answerCommitted(0);
    await(commit);
  }

  @Test
  void failFastKeepsATransactionInDoubtAheadOfItsSender() {
    TandemClient client = connect(createBuilder().failFast(true));
    Transaction inDoubt = createAppend("s", "a").build();
    var first = client.commit(inDoubt);
    expectCommits("a:1<0").getFirst().answer(CommitStatus.RESEND);
    expectCommits("a:1<0").getFirst().answer(CommitStatus.REFUSED, OUTAGE::write);

    assertUnavailable(awaitError(first), /* isOutcomeKnown= */ false);
    assertUnavailable(awaitError(client.commit(createAppend("s", "b").build())), true);
    ReceivedCommit probe = expectCommits("a:1<0").getFirst();
    var retry = client.commit(inDoubt);
    probe.answerCommitted(5);
    assertThat(await(retry).getOffsets()).containsExactly(5);
  }

  @Test
  void backlogOfAnOutageLeavesHalfOfTheWindowToOtherSenders() {
    TandemClient client = connect(createBuilder());
    createBacklog(client, 100);
    endOutage(/* windowBytes= */ 20_000);
    runUntilQuiet();
    assertThat(cluster.commits).hasSizeBetween(15, 20);
    cluster.commits.clear();

    var _ = client.commit(createAppend("other", "b").build());
    runUntilQuiet();
    assertThat(cluster.commits).map(ReceivedCommit::data).containsExactly("b");
  }

  @Test
  void backlogGrowsOnlyWhileItsCommitsAreFast() {
    TandemClient client = connect(createBuilder());
    createBacklog(client, 1500);
    endOutage(/* windowBytes= */ 1 << 20);

    assertThat(answerRounds(4, 50 * MILLISECOND)).isLessThan(40);
    assertThat(answerRounds(8, 10 * MILLISECOND)).isGreaterThan(100);
    assertThat(answerRounds(4, 50 * MILLISECOND)).isLessThan(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void backlogGrowsIfCommitsAreSlowAtItsSmallestLimit(int senderCount) {
    TandemClient client = connect(createBuilder());
    for (int index = 0; index < 3000; index++) {
      var _ = client.commit(createAppend("s" + index % senderCount, "a").build());
    }
    refuseCommits(OUTAGE, 2 * SECOND);
    endOutage(/* windowBytes= */ 1 << 20);

    assertThat(answerRounds(18, 100 * MILLISECOND)).isGreaterThan(100);
  }

  @Test
  void transactionsAfterAnOutageAreNoBacklog() {
    TandemClient client = connect(createBuilder());
    for (int index = 0; index < 100; index++) {
      var _ = client.commit(createAppend("sender", "a").build());
    }
    refuseCommits(OUTAGE, 2 * SECOND);
    endOutage(/* windowBytes= */ 20_000);
    runUntilQuiet();
    for (int index = 0; index < 1000; index++) {
      var _ = client.commit(createAppend("sender", "b").build());
    }

    assertThat(answerRounds(12, 10 * MILLISECOND)).isGreaterThan(30);
  }

  @Test
  void slowSuccessorsDoNotShrinkTheBacklog() {
    TandemClient client = connect(createBuilder());
    for (int index = 0; index < 5000; index++) {
      var _ = client.commit(createAppend("sender", "a").build());
    }
    refuseCommits(OUTAGE, 2 * SECOND);
    endOutage(/* windowBytes= */ 1 << 20);
    int fastCount = answerRounds(9, 10 * MILLISECOND);

    assertThat(fastCount).isGreaterThan(100);
    assertThat(answerRounds(4, 50 * MILLISECOND)).isGreaterThan(fastCount / 2);
  }

  @Test
  void retransmissionDoesNotWaitForTheWindow() {
    TandemClient client = connect(createBuilder());
    var _ = client.commit(createAppend("s", "a").build());
    var _ = client.commit(createAppend("t", "b").build());
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<0");
    setCommitWindow(1);
    var _ = client.commit(createAppend("s", "c").build());
    sent.getFirst().answer(CommitStatus.RESEND);

    expectCommits("a:1<0");
  }

  @Test
  void senderResumesPipeliningAfterOneCommit() {
    TandemClient client = connect(createBuilder());
    var _ = client.commit(createAppend("s", "a").build());
    expectCommits("a:1<0").getFirst().answerRefused(PARTITION);
    ReceivedCommit probe = expectCommits("a:2<0").getFirst();
    for (int index = 0; index < 40; index++) {
      var _ = client.commit(createAppend("s", "b").build());
    }
    expectCommits();
    probe.answerCommitted(0);
    runUntilQuiet();

    assertThat(cluster.commits).hasSize(32);
  }

  @Test
  void transactionsForAFullDiskLeaveHalfOfTheSubmissionBuffer() {
    TandemClient client = connect(createBuilder().submissionBufferBytes(20_000));
    var commits =
        IntStream.range(0, 50)
            .mapToObj(index -> client.commit(createAppend("s" + index % 5, "a").build()))
            .toList();
    refuseCommits(new ErrorDetail(ErrorCode.DISK_FULL, "full", "", "", PARTITION), 6 * SECOND);

    assertThat(client.isWritable()).isTrue();
    assertThat(commits.subList(0, 18)).noneMatch(commit -> commit.isDone());
    assertThat(commits.subList(20, 38))
        .allMatch(commit -> awaitError(commit).getCode() == ErrorCode.DISK_FULL);
  }

  private void createBacklog(TandemClient client, int senderCount) {
    for (int index = 0; index < senderCount; index++) {
      var _ = client.commit(createAppend("s" + index, "a").build());
    }
    refuseCommits(OUTAGE, 2 * SECOND);
  }

  private void endOutage(int windowBytes) {
    cluster
        .getGateway()
        .send(
            FrameType.COMMIT_WINDOW,
            body -> {
              Wire.writeVarint(body, windowBytes);
              TaggedFields.writeField(
                  body,
                  FieldTag.COMMIT_WINDOW_PARTITION,
                  value -> Wire.writeVarint(value, PARTITION));
            });
  }

  /** Commits all transmissions after each interval, and returns their number in the last one. */
  private int answerRounds(int roundCount, long intervalNanos) {
    int commitCount = 0;
    for (int round = 0; round < roundCount; round++) {
      scheduler.runFor(intervalNanos);
      commitCount = cluster.commits.size();
      cluster.commits.forEach(commit -> commit.answerCommitted(0));
      cluster.commits.clear();
    }
    return commitCount;
  }

  private void refuseCommits(ErrorDetail error, long durationNanos) {
    for (int step = 0; step < 2000; step++) {
      scheduler.runFor(durationNanos / 2000);
      cluster.commits.forEach(commit -> commit.answer(CommitStatus.REFUSED, error::write));
      cluster.commits.clear();
    }
  }

  private static void assertUnavailable(TandemException error, boolean isOutcomeKnown) {
    assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(error.isRetryable()).isTrue();
    assertThat(error.isOutcomeKnown()).isEqualTo(isOutcomeKnown);
  }
}
