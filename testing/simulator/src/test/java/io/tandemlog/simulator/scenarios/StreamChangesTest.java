package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.FollowEvents.followStream;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.RecordIterator;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Closes, metadata, trims and removals of cursors, inside transactions. */
class StreamChangesTest extends TwoPartitionFixture {
  private static final Map<String, String> METADATA = Map.of("type", "text/plain", "owner", "é");

  @Test
  void closeEndsFollowsAfterTheLastRecordAndRefusesAppends() {
    FollowEvents live = followStream(otherClient, receiver, Position.earliest());
    FollowEvents pastTail = followStream(otherClient, receiver, Position.offset(9));
    scenario.commit(client, appendToAll("first", receiver));
    scenario.commit(client, appendToAll("last", sender, receiver).close(receiver));

    live.awaitEnd(scenario, ErrorCode.STREAM_CLOSED, "first", "last");
    pastTail.awaitEnd(scenario, ErrorCode.STREAM_CLOSED);
    assertThat(getError(appendToAll("late", sender, receiver))).isEqualTo(ErrorCode.STREAM_CLOSED);
    assertThat(scenario.readTexts(sender, receiver)).containsExactly("last", "first", "last");
    FollowEvents later = followStream(client, receiver, Position.earliest());
    later.awaitEnd(scenario, ErrorCode.STREAM_CLOSED, "first", "last");
    assertThat(later.caughtUpOffset).isEqualTo(2);
  }

  @Test
  void deleteRemovesTheMetadata() {
    scenario.commit(client, appendToAll("only", receiver).setMetadata(receiver, METADATA));

    assertThat(cluster.waitFor(client.delete(receiver)).metadata()).isEqualTo(StreamMetadata.EMPTY);

    assertThat(getState(receiver)).isEqualTo(new StreamState(1, 1, true, Map.of()));
  }

  @Test
  void closedStreamAcceptsEveryOtherChangeAndCanBeDeleted() {
    scenario.commit(client, appendToAll("only", receiver).close(receiver));

    scenario.commit(
        client,
        Transaction.builder()
            .close(receiver)
            .setCursor(receiver, "position", 1)
            .setMetadata(receiver, METADATA)
            .trim(receiver, 1));

    assertThat(getState(receiver))
        .isEqualTo(
            new StreamState(
                1, 1, false, Map.of("position", 1L), true, StreamMetadata.copyOf(METADATA), 0));
    cluster.waitFor(client.delete(receiver));
    followStream(client, receiver, Position.tail()).awaitEnd(scenario, ErrorCode.STREAM_DELETED);
  }

  @Test
  void stalledFollowGetsEveryRecordBeforeTheClose() {
    FollowEvents events = new FollowEvents();
    Follow follow =
        otherClient.follow(
            receiver, FollowOptions.from(Position.earliest()).withManualDemand(1), events);
    scenario.commit(client, appendToAll("a", receiver).append(receiver, "b").close(receiver));
    events.awaitTexts(scenario, List.of("a"));

    follow.request(1);

    events.awaitEnd(scenario, ErrorCode.STREAM_CLOSED, "a", "b");
  }

  @Test
  void rewoundFollowFetchesTheRecordsThatItDroppedAfterTheClose() throws InterruptedException {
    TandemClient reader = cluster.addClient(builder -> builder.deliveryBudgetBytes(4096)).client();
    Transaction.Builder builder = Transaction.builder().close(receiver);
    IntStream.range(0, 3).forEach(index -> builder.append(receiver, index + "x".repeat(300)));
    scenario.commit(client, builder);
    List<RecordIterator> iterators =
        IntStream.range(0, 8)
            .mapToObj(_ -> reader.createIterator(receiver, FollowOptions.from(Position.earliest())))
            .toList();
    cluster.waitUntil(
        "a rewind", () -> reader.getStatistics().getCount(ClientStatistics.Counter.REWINDS) > 0);
    scenario.runFor(SECOND);

    for (RecordIterator iterator : iterators) {
      for (int i = 0; i < 200 && iterator.getEndReason() == null; i++) {
        if (iterator.poll(Duration.ZERO) == null) {
          scenario.runFor(STEP_NANOS);
        }
      }
      assertThat(iterator.getEndReason()).isEqualTo(ErrorCode.STREAM_CLOSED);
      assertThat(((Follow) iterator).getNextOffset()).isEqualTo(3);
    }
  }

