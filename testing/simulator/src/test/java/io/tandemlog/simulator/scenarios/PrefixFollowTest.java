package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.PrefixFollow;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixFollowTest {
  private static final FollowOptions EARLIEST = FollowOptions.from(Position.earliest());

  private final Scenario scenario =
      Scenario.startWithSecret(1, ClusterSettings.createDefault(3, 3));
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient(cluster.getNode(0));
  private final List<String> events = new ArrayList<>();
  private final FollowHandler handler =
      new FollowHandler() {
        @Override
        public void onRecord(StreamRecord record) {
          events.add(record.getStream() + "@" + record.getOffset());
        }

        @Override
        public void onError(String stream, TandemException error) {
          events.add(stream + " " + error.getCode());
        }
      };

  @Test
  void deliversEarlierAndLaterStreamsOfThePrefixOnly() {
    append("job", "job/", "job/a", "job0");
    openFollow(EARLIEST);
    append("job/a", "job/b", "job/b", "jo", "job0");

    assertEvents("job/@0", "job/a@0", "job/a@1", "job/b@0", "job/b@1");
  }

  @Test
  void laterStreamStartsAtItsFirstRecordFromTheTailAndFromTheLastRecords() {
    append("job/a", "job/a");
    PrefixFollow fromTail = openFollow(FollowOptions.from(Position.tail()));
    append("job/a", "job/b", "job/b");
    assertEvents("job/a@2", "job/b@0", "job/b@1");

    fromTail.close();
    openFollow(FollowOptions.from(Position.last(1)));
    append("job/c", "job/c");
    assertEvents("job/a@2", "job/b@1", "job/c@0", "job/c@1");
  }

  @Test
  void resumesFromItsPositionsAndReportsAStreamThatWasDeletedMeanwhile() {
    append("job/a", "job/b");
    PrefixFollow follow = openFollow(EARLIEST);
    assertEvents("job/a@0", "job/b@0");
    follow.close();
    append("job/a", "job/c");
    cluster.waitFor(client.delete("job/b"));

    PrefixFollow resumed = client.followPrefix("job/", EARLIEST, follow.getPositions(), handler);

    assertEvents("job/a@1", "job/b STREAM_DELETED", "job/c@0");
    assertThat(resumed.getPositions()).containsOnlyKeys("job/a", "job/c");
  }

  @Test
  void closedStreamIsNotDeliveredAgainAfterAReconnectOrAResumption() {
    PrefixFollow follow = openFollow(EARLIEST);
    scenario.commit(client, appendToAll("", "job/a").close("job/a"));
    assertEvents("job/a@0", "job/a STREAM_CLOSED");
    client.reconnect();
    assertEvents();
    follow.close();

    client.followPrefix("job/", EARLIEST, follow.getPositions(), handler);

    assertEvents("job/a STREAM_CLOSED");
  }

  @Test
  void expiredStreamsEndAndAreFollowedAgainWhenTheirNamesAreUsed() {
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"job/\",\"max_idle_s\":5}"));
    PrefixFollow follow = openFollow(EARLIEST);
    scenario.commit(client, appendToAll("", "job/open", "job/closed").close("job/closed"));
    cluster.waitUntilNoProblem(
        () -> cluster.waitFor(client.listStreams("job/", "", 1)).isEmpty() ? null : "the expiry");
    assertEvents(
        "job/open@0", "job/closed@0", "job/closed STREAM_CLOSED", "job/open STREAM_DELETED");
    assertThat(follow.size()).isZero();

    append("job/open", "job/closed");

    assertEvents("job/open@1", "job/closed@1");
  }

  @Test
  void forgetsStreamsThatHaveExpired() {
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"job/\",\"max_idle_s\":1}"));
    PrefixFollow follow = openFollow(EARLIEST);
    for (int i = 0; i < 10; i++) {
      append(createNames(1000 * i, 1000, ""));
      scenario.runFor(4 * SECOND);
    }

    assertThat(events.stream().filter(event -> event.endsWith("@0")).toList())
        .hasSize(10_000)
        .doesNotHaveDuplicates();
    assertThat(follow.getKnownStreamCount()).isLessThanOrEqualTo(5000);
  }

  @Test
  void refusesToResumeFromTheTail() {
    FollowOptions options = FollowOptions.from(Position.tail());
    client.followPrefix("job/", options, Map.of("job/a", Position.offset(0)), handler);

    assertEvents("job/ INVALID_REQUEST");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tail", "last:3", "time:-5s"})
  void refusesToResumeFromARelativeStartWithoutAnyPosition(String start) {
    client.followPrefix("job/", FollowOptions.from(Position.parse(start)), Map.of(), handler);

    assertEvents("job/ INVALID_REQUEST");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void onlyStreamsThatStayOpenExceedTheLimitOnFollows(int openCount) {
    cluster.waitFor(
        client.admin(
            "token.create",
            "{\"name\":\"a\",\"sha256\":\"%s\",\"grants\":[\"read:job/\"],\"max_follows\":4}"
                .formatted(Tokens.hashToken("tdm_a"))));
    Map<String, Position> positions = new TreeMap<>();
    for (String stream : createNames(100, 30, "")) {
      append(stream);
      cluster.waitFor(client.delete(stream));
      positions.put(stream, Position.offset(1));
    }
    TandemClient reader = scenario.connectClient(cluster.getNode(0), "tdm_a");

    cluster.waitFor(reader.followPrefix("job/", EARLIEST, positions, handler).whenOpened());
    append(createNames(0, openCount, ""));

    scenario.runFor(SECOND);
    assertThat(events).filteredOn(event -> event.endsWith("STREAM_DELETED")).hasSize(30);
    assertThat(events).filteredOn(event -> event.endsWith("@0")).hasSize(4);
    assertThat(events).filteredOn(event -> event.endsWith("LIMIT_EXCEEDED")).hasSize(openCount - 4);
  }

  @Test
  void reportsATrimAndContinuesAtTheFirstOffset() {
    append("job/a", "job/a", "job/a");
    cluster.waitFor(client.trim("job/a", 2));

    client.followPrefix("job/", EARLIEST, Map.of("job/a", Position.offset(1)), handler);

    assertEvents("job/a OFFSET_TRIMMED", "job/a@2");
  }

  @Test
  void reportsATrimOfANewStreamThatPrecedesItsFollow() {
    openFollow(FollowOptions.from(Position.tail()));
    client.setReading(false);
    TandemClient writer = scenario.connectClient();
    scenario.commit(writer, appendToAll("draft", "job/a"));
    scenario.commit(writer, appendToAll("summary", "job/a").trim("job/a", 1));

    client.setReading(true);

    assertEvents("job/a OFFSET_TRIMMED", "job/a@1");
  }

  @Test
  void eachStreamHasItsOwnDemand() {
    PrefixFollow follow = openFollow(EARLIEST.withManualDemand(1));
    append("job/a", "job/a", "job/b", "job/b");
    assertEvents("job/a@0", "job/b@0");

    follow.getFollow("job/b").request(1);

    assertEvents("job/b@1");
  }

  @Test
  void findsAStreamWhoseAnnouncementWasLostWithItsLeader() {
    SimulatedNode leader = cluster.getNode(1);
    String stream = scenario.findStream(leader, "job/a");
    TandemClient writer = scenario.connectClient(leader);
    openFollow(FollowOptions.from(Position.tail()));
    scenario.holdMessages(leader, cluster.getNode(0));
    scenario.commit(writer, appendToAll("", stream));
    assertThat(events).isEmpty();

    leader.powerOff();
    scenario.runFor(5 * SECOND);

    assertEvents(stream + "@0");
  }

  @Test
  void findsTheStreamsOfBothChildrenOfASplit() {
    openFollow(FollowOptions.from(Position.tail()));
    cluster.waitFor(client.admin("split", "{\"partition\":0}"));
    cluster.waitUntil("the split", () -> !cluster.getPartitions().containsId(0));
    String[] streams = createNames(0, 40, "");
    append(streams);

    assertFirstRecords(streams);
  }

  @Test
  void listsAgainAfterMoreNewNamesThanALeaderQueues() {
    String[] streams = createNames(0, 5000, "{key}");
    SimulatedNode leader = scenario.findLeader(streams[0]);
    SimulatedNode gateway = scenario.listOtherNodes(leader).getFirst();
    FollowOptions options = FollowOptions.from(Position.tail());
    cluster.waitFor(
        scenario.connectClient(gateway).followPrefix("job/", options, handler).whenOpened());
    TandemClient writer = scenario.connectClient(leader);
    // The announcements wait while the leader gets no poll.
    scenario.holdMessages(gateway, leader);
    scenario.commit(writer, appendToAll("", "job/first{key}"));
    for (int i = 0; i < 5; i++) {
      scenario.commit(writer, appendToAll("", createNames(1000 * i, 1000, "{key}")));
    }
    scenario.network.heal();
    cluster.waitUntil("all records", () -> events.size() > streams.length);

    assertThat(scenario.getCount("watch.names_dropped")).isPositive();
    events.remove("job/first{key}@0");
    assertFirstRecords(streams);
  }

  @Test
  void findsTheStreamsOfARestoreThatBeganLater() {
    append("job/a");
    var backup = cluster.waitFor(new SteppedOperator(scenario, true).operator.createBackup());
    Scenario restored = SteppedOperator.startEmptyCluster(scenario);
    cluster.waitFor(restored.connectClient().followPrefix("job/", EARLIEST, handler).whenOpened());

    var operator = new SteppedOperator(restored, true).operator;
    cluster.waitFor(operator.restoreBackup(backup.manifest().getNumber()));

    assertEvents("job/a@0");
  }

  @Test
  void tokenSeesOnlyItsReadableStreams() {
    cluster.waitFor(
        client.admin(
            "token.create",
            "{\"name\":\"a\",\"sha256\":\"%s\",\"grants\":[\"read:job/a\",\"read:job/c\"]}"
                .formatted(Tokens.hashToken("tdm_a"))));
    append("job/a1", "job/b1");
    TandemClient reader = scenario.connectClient(cluster.getNode(0), "tdm_a");
    cluster.waitFor(reader.followPrefix("job/", EARLIEST, handler).whenOpened());
    append("job/b2", "job/c2");

    PrefixFollow refused = reader.followPrefix("job/b", EARLIEST, handler);

    assertThat(scenario.awaitError(refused.whenOpened()).getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertEvents("job/a1@0", "job/c2@0", "job/b PERMISSION_DENIED");
  }

  @Test
  void closedFollowLeavesNoRegistrationThatCollectsNames() {
    openFollow(EARLIEST).close();
    scenario.runFor(STEP_NANOS);
    IntStream.range(0, 6).forEach(i -> append(createNames(1000 * i, 1000, "{key}")));

    assertThat(scenario.getCount("watch.names_dropped")).isZero();
    assertEvents();
  }

  private static String[] createNames(int firstIndex, int count, String suffix) {
    return IntStream.range(firstIndex, firstIndex + count)
        .mapToObj(index -> "job/" + index + suffix)
        .toArray(String[]::new);
  }

  private PrefixFollow openFollow(FollowOptions options) {
    PrefixFollow follow = client.followPrefix("job/", options, handler);
    cluster.waitFor(follow.whenOpened());
    return follow;
  }

  private void append(String... streams) {
    scenario.commit(client, appendToAll("", streams));
  }

  private void assertFirstRecords(String[] streams) {
    scenario.runFor(10 * STEP_NANOS);
    assertThat(events.stream().sorted().toList())
        .isEqualTo(List.of(streams).stream().map(stream -> stream + "@0").sorted().toList());
  }

  /** Checks and removes the events so far. */
  private void assertEvents(String... expected) {
    scenario.runFor(10 * STEP_NANOS);
    assertThat(events).containsExactlyInAnyOrder(expected);
    events.clear();
  }
}
