package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static io.tandemlog.simulator.scenarios.Scenario.getTexts;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.Snapshot;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and follows that meet commits, trims, deletes and elections. */
class ReadConsistencyTest {
  private final Scenario scenario = Scenario.startUnreplicated(3, 3);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode gateway = cluster.getNode(0);
  private final SimulatedNode inboxLeader = cluster.getNode(1);
  private final SimulatedNode outboxLeader = cluster.getNode(2);
  private final String inbox = scenario.findStream(inboxLeader, "inbox");
  private final String outbox = scenario.findStream(outboxLeader, "outbox");
  private final TandemClient reader = scenario.connectClient(gateway);
  private final TandemClient writer = scenario.connectClient(inboxLeader);
  private final List<StreamRecord> records = new ArrayList<>();

  @Test
  void snapshotHasTheCursorsOfItsTimestamp() {
    scenario.commit(writer, appendToAll("old", outbox).setCursor(inbox, "position", 7));
    var read = startReadAndHoldSecondPhase(Position.earliest());
    scenario.commit(
        writer,
        appendToAll("new", outbox).setCursor(inbox, "position", 8).setCursor(inbox, "added", 1));
    scenario.network.heal();

    assertThat(cluster.waitFor(read).states().get(inbox).cursors())
        .isEqualTo(Map.of("position", 7L));
    assertThat(getTexts(records)).containsExactly("old");
  }

  @ParameterizedTest
  @ValueSource(strings = {"earliest", "last:1", "0"})
  void snapshotIgnoresALaterTrim(String start) {
    scenario.commit(writer, appendToAll("old", outbox, inbox));
    var read = startReadAndHoldSecondPhase(Position.parse(start));
    scenario.commit(writer, appendToAll("new", outbox, inbox));
    cluster.waitFor(writer.trim(inbox, 1));
    scenario.network.heal();

    assertThat(cluster.waitFor(read).states().get(inbox))
        .isEqualTo(new StreamState(0, 1, false, Map.of()));
    assertThat(getTexts(records)).containsExactly("old", "old");
  }

  @Test
  void newLeaderCausesANewSnapshot() {
    scenario.commit(writer, appendToAll("old", outbox, inbox));
    var read = startReadAndHoldSecondPhase(Position.last(1));
    scenario.commit(writer, appendToAll("new", outbox, inbox).setCursor(inbox, "position", 8));
    cluster.waitFor(writer.trim(inbox, 1));
    scenario.restartNode(inboxLeader);
    scenario.network.heal();

    assertThat(cluster.waitFor(read).states().get(inbox))
        .isEqualTo(new StreamState(1, 2, false, Map.of("position", 8L)));
    assertThat(getTexts(records)).containsExactly("new", "new");
  }

  @Test
  void snapshotsKeepCursorsAndRecordsTogetherUnderAFlowOfCommits() {
    for (int count = 1; count <= 2000; count++) {
      Transaction step = appendToAll("step", outbox).setCursor(inbox, "position", count).build();
      cluster
          .getScheduler()
          .schedule(
              count * 100_000L,
              () -> {
                var _ = writer.commit(step);
              });
    }

    Set<Long> positions = new HashSet<>();
    while (!positions.contains(2000L)) {
      var states =
          cluster
              .waitFor(reader.read(List.of(outbox, inbox), Position.tail(), 0, records::add))
              .states();
      long position = states.get(inbox).cursors().getOrDefault("position", 0L);
      assertThat(position).isEqualTo(states.get(outbox).nextOffset());
      positions.add(position);
    }
    assertThat(positions).hasSizeGreaterThan(10);
    assertThat(scenario.getCount("read.snapshot_too_old")).isZero();
  }

  @Test
  void snapshotOfABusyStreamWaitsForItsTransactionsOnlyOnce() {
    for (int count = 1; count <= 1000; count++) {
      Transaction step = appendToAll("step", inbox).build();
      cluster
          .getScheduler()
          .schedule(
              count * 100_000L,
              () -> {
                var _ = writer.commit(step);
              });
    }

    int readCount = 0;
    for (long offset = 0; offset < 1000; readCount++) {
      var read = writer.read(List.of(inbox), Position.tail(), 0, records::add);
      offset = cluster.waitFor(read).states().get(inbox).nextOffset();
    }
    assertThat(scenario.getCount("read.waited_for_transaction")).isBetween(1L, (long) readCount);
  }

