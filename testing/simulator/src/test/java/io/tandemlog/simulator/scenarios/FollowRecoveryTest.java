package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** Follows that resume, stall or are cancelled at an awkward moment. */
class FollowRecoveryTest {
  private final Scenario scenario = Scenario.startCluster(3, 3);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode leader = cluster.getNode(0);
  private final String stream = scenario.findStream(leader, "inbox");
  private final TandemClient writer = scenario.connectClient(leader);

  @Test
  void tailFollowMissesNothingWhenItReconnectsBeforeItsFirstRecord() {
    scenario.commit(writer, appendToAll("before", stream));
    SimulatedClient reader = cluster.addClient();
    FollowEvents events = FollowEvents.followStream(reader.client(), stream, Position.tail());
    cluster.waitUntil("the open", () -> events.openedOffset == 1);

    SimulatedNode gateway = scenario.findGateway(reader.client());
    reader.process().pause();
    scenario.restartNode(gateway);
    scenario.commit(writer, appendToAll("while disconnected", stream));
    reader.process().resume();
    events.awaitTexts(scenario, List.of("while disconnected"));
  }

  @Test
  void followOpensWhileCommitsFillTheUplink() {
    SimulatedClient sender = cluster.addClient();
    scenario.commit(sender.client(), appendToAll("first", stream));
    scenario.network.limitBandwidth(sender.process().getHost(), 3_000_000);
    var results =
        IntStream.range(0, 600)
            .mapToObj(index -> appendToAll("x".repeat(20_000), "agent-" + index).build())
            .map(sender.client()::commit)
            .toList();
    cluster.waitFor(results.get(100));

    FollowEvents.followStream(sender.client(), stream, Position.earliest())
        .awaitTexts(scenario, List.of("first"));

    assertThat(results.get(300)).isNotDone();
  }

  @Test
  void followThatResumesOnALaggingNodeRepeatsNothing() {
    SimulatedNode first = cluster.getNode(1);
    SimulatedNode lagging = cluster.getNode(2);
    SimulatedClient reader =
        cluster.addClient(
            builder ->
                builder
                    .servers(List.of(first.getAddress(), lagging.getAddress()))
                    .pinGateway(true));
    scenario.network.cutLink(reader.process().getHost(), lagging.getHost());
    FollowEvents events = FollowEvents.followStream(reader.client(), stream, Position.earliest());
    FollowEvents futureEvents =
        FollowEvents.followStream(reader.client(), stream, Position.offset(3));
    scenario.commit(writer, appendToAll("a", stream));
    cluster.partition(List.of(lagging));
    scenario.commit(writer, appendToAll("b", stream, stream));
    events.awaitTexts(scenario, List.of("a", "b", "b"));

    scenario.network.heal();
    cluster.partition(List.of(lagging));
    scenario.network.cutLink(reader.process().getHost(), first.getHost());
    cluster.waitUntil(
        "the move", () -> lagging.getAddress().equals(reader.client().getGatewayAddress()));
    scenario.commit(writer, appendToAll("c", stream));
    scenario.runFor(SECOND);
    scenario.network.heal();
    events.awaitTexts(scenario, List.of("a", "b", "b", "c"));
    futureEvents.awaitTexts(scenario, List.of("c"));
  }

  @Test
  void followThatResumesAtADeposedLeaderDoesNotCatchUpEarly() {
    SimulatedNode first = cluster.getNode(1);
    scenario.commit(writer, appendToAll("old", stream));
    TandemClient laterWriter = scenario.connectClient(first);
    leader.getProcess().pause();
    cluster.partition(List.of(leader));
    scenario.commit(laterWriter, appendToAll("new", stream));
    SimulatedClient reader =
        cluster.addClient(
            builder ->
                builder.servers(List.of(first.getAddress(), leader.getAddress())).pinGateway(true));
    FollowEvents events = new FollowEvents();
    Follow follow =
        reader
            .client()
            .follow(stream, FollowOptions.from(Position.earliest()).withManualDemand(1), events);
    events.awaitTexts(scenario, List.of("old"));

    reader.client().reconnect();
    scenario.runFor(Scenario.STEP_NANOS);
    leader.getProcess().resume();
    cluster.waitUntil(
        "the move", () -> leader.getAddress().equals(reader.client().getGatewayAddress()));
    scenario.runFor(SECOND);
    scenario.network.heal();
    follow.request(1);

    events.awaitTexts(scenario, List.of("old", "new"));
    assertThat(events.caughtUpOffset).isEqualTo(2);
  }

  @Test
  void trimPastAStalledFollowOnAFullConnectionIsAnError() {
    TandemClient reader = scenario.connectClient(cluster.getNode(1));
    FollowEvents events = FollowEvents.followStream(reader, stream, Position.earliest());
    cluster.waitUntil("the open", () -> events.openedOffset == 0);
    reader.setReading(false);
    List<String> texts =
        IntStream.range(0, 100).mapToObj(index -> index + " ".repeat(20_000)).toList();
    texts.forEach(text -> scenario.commit(writer, appendToAll(text, stream)));
    cluster.waitFor(writer.trim(stream, 90));
    reader.setReading(true);

    cluster.waitUntil("the end of the follow", () -> events.error != null);
    assertThat(events.error.getCode()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
    assertThat(events.error.getActualValue()).isEqualTo(90);
    assertThat(events.texts)
        .isNotEmpty()
        .hasSizeLessThan(90)
        .isEqualTo(texts.subList(0, events.texts.size()));
  }

  /** Opening 300,000 follows takes longer than the delay before a client leaves a full gateway. */
  @ParameterizedTest
  @CsvSource({"100000, true", "300000, false"})
  void followsThatAreCancelledDuringDeliveryReturnTheirCreditAndState(
      int followCount, boolean isLeaderGateway) {
    scenario.commit(writer, appendToAll("x".repeat(100), stream, stream, stream));
    // All the discarded records together are far more than the connection's credit.
    TandemClient reader =
        cluster.addClient(builder -> builder.deliveryBudgetBytes(256 << 10)).client();
    cluster.waitFor(reader.whenConnected());
    while (leader.equals(scenario.findGateway(reader)) != isLeaderGateway) {
      reader.reconnect();
      scenario.runFor(10 * STEP_NANOS);
    }
    long reconnectCount = reader.getStatistics().getCount(ClientStatistics.Counter.RECONNECTS);
    Follow[] follows = new Follow[followCount];
    BitSet cancelled = new BitSet();
    Arrays.setAll(
        follows,
        index ->
            reader.follow(
                stream,
                0,
                _ -> {
                  follows[index].close();
                  cancelled.set(index);
                }));
    cluster.waitUntil("every cancellation", () -> cancelled.cardinality() == follows.length);
    scenario.runFor(STEP_NANOS);

    assertThat(
            JsonMapper.shared().readTree(cluster.waitFor(writer.explain(stream))).path("followers"))
        .isEmpty();
    assertThat(cluster.waitFor(reader.readAll(List.of(stream), Position.earliest()))).hasSize(3);
    assertThat(reader.getStatistics().getCount(ClientStatistics.Counter.RECONNECTS))
        .isEqualTo(reconnectCount);
  }
}
