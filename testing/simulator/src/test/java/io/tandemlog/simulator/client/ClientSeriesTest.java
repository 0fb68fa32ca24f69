package io.tandemlog.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.client.TransactionSeries;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Transmissions are written "data:sequence<previous". */
@SuppressWarnings("FutureReturnValueIgnored")
class ClientSeriesTest extends ScriptedClientFixture {
  private final TandemClient client = connect(createBuilder().submissionBufferBytes(1500));
  private final TransactionSeries series = new TransactionSeries("s");

  private Transaction createReply(String data) {
    return series.createBuilder().append("receiver", data).build();
  }

  @Test
  void continuesAfterAFinalFailure() {
    var failed = client.commit(createReply("a"));
    expectCommits("a:1<0").getFirst().answerAborted(ErrorCode.STREAM_DELETED);
    assertThat(awaitError(failed).getCode()).isEqualTo(ErrorCode.STREAM_DELETED);
    client.commit(createReply("b"));
    expectCommits("b:2<0");
  }

  /** A second transmission of "b" would name no predecessor, and would commit without "a". */
  @Test
  void sendsNoSuccessorOfATransactionThatTimedOut() {
    var first = client.commit(createReply("a"), Duration.ofMillis(500));
    var second = client.commit(createReply("b"));
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1");
    sent.get(0).answerAborted(ErrorCode.ABORTED);
    runUntilQuiet();
    var third = client.commit(createReply("c"));
    assertThat(awaitError(first).isOutcomeKnown()).isTrue();
    sent.get(1).answer(CommitStatus.RESEND);

    assertThat(awaitError(second).getCode()).isEqualTo(ErrorCode.EXPIRED);
    for (var result : List.of(third, client.commit(createReply("d")))) {
      assertThat(awaitError(result))
          .returns(ErrorCode.ABORTED, TandemException::getCode)
          .returns(true, TandemException::isOutcomeKnown);
    }
    client.commit(createAppend("s", "claim").build());
    expectCommits("claim:3<0");
  }

  /** A delayed copy of "b" names sequence 3, and would commit if that sequence did. */
  @Test
  void keepsOtherTransactionsChainedToAnAbandonedOne() {
    TandemClient wide = connect(createBuilder());
    var first = wide.commit(createReply("a"), Duration.ofMillis(500));
    var other = wide.commit(createAppend("s", "x").build());
    wide.commit(createAppend("s", "y").build());
    wide.commit(createReply("b"));
    List<ReceivedCommit> sent = expectCommits("a:1<0", "x:2<1", "y:3<2", "b:4<3");
    sent.get(0).answerAborted(ErrorCode.CONFLICT);
    assertThat(awaitError(first).isOutcomeKnown()).isTrue();
    sent.get(1).answerAborted(ErrorCode.STREAM_DELETED);
    assertThat(awaitError(other).isOutcomeKnown()).isTrue();
    sent.get(0).gateway().close();
    expectCommits("y:3<1").getFirst().answerAborted(ErrorCode.ABORTED);
    expectCommits("y:5<0");
  }

  @Test
  void reportsAFinalErrorForTheRetryOfAStoppedSeries() {
    cluster.commitHandler = commit -> commit.answerRefused(0);
    Transaction first = createReply("a");
    awaitError(client.commit(first, Duration.ofMillis(503)));
    Transaction keyed = series.createBuilder().append("receiver", "b").idempotencyKey("k").build();
    assertThat(awaitError(client.commit(keyed)).getCode()).isEqualTo(ErrorCode.ABORTED);
    for (Transaction transaction : List.of(first, keyed)) {
      assertThat(awaitError(client.commit(transaction)))
          .returns(false, TandemException::isRetryable)
          .returns(!transaction.hasIdempotencyKey(), TandemException::isOutcomeKnown);
    }
  }

  @Test
  void stopsAtAnExpiredTransaction() {
    client.commit(createReply("a"));
    var second = client.commit(createReply("b"));
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1");
    sent.get(0).answer(CommitStatus.RESEND);
    sent.get(1).answerAborted(ErrorCode.ABORTED);
    expectCommits("a:1<0").getFirst().answer(CommitStatus.EXPIRED);
    assertThat(awaitError(second).getCode()).isEqualTo(ErrorCode.ABORTED);
    expectCommits();
  }

  @Test
  void stopsAtAFullSubmissionBufferAndCompletesTheEarlierTransactions() {
    List.of("a", "b", "c").forEach(data -> client.commit(createReply(data)));
    assertThat(awaitError(client.commit(createReply("d"))).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(series.isStopped()).isTrue();
    expectCommits("a:1<0", "b:2<1", "c:3<2");
  }

  @Test
  void rejectsATransactionOutsideTheSendersOrder() {
    for (Transaction.Builder builder :
        List.of(series.createBuilder().ordered(false), series.createBuilder().sender("other"))) {
      assertThat(awaitError(client.commit(builder.append("receiver", "a").build())).getCode())
          .isEqualTo(ErrorCode.INVALID_REQUEST);
    }
  }
}