  @Test
  void changesBeyondTheUndoBudgetCauseANewSnapshot() {
    var read = startReadAndHoldSecondPhase(Position.earliest());
    List<CompletableFuture<?>> commits = new ArrayList<>();
    // More commits would outlast the gateway's timeout of 10 s, which also restarts the read.
    for (int count = 1; count <= 60; count++) {
      Transaction.Builder step = appendToAll("step", outbox);
      for (int index = 0; index < 1000; index++) {
        step.setCursor(inbox, "c".repeat(200) + index, count);
      }
      commits.add(writer.commit(step.build()));
    }
    commits.forEach(cluster::waitFor);
    scenario.network.heal();

    assertThat(cluster.waitFor(read).states().get(inbox).cursors().values()).containsOnly(60L);
    assertThat(records).hasSize(60);
    assertThat(scenario.getCount("read.snapshot_too_old")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 35})
  void stalledReadGetsTrimmedRecordsFor30Seconds(int stallSeconds) {
    scenario.commit(
        writer, appendToAll("record", Collections.nCopies(500, inbox).toArray(String[]::new)));
    TandemClient stalling =
        cluster.addClient(builder -> builder.requestTimeout(Duration.ofMinutes(5))).client();
    var read =
        stalling.read(
            List.of(inbox),
            Position.earliest(),
            Long.MAX_VALUE,
            record -> {
              if (records.isEmpty()) {
                stalling.setReading(false);
              }
              records.add(record);
            });
    cluster.waitUntil("the first record", () -> !records.isEmpty());
    cluster.waitFor(writer.trim(inbox, 499));
    scenario.runFor(stallSeconds * SECOND);
    assertThat(read).isNotDone();
    stalling.setReading(true);

    if (stallSeconds < 30) {
      assertThat(cluster.waitFor(read).recordCount()).isEqualTo(records.size()).isEqualTo(500);
    } else {
      assertThat(scenario.awaitError(read).getCode()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void startingFollowGetsTrimmedRecordsAfterAReconnect(int firstOffset) {
    scenario.commit(writer, appendToAll("record", inbox, inbox, inbox));
    scenario.network.setExtraDelay(inboxLeader.getHost(), STEP_NANOS / 10);
    FollowEvents events = FollowEvents.followStream(reader, inbox, Position.last(3));
    cluster.waitUntil("the open", () -> events.openedOffset >= 0);
    reader.setReading(false);
    cluster.waitFor(writer.trim(inbox, firstOffset));
    assertThat(events.texts).isEmpty();
    reader.reconnect();
    reader.setReading(true);

    events.awaitTexts(scenario, List.of("record", "record", "record"));
  }

  @Test
  void followChecksThePartitionHistoryOfItsPosition() {
    scenario.commit(writer, appendToAll("record", inbox));
    Follow follow = reader.follow(inbox, 0, records::add);
    cluster.waitUntil("the open", () -> follow.getHistory() != null);
    String otherHistory = follow.getHistory().substring(0, 16) + "02";
    FollowEvents other = FollowEvents.followStream(writer, inbox, Position.offset(0, otherHistory));

    FollowEvents.followStream(writer, inbox, Position.parse("0@" + follow.getHistory()))
        .awaitTexts(scenario, List.of("record"));
    assertThat(other.error.getCode()).isEqualTo(ErrorCode.HISTORY_CHANGED);
  }

  @Test
  void deleteDuringAReadNeverLeavesHalfATransaction() {
    scenario.commit(writer, appendToAll("old", outbox, inbox));
    var read = startReadAndHoldSecondPhase(Position.earliest());
    cluster.waitFor(writer.delete(inbox));
    scenario.network.heal();

    assertThat(scenario.awaitError(read).getCode()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
  }

  @Test
  void readThatHasDeliveredNothingRestartsAfterADelete() {
    scenario.commit(writer, appendToAll("old", inbox));
    var read = startReadAndHoldSecondPhase(Position.earliest());
    scenario.commit(writer, appendToAll("summary", outbox));
    cluster.waitFor(writer.delete(inbox));
    scenario.network.heal();

    assertThat(cluster.waitFor(read).states().get(inbox).isDeleted()).isTrue();
    assertThat(getTexts(records)).containsExactly("summary");
  }

  @ParameterizedTest
  @ValueSource(strings = {"earliest", "last:1"})
  void readsAndFollowsStartWhileAWriterKeepsOnlyTheNewestRecord(String start) {
    scenario.commit(writer, appendToAll("value", inbox, outbox));
    for (int i = 0; i < 4; i++) {
      replaceValueRepeatedly();
    }

    for (int i = 0; i < 50; i++) {
      assertThat(cluster.waitFor(reader.readAll(List.of(outbox, inbox), Position.parse(start))))
          .map(StreamRecord::getStream)
          .contains(outbox, inbox);
      FollowEvents events = new FollowEvents();
      try (var _ = reader.follow(inbox, FollowOptions.from(Position.parse(start)), events)) {
        cluster.waitUntil("a record", () -> !events.texts.isEmpty() || events.error != null);
        assertThat(events.texts).isNotEmpty();
      }
    }
  }

  @Test
  void deleteIsANormalEndOnlyForAFollowThatHasEveryRecord() {
    scenario.commit(writer, appendToAll("record", inbox, inbox));
    FollowEvents complete = FollowEvents.followStream(reader, inbox, Position.earliest());
    FollowEvents behind = new FollowEvents();
    reader.follow(inbox, FollowOptions.from(Position.earliest()).withManualDemand(1), behind);
    behind.awaitTexts(scenario, List.of("record"));
    cluster.waitFor(writer.delete(inbox));
    FollowEvents late = FollowEvents.followStream(reader, inbox, Position.offset(1));
    scenario.runFor(STEP_NANOS);

    assertThat(complete.error.getCode()).isEqualTo(ErrorCode.STREAM_DELETED);
    for (FollowEvents events : List.of(behind, late)) {
      assertThat(events.error)
          .hasMessageContaining("deleted")
          .returns(ErrorCode.OFFSET_TRIMMED, TandemException::getCode)
          .returns(2L, TandemException::getActualValue);
    }
  }

  @Test
  void deleteOfAnUnusedNameFailsAndLeavesItUsable() {
    assertThat(scenario.awaitError(writer.delete(inbox)))
        .hasMessageContaining("no such stream")
        .returns(true, TandemException::isOutcomeKnown);

    scenario.commit(writer, appendToAll("first", inbox).setCursor(outbox, "position", 0));
    for (String stream : List.of(inbox, inbox, outbox)) {
      assertThat(cluster.waitFor(writer.delete(stream)).isDeleted()).isTrue();
    }
  }

  @Test
  void negativeCursorIsAnInvalidStart() {
    scenario.commit(writer, Transaction.builder().setCursor(inbox, "position", -1));
    FollowEvents events = FollowEvents.followStream(reader, inbox, Position.cursor("position"));
    var read = reader.readAll(List.of(inbox), Position.cursor("position"));
    scenario.runFor(STEP_NANOS);

    assertThat(scenario.awaitError(read).getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(events.error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  /** Starts a read that has its timestamp, and whose second request for the inbox is in transit. */
  private CompletableFuture<Snapshot> startReadAndHoldSecondPhase(Position start) {
    scenario.holdMessages(outboxLeader, gateway);
    var read = reader.read(List.of(outbox, inbox), start, Long.MAX_VALUE, records::add);
    scenario.runFor(STEP_NANOS);
    scenario.network.heal();
    scenario.holdMessages(gateway, inboxLeader);
    scenario.runFor(STEP_NANOS);
    assertThat(read).isNotDone();
    return read;
  }

  private void replaceValueRepeatedly() {
    var _ =
        writer
            .commit(appendToAll("value", inbox).build())
            .thenCompose(result -> writer.trim(inbox, result.getOffsets()[0]))
            .thenRun(this::replaceValueRepeatedly);
  }
}
