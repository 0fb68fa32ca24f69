package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction ends although a flow always has an open write that it clashes with. */
class ConflictStarvationTest extends TwoPartitionFixture {
  private static final String CURSOR = "position";
  private static final long FLOW_INTERVAL_NANOS = MILLISECOND / 4;

  private final List<Runnable> flows = new ArrayList<>();
  private final List<CompletableFuture<CommitResult>> flowResults = new ArrayList<>();

  /**
   * The latency of the flows' participant leaves no moment at which all their writes are decided.
   */
  ConflictStarvationTest() {
    scenario.network.setExtraDelay(participant.getHost(), 5 * MILLISECOND);
  }

  enum Operation {
    APPEND,
    EXPECT_OFFSET,
    CHECK,
    SET,
    CHECK_AND_SET
  }

  @ParameterizedTest
  @CsvSource({
    "EXPECT_OFFSET, APPEND, false",
    "EXPECT_OFFSET, APPEND, true",
    "EXPECT_OFFSET, EXPECT_OFFSET, false",
    "APPEND, EXPECT_OFFSET, false",
    "APPEND, EXPECT_OFFSET, true",
    "CHECK, SET, true",
    "CHECK, CHECK_AND_SET, false",
    "SET, CHECK, false",
    "SET, CHECK_AND_SET, false",
    "CHECK_AND_SET, SET, false",
    "CHECK_AND_SET, CHECK, false",
    "CHECK_AND_SET, CHECK_AND_SET, false"
  })
  void clashingTransactionEnds(Operation flowOperation, Operation operation, boolean sharesClient) {
    addFlow(client, sender, flowOperation);
    runFlowsFor(50 * MILLISECOND);

    var result =
        (sharesClient ? client : otherClient)
            .commit(addOperation(appendToAll("", thirdStream), sender, operation, 0).build());
    runFlowsUntilDone(result);

    if (result.isCompletedExceptionally()) {
      assertThat(scenario.awaitError(result).getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
    }
    scenario.runFor(SECOND);
    assertThat(flowResults).allMatch(CompletableFuture::isDone);
  }

  @Test
  void transactionGetsItsTurnInTwoPartitionsAtOnce() {
    addFlow(client, sender, Operation.EXPECT_OFFSET);
    addFlow(scenario.connectClient(gateway), thirdStream, Operation.EXPECT_OFFSET);
    runFlowsFor(50 * MILLISECOND);

    var result = otherClient.commit(appendToAll("", sender, thirdStream).build());
    runFlowsUntilDone(result);

    assertThat(result).isCompleted();
  }

  @Test
  void transactionCollectsTheTurnsOfManyValues() {
    List<String> streams = IntStream.range(0, 100).mapToObj(index -> "topic" + index).toList();
    for (String stream : streams) {
      checkRepeatedly(stream, stream + "-first");
      checkRepeatedly(stream, stream + "-second");
    }
    scenario.runFor(50 * MILLISECOND);

    for (int round = 0; round < 3; round++) {
      Transaction.Builder builder = appendToAll("", thirdStream);
      streams.forEach(stream -> builder.setCursor(stream, CURSOR, 0));
      cluster.waitFor(otherClient.commit(builder.build(), Duration.ofSeconds(3)));
    }
  }

  /** Each attempt clashes on a few other streams, and passes in some partitions. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 400"})
  void wideTransactionGetsItsTurnAmongIntermittentWriters(boolean isBroadcast, int syncMillis) {
    cluster
        .getNodes()
        .forEach(node -> node.getDisk().setExtraSyncDelayNanos(syncMillis * MILLISECOND));
    Random random = new Random(1);
    Transaction.Builder builder = Transaction.builder().sender(thirdStream);
    for (int index = 0; index < 1000; index++) {
      String stream = "job/" + index;
      exchangeRepeatedly(stream, isBroadcast, 0, () -> random.nextLong(400 * MILLISECOND));
      var _ = isBroadcast ? builder.append(stream, "notice") : builder.close(stream);
    }
    scenario.runFor((500 + 10 * syncMillis) * MILLISECOND);

    cluster.waitFor(
        otherClient.commit(builder.build(), Duration.ofMillis(1000 + 20L * syncMillis)));
  }

  @Test
  void transactionsThatEachWinOneOfTwoValuesDoNotDeadlock() {
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    for (TandemClient submitter :
        List.of(scenario.connectClient(coordinator), scenario.connectClient(participant))) {
      Transaction.Builder builder = Transaction.builder();
      for (String stream : List.of(sender, receiver)) {
        builder.expectCursor(stream, CURSOR, 0).setCursor(stream, CURSOR, 0);
      }
      results.add(submitter.commit(builder.build()));
    }
    scenario.runFor(300 * MILLISECOND);

    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
  }

  @Test
  void retryWithTheReportedOffsetCommitsAgainstManyAppenders() {
    for (int i = 0; i < 4; i++) {
      addFlow(scenario.connectClient(gateway), sender, Operation.APPEND);
    }
    runFlowsFor(50 * MILLISECOND);

    // After a failure without a conflict, one more append may pass.
    var result = appendAtOffset(0, 2);
    runFlowsUntilDone(result);

    assertThat(result).isCompleted();
  }

  @Test
  void repeatThatOverlapsItsOriginalReservesNothing() {
    Transaction keyed =
        appendToAll("", receiver, sender)
            .expectOffset(0)
            .sender(sender)
            .idempotencyKey("key")
            .build();
    var original = client.commit(keyed);
    var repeat = otherClient.commit(keyed);
    List.of(original, repeat).forEach(cluster::waitFor);
    assertThat(otherClient.getStatistics().getCount(Counter.ABORTS)).isPositive();

    assertThat(startCommit(client, appendToAll("next", sender))).isCompleted();
  }

  @Test
  void retryThatEndsAsADuplicateKeepsNoReservation() {
    Transaction.Builder check = appendToAll("", sender).expectCursor(sender, CURSOR, 0);
    var set = client.commit(appendToAll("", sender, receiver).setCursor(sender, CURSOR, 0).build());
    scenario.runFor(2 * MILLISECOND);
    scenario.holdMessages(coordinator, gateway);
    var refused = startCommit(otherClient, check.idempotencyKey("key"));
    scenario.commit(scenario.connectClient(coordinator), check);
    scenario.network.heal();
    cluster.waitFor(set);
    assertThat(cluster.waitFor(refused).isDuplicate()).isTrue();
    assertThat(otherClient.getStatistics().getCount(Counter.ABORTS)).isPositive();

    assertThat(startCommit(client, appendToAll("", sender).setCursor(sender, CURSOR, 1)))
        .isCompleted();
  }

  @Test
  void unusedReservationEndsSoonAfterADiskStall() {
    coordinator.getDisk().setHung(true);
    var stalled = startCommit(client, appendToAll("stalled", sender));
    scenario.runFor(900 * MILLISECOND);
    coordinator.getDisk().setHung(false);
    cluster.waitFor(stalled);
    scenario.runFor(SECOND);

    var open = client.commit(appendToAll("open", sender, receiver).build());
    scenario.runFor(2 * MILLISECOND);
    scenario.holdMessages(coordinator, gateway);
    var _ = startCommit(otherClient, appendToAll("refused", sender).expectOffset(2));
    otherClient.abort();
    scenario.network.heal();
    cluster.waitFor(open);

    long startNanos = scenario.getNanos();
    scenario.commit(client, appendToAll("next", sender));
    assertThat(scenario.getNanos() - startNanos).isBetween(300 * MILLISECOND, 700 * MILLISECOND);
  }

  @Test
  void failedConditionDoesNotDelayTheAppendsOfItsOwnClient() {
    scenario.awaitError(client.commit(appendToAll("", sender).expectOffset(7).build()));
    long abortCount = getAbortCount();
    scenario.commit(otherClient, appendToAll("", sender));
    scenario.commit(client, appendToAll("", sender));
    scenario.commit(client, appendToAll("", sender));

    assertThat(getAbortCount()).isEqualTo(abortCount);
  }

  /** Ends at the first failure. */
  private void exchangeRepeatedly(
      String stream, boolean expectsOffset, long offset, LongSupplier pauseNanos) {
    Transaction.Builder builder = appendToAll("", "peer/" + stream, stream).sender(stream);
    Transaction exchange = (expectsOffset ? builder.expectOffset(offset) : builder).build();
    Runnable next = () -> exchangeRepeatedly(stream, expectsOffset, offset + 1, pauseNanos);
    cluster
        .getScheduler()
        .schedule(
            pauseNanos.getAsLong(),
            () -> {
              var _ = client.commit(exchange).thenRun(next);
            });
  }

  private void checkRepeatedly(String stream, String checker) {
    var _ =
        client
            .commit(appendToAll("", checker, receiver).expectCursor(stream, CURSOR, 0).build())
            .thenRun(() -> checkRepeatedly(stream, checker));
  }

  private CompletableFuture<CommitResult> appendAtOffset(long offset, int retryCount) {
    var result = otherClient.commit(appendToAll("", sender).expectOffset(offset).build());
    return retryCount == 0
        ? result
        : result.exceptionallyCompose(
            error ->
                appendAtOffset(TandemException.unwrap(error).getActualValue(), retryCount - 1));
  }

  private static Transaction.Builder addOperation(
      Transaction.Builder builder, String stream, Operation operation, long value) {
    return switch (operation) {
      case APPEND -> builder.append(stream, "");
      case EXPECT_OFFSET -> builder.append(stream, "").expectOffset(value);
      case CHECK -> builder.expectCursor(stream, CURSOR, 0);
      case SET -> builder.setCursor(stream, CURSOR, value + 1);
      case CHECK_AND_SET ->
          builder.expectCursor(stream, CURSOR, value).setCursor(stream, CURSOR, value + 1);
    };
  }

  private void addFlow(TandemClient submitter, String stream, Operation operation) {
    IntFunction<Transaction> factory =
        index ->
            addOperation(appendToAll("", receiver).sender(stream), stream, operation, index)
                .build();
    int[] nextIndex = {0};
    flows.add(() -> flowResults.add(submitter.commit(factory.apply(nextIndex[0]++))));
  }

  private void runFlowsFor(long durationNanos) {
    for (long nanos = 0; nanos < durationNanos; nanos += FLOW_INTERVAL_NANOS) {
      flows.forEach(Runnable::run);
      scenario.runFor(FLOW_INTERVAL_NANOS);
    }
  }

  private void runFlowsUntilDone(CompletableFuture<CommitResult> result) {
    for (int millis = 0; millis < 400 && !result.isDone(); millis++) {
      runFlowsFor(MILLISECOND);
    }
    assertThat(result).isDone();
  }
}
