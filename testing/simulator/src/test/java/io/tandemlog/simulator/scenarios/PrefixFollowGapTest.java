package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.PrefixFollow;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A prefix follow reports every gap in a stream, and no false one. */
class PrefixFollowGapTest {
  private final List<String> events = new ArrayList<>();
  private final Set<String> openStreams = new HashSet<>();
  private final FollowHandler handler =
      new FollowHandler() {
        @Override
        public void onOpened(String stream, long offset) {
          openStreams.add(stream);
        }

        @Override
        public void onRecord(StreamRecord record) {
          String suffix = openStreams.contains(record.getStream()) ? "" : " without onOpened";
          events.add(record.getStream() + "@" + record.getOffset() + suffix);
        }

        @Override
        public void onError(String stream, TandemException error) {
          openStreams.remove(stream);
          events.add(stream + " " + error.getCode());
        }
      };

  private Scenario scenario = Scenario.startUnreplicated(3, 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamThatIsCreatedLongAfterAStartInAnOutageIsNotSkipped(boolean isInStoppedPartition) {
    SimulatedCluster cluster = scenario.cluster;
    SimulatedNode stopped = cluster.getNode(2);
    String old = scenario.findStream(stopped, "job/old");
    String later = scenario.findStream(cluster.getNode(isInStoppedPartition ? 2 : 1), "job/later");
    TandemClient writer = scenario.connectClient(cluster.getNode(1));
    TandemClient reader = scenario.connectClient(cluster.getNode(0));
    scenario.commit(writer, appendToAll("", old));
    stopped.kill();
    PrefixFollow follow = reader.followPrefix("job/", FollowOptions.from(Position.tail()), handler);
    scenario.runFor(2 * SECOND);
    assertThat(follow.whenOpened()).isNotDone();

    reader.setReading(false);
    if (isInStoppedPartition) {
      stopped.start();
    }
    scenario.commit(writer, appendToAll("", later, later));
    reconnect(reader);
    scenario.runFor(2 * SECOND);
    if (!isInStoppedPartition) {
      stopped.start();
    }
    cluster.waitFor(follow.whenOpened());

    assertEvents(later + "@0", later + "@1");
  }

  /** The leader restarts, so only the stream's row tells when its trimmed records were appended. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trimBeforeALateOpeningIsReportedOnlyForALaterRecord(boolean hasOldRecord) {
    SimulatedCluster cluster = scenario.cluster;
    SimulatedNode stopped = cluster.getNode(2);
    String old = scenario.findStream(stopped, "job/old");
    String later = scenario.findStream(stopped, "job/later");
    TandemClient writer = scenario.connectClient(cluster.getNode(1));
    TandemClient reader = scenario.connectClient(cluster.getNode(0));
    scenario.commit(writer, hasOldRecord ? appendToAll("", old, later) : appendToAll("", old));
    stopped.kill();
    PrefixFollow follow = reader.followPrefix("job/", FollowOptions.from(Position.tail()), handler);
    scenario.runFor(2 * SECOND);

    reader.setReading(false);
    reader.reconnect();
    stopped.start();
    long offset = scenario.commit(writer, appendToAll("", later)).getOffset(0);
    cluster.waitFor(writer.trim(later, offset + 1));
    cluster.waitFor(writer.trim(old, 1));
    scenario.runFor(30 * SECOND);
    scenario.restartNode(stopped);
    reconnect(reader);
    cluster.waitFor(follow.whenOpened());

    assertEvents(later + " OFFSET_TRIMMED");
  }

  @Test
  void transactionInDoubtDelaysOnlyItsOwnStreams() {
    SimulatedCluster cluster = scenario.cluster;
    String available = scenario.findStream(cluster.getNode(1), "job/available");
    String inDoubt = scenario.findStream(cluster.getNode(1), "job/doubt");
    String unavailable = scenario.findStream(cluster.getNode(2), "other");
    TandemClient client = scenario.connectClient(cluster.getNode(0));
    scenario.commit(client, appendToAll("", available));
    scenario.holdMessages(cluster.getNode(2), cluster.getNode(1));
    var commit = client.commit(appendToAll("", inDoubt, unavailable).build());
    scenario.runFor(Scenario.STEP_NANOS);

    client.followPrefix("job/", FollowOptions.from(Position.earliest()), handler);

    assertEvents(available + "@0");
    assertThat(scenario.getCount("watch.listed_despite_doubt")).isPositive();
    scenario.network.heal();
    cluster.waitFor(commit);
    assertEvents(available + "@0", inDoubt + "@0");
  }

  @Test
  void followFromATimeReportsATrimOfANewStream() {
    TandemClient reader = openFollow(Position.time(0));
    TandemClient writer = scenario.connectClient();

    reader.setReading(false);
    scenario.commit(writer, appendToAll("draft", "job/a"));
    scenario.commit(writer, appendToAll("summary", "job/a").trim("job/a", 1));
    reader.setReading(true);

    assertEvents("job/a OFFSET_TRIMMED", "job/a@1");
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.RELEASE_0_3_0, FormatLevel.RELEASE_0_3_1})
  void nameThatIsUsedAgainDuringAReconnectStartsAfterItsExpiry(int formatLevel) {
    scenario = Scenario.startAtFormatLevel(formatLevel);
    TandemClient writer = scenario.connectClient();
    scenario.commit(writer, appendToAll("old", "job/intact", "job/trimmed"));
    scenario.expireStreams(writer, "job/");
    TandemClient reader = openFollow(Position.earliest());

    reader.setReading(false);
    scenario.commit(writer, appendToAll("new", "job/intact", "job/trimmed", "job/trimmed"));
    scenario.cluster.waitFor(writer.trim("job/trimmed", 2));
    reconnect(reader);

    assertEvents("job/intact@1", "job/trimmed OFFSET_TRIMMED", "job/trimmed@2");
  }

  @Test
  void restoreIsReportedForExactlyTheEndedStreamsThatHaveLostRecords() {
    scenario = Scenario.startCluster(3, 3);
    TandemClient writer = scenario.connectClient();
    TandemClient reader = openFollow(Position.earliest());
    scenario.commit(
        writer,
        appendToAll("kept", "job/intact", "job/shorter", "job/reopened").close("job/intact"));
    List<MemoryStorage> copies = copyDisks();
    scenario.commit(
        writer,
        appendToAll("lost", "job/shorter", "job/missing", "job/deleted")
            .close("job/shorter")
            .close("job/missing")
            .close("job/reopened"));
    scenario.runFor(SECOND);
    scenario.cluster.waitFor(writer.delete("job/deleted"));
    scenario.runFor(SECOND);
    reader.reconnect();
    scenario.runFor(SECOND);
    assertThat(events).filteredOn(event -> event.contains(" STREAM_")).hasSize(5);
    events.clear();

    restoreDisks(copies);
    scenario.commit(scenario.connectClient(), appendToAll("new", "job/reopened"));
    scenario.runFor(10 * SECOND);

    assertEvents(
        "job/shorter HISTORY_CHANGED",
        "job/missing HISTORY_CHANGED",
        "job/deleted HISTORY_CHANGED",
        "job/reopened@1");
  }

  @Test
  void endedStreamThatGetsARecordDuringItsCheckIsOpenedAgain() {
    scenario = Scenario.startCluster(3, 3);
    TandemClient writer = scenario.connectClient();
    openFollow(Position.earliest());
    scenario.commit(writer, appendToAll("kept", "job/a"));
    List<MemoryStorage> copies = copyDisks();
    scenario.commit(writer, appendToAll("lost", "other").close("job/a"));
    assertEvents("job/a@0", "job/a STREAM_CLOSED");
    events.clear();

    restoreDisks(copies);
    scenario.runFor(20 * SECOND);
    scenario.commit(scenario.connectClient(), appendToAll("new", "job/a"));

    assertEvents("job/a@1");
  }

  private List<MemoryStorage> copyDisks() {
    scenario.runFor(SECOND);
    return scenario.cluster.getNodes().stream()
        .map(node -> node.getDisk().getStorage().copy())
        .toList();
  }

  private void restoreDisks(List<MemoryStorage> copies) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(SimulatedNode::powerOff);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getDisk().getStorage().restore(copies.get(index));
      nodes.get(index).start();
    }
  }

  private TandemClient openFollow(Position start) {
    TandemClient reader = scenario.connectClient();
    scenario.cluster.waitFor(
        reader.followPrefix("job/", FollowOptions.from(start), handler).whenOpened());
    return reader;
  }

  /** Drops the announcements that {@code reader} has not read. */
  private static void reconnect(TandemClient reader) {
    reader.reconnect();
    reader.setReading(true);
  }

  private void assertEvents(String... expected) {
    scenario.runFor(2 * SECOND);
    assertThat(events).containsExactlyInAnyOrder(expected);
  }
}