  /** The append would commit above the close's timestamp, because its coordinator is late. */
  @Test
  void closeWaitsForAnAppendInDoubt() {
    FollowEvents events = followStream(otherClient, receiver, Position.earliest());
    scenario.holdMessages(gateway, coordinator);
    var append = startCommit(client, appendToAll("pending", sender, receiver));
    var close = startCommit(otherClient, Transaction.builder().close(receiver));
    assertThat(close).isNotDone();
    scenario.network.heal();

    assertThat(cluster.waitFor(close).getTimestamp())
        .isGreaterThan(cluster.waitFor(append).getTimestamp());
    events.awaitEnd(scenario, ErrorCode.STREAM_CLOSED, "pending");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendFailsOnlyIfTheCloseInDoubtCommits(boolean isCommitted) {
    scenario.holdMessages(gateway, coordinator);
    var close =
        startCommit(
            client, appendToAll("x", sender).expectOffset(isCommitted ? 0 : 1).close(receiver));
    var append = startCommit(otherClient, appendToAll("late", receiver));
    assertThat(append).isNotDone();
    scenario.network.heal();

    assertThat(scenario.awaitError(isCommitted ? append : close).getCode())
        .isEqualTo(isCommitted ? ErrorCode.STREAM_CLOSED : ErrorCode.CONDITION_FAILED);
    cluster.waitFor(isCommitted ? close : append);
    assertThat(getState(receiver).isClosed()).isEqualTo(isCommitted);
  }

  @Test
  void pipelinedCloseKeepsItsSendersOrder() {
    for (String stream : List.of(sender, receiver)) {
      var before = client.commit(appendToAll("before", stream).sender(sender).build());
      var close = client.commit(Transaction.builder().close(stream).sender(sender).build());
      var after = client.commit(appendToAll("after", stream).sender(sender).build());

      assertThat(scenario.awaitError(after).getCode()).isEqualTo(ErrorCode.STREAM_CLOSED);
      cluster.waitFor(CompletableFuture.allOf(before, close));
      assertThat(scenario.readTexts(stream)).containsExactly("before");
    }
  }

  @Test
  void failedTransactionChangesNothing() {
    scenario.commit(client, appendToAll("kept", receiver).setCursor(receiver, "c", 1));
    StreamState before = getState(receiver);

    assertThat(getError(changeEverything().expectCursor(sender, "fence", 1)))
        .isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(getError(appendToAll("own", receiver).trim(receiver, 2)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(getError(Transaction.builder().setMetadata(receiver, Map.of("k", "v".repeat(4096)))))
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);

    assertThat(getState(receiver)).isEqualTo(before);
  }

  @Test
  void nextLeaderHasTheChangesThatWereAcknowledgedWithoutTheirRow() {
    scenario.commit(client, appendToAll("old", receiver).setCursor(receiver, "c", 1));
    FollowEvents resumed = followStream(client, receiver, Position.earliest());
    resumed.awaitTexts(scenario, List.of("old"));
    Position position = resumed.lastRecord.getNextPosition();
    storeAndEvict(participant);
    scenario.commit(client, changeEverything());
    StreamState expected =
        new StreamState(1, 2, false, Map.of(), true, StreamMetadata.copyOf(METADATA), 0);

    scenario.restartNode(participant);

    assertThat(getState(receiver)).isEqualTo(expected);
    assertThat(scenario.getCount("commit.inherited")).isPositive();
    storeAndEvict(participant);
    assertThat(getState(receiver)).isEqualTo(expected);
    followStream(otherClient, receiver, position)
        .awaitEnd(scenario, ErrorCode.STREAM_CLOSED, "summary");
  }

  @Test
  void trimBetweenStoredRecordsKeepsThePositionThere() {
    scenario.commit(client, appendToAll("a", receiver).append(receiver, "b").append(receiver, "c"));
    StreamRecord second =
        cluster.waitFor(client.readAll(List.of(receiver), Position.earliest())).get(1);
    storeAndEvict(participant);

    scenario.commit(client, appendToAll("d", sender, receiver).trim(receiver, 2));

    assertThat(scenario.getCount("read.stamps_from_store")).isPositive();
    followStream(otherClient, receiver, second.getNextPosition())
        .awaitTexts(scenario, List.of("c", "d"));
  }

  @Test
  void snapshotHasNoChangeOfALaterTransaction() {
    scenario.commit(client, appendToAll("old", receiver).setCursor(receiver, "c", 1));
    StreamState before = getState(receiver);
    List<String> names = new ArrayList<>(Collections.nCopies(10_000, thirdStream));
    names.add(receiver);
    List<StreamState> states = new ArrayList<>();
    var stat =
        otherClient.statInPages(
            names,
            (page, _) -> {
              states.addAll(page);
              if (states.size() < names.size()) {
                scenario.holdMessages(gateway, participant);
              }
            });
    // The first page has fixed the timestamp, and the second waits at the gateway.
    cluster.getScheduler().runUntil(() -> !states.isEmpty(), 10 * SECOND);
    scenario.commit(scenario.connectClient(coordinator), changeEverything());
    scenario.network.heal();

    cluster.waitFor(stat);
    assertThat(states).hasSize(names.size()).last().isEqualTo(before);
  }

  @Test
  void removedCursorFreesItsSlotAndStaysRemoved() {
    Transaction.Builder builder = Transaction.builder();
    IntStream.range(0, Limits.MAX_CURSORS_PER_STREAM)
        .forEach(index -> builder.setCursor(receiver, "c" + index, 1));
    scenario.commit(client, builder);
    storeAndEvict(participant);
    assertThat(getError(Transaction.builder().setCursor(receiver, "new", 1)))
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);

    scenario.commit(
        client,
        Transaction.builder()
            .expectCursor(receiver, "c0", 1)
            .removeCursor(receiver, "c0")
            .setCursor(receiver, "new", 1));
    var removal = client.commit(Transaction.builder().removeCursor(receiver, "c1").build());
    scenario.commit(
        client,
        Transaction.builder().expectCursor(receiver, "c1", 0).setCursor(receiver, "newer", 1));
    cluster.waitFor(removal);
    scenario.runFor(SECOND);
    scenario.restartNode(participant);
    getState(receiver);
    storeAndEvict(participant);

    assertThat(getState(receiver).cursors())
        .hasSize(Limits.MAX_CURSORS_PER_STREAM)
        .containsKeys("new", "newer")
        .doesNotContainKeys("c0", "c1");
  }

  @Test
  void keyIsBoundToTheChangesButNotToTheirOrder() {
    scenario.commit(
        client,
        Transaction.builder()
            .close(receiver)
            .setMetadata(thirdStream, METADATA)
            .idempotencyKey("k"));

    assertThat(
            scenario
                .commit(
                    otherClient,
                    Transaction.builder()
                        .setMetadata(thirdStream, METADATA)
                        .close(receiver)
                        .idempotencyKey("k"))
                .isDuplicate())
        .isTrue();
    assertThat(
            getError(
                Transaction.builder()
                    .close(receiver)
                    .setMetadata(thirdStream, Map.of())
                    .idempotencyKey("k")))
        .isEqualTo(ErrorCode.KEY_MISMATCH);
  }

  @Test
  void repeatWithAnotherTraceContextIsTheSameRequest() {
    Function<Map<String, String>, Transaction.Builder> request =
        headers ->
            Transaction.builder().append(sender, new byte[2000], headers).idempotencyKey("k");
    scenario.commit(client, request.apply(Map.of("a", "1", "traceparent", "00-1", "z", "2")));

    for (Map<String, String> headers :
        List.of(
            Map.of("a", "1", "traceparent", "00-22", "tracestate", "v=1", "z", "2"),
            Map.of("a", "1", "z", "2"))) {
      assertThat(scenario.commit(otherClient, request.apply(headers)).isDuplicate()).isTrue();
    }
    assertThat(getError(request.apply(Map.of("a", "1", "traceparent", "00-1", "z", "3"))))
        .isEqualTo(ErrorCode.KEY_MISMATCH);
    assertThat(cluster.waitFor(client.readAll(List.of(sender), Position.earliest())))
        .singleElement()
        .satisfies(record -> assertThat(record.getHeaders()).containsEntry("traceparent", "00-1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupHasTheChangesUpToItsTimestamp(boolean isCheckpointed) {
    scenario.commit(client, appendToAll("old", receiver).setCursor(receiver, "c", 1));
    var steps = new SteppedOperator(scenario, true);
    if (isCheckpointed) {
      scenario.commit(client, changeEverything());
    }
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasReadClock());
    if (!isCheckpointed) {
      scenario.commit(client, changeEverything());
    }
    scenario.commit(client, Transaction.builder().close(thirdStream));
    List<String> streams = List.of(sender, receiver, thirdStream);
    List<StreamState> expected = cluster.waitFor(client.stat(streams));
    steps.runUntil((_, request) -> request.hasSealPin());
    scenario.commit(
        client,
        Transaction.builder().close(sender).trim(receiver, 2).setMetadata(receiver, Map.of()));
    scenario.runFor(STEP_NANOS);

    Scenario restored = SteppedOperator.restoreIntoNewCluster(scenario, steps.runToEnd(backup));

    TandemClient reader = restored.connectClient();
    assertThat(restored.cluster.waitFor(reader.stat(streams))).isEqualTo(expected);
    followStream(reader, receiver, Position.earliest())
        .awaitEnd(restored, ErrorCode.STREAM_CLOSED, "summary");
  }

  private Transaction.Builder changeEverything() {
    return appendToAll("summary", sender, receiver)
        .trim(receiver, 1)
        .close(receiver)
        .setMetadata(receiver, METADATA)
        .removeCursor(receiver, "c");
  }

  private void storeAndEvict(SimulatedNode node) {
    scenario.runFor(35 * SECOND);
    scenario.restartNode(node);
    cluster.waitUntilReplicated();
  }

  private ErrorCode getError(Transaction.Builder builder) {
    return scenario.awaitError(client.commit(builder.build())).getCode();
  }

  @ParameterizedTest
  @CsvSource({
    "append, false, false",
    "sender, false, false",
    "append sender, true, false",
    "manage, true, true"
  })
  void changesNeedTheirRights(String rights, boolean mayClose, boolean mayTrim) {
    String grants =
        Arrays.stream(rights.split(" "))
            .map(right -> ",\"" + right + ":job/\"")
            .collect(Collectors.joining());
    Scenario secured = Scenario.startWithSecret(1, ClusterSettings.createDefault(3, 1));
    SimulatedNode node = secured.cluster.getNode(0);
    secured.cluster.waitFor(
        secured
            .connectClient(node)
            .admin(
                "token.create",
                "{\"name\":\"a\",\"sha256\":\"%s\",\"grants\":[\"append:own\",\"sender:own\"%s]}"
                    .formatted(Tokens.hashToken("tdm_a"), grants)));
    TandemClient holder = secured.connectClient(node, "tdm_a");
    BiConsumer<Transaction.Builder, Boolean> assertPermission =
        (builder, isPermitted) -> {
          if (isPermitted) {
            secured.commit(holder, builder);
          } else {
            assertThat(secured.awaitError(holder.commit(builder.build())).getCode())
                .isEqualTo(ErrorCode.PERMISSION_DENIED);
          }
        };

    assertPermission.accept(appendToAll("", "own").setMetadata("job/1", METADATA), mayClose);
    assertPermission.accept(appendToAll("", "own").close("job/1"), mayClose);
    assertPermission.accept(appendToAll("", "own").trim("job/1", 0), mayTrim);
  }
}
