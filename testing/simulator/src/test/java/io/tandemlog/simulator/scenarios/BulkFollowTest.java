package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Opens, renewals and closes that take many batches and slices. */
class BulkFollowTest {
  private static final int FOLLOW_COUNT = 12_000;

  private final Scenario scenario = Scenario.startCluster(3, 3);
  private final SimulatedNode gateway = scenario.cluster.getNode(1);
  private final TandemClient writer = scenario.connectClient(scenario.cluster.getNode(2));
  private final List<String> streams =
      IntStream.range(0, FOLLOW_COUNT).mapToObj(index -> "inbox-" + index).toList();

  private List<FollowEvents> followAll(TandemClient reader) {
    List<FollowEvents> follows =
        streams.stream()
            .map(stream -> FollowEvents.followStream(reader, stream, Position.tail()))
            .toList();
    scenario.cluster.waitUntil(
        "every open",
        () -> follows.reversed().stream().allMatch(follow -> follow.openedOffset == 0));
    return follows;
  }

  private void assertAllDeliver(List<FollowEvents> follows) {
    for (int start = 0; start < FOLLOW_COUNT; start += 500) {
      scenario.commit(
          writer, appendToAll("a", streams.subList(start, start + 500).toArray(String[]::new)));
    }
    scenario.runFor(SECOND);
    assertThat(follows).allMatch(follow -> follow.texts.equals(List.of("a")));
  }

  private int countFollowers(String stream) {
    return JsonMapper.shared()
        .readTree(scenario.cluster.waitFor(writer.explain(stream)))
        .path("followers")
        .size();
  }

  @Test
  void everySubscriptionIsRenewedAtANewLeader() {
    List<FollowEvents> follows = followAll(scenario.connectClient(gateway));
    scenario.cluster.getNode(0).kill();
    assertAllDeliver(follows);
  }

  @Test
  void batchesConfirmThePositionsOfAllResumedFollows() {
    TandemClient reader = scenario.connectClient(gateway);
    List<FollowEvents> follows = followAll(reader);
    assertAllDeliver(follows);
    reader.reconnect();
    scenario.cluster.waitUntil(
        "every resumption",
        () -> reader.getStatistics().getCount(Counter.FOLLOW_OPENS) == 2 * FOLLOW_COUNT);
    assertThat(scenario.getCount("follow.position_unconfirmed")).isZero();
  }

  @Test
  void resumptionsInFlightSurviveTheLossOfTheirLeader() {
    TandemClient reader = scenario.connectClient(gateway);
    List<FollowEvents> follows = followAll(reader);
    scenario.runFor(SECOND);
    scenario.holdMessages(scenario.cluster.getNode(0), gateway);
    reader.reconnect();
    scenario.runFor(Scenario.STEP_NANOS);
    assertThat(reader.getStatistics().getCount(Counter.FOLLOW_OPENS))
        .isStrictlyBetween(1L * FOLLOW_COUNT, 2L * FOLLOW_COUNT);

    scenario.cluster.getNode(0).kill();
    assertAllDeliver(follows);
  }

  @Test
  void resumptionBelowATrimEndsWhileTheOthersOfItsBatchContinue() {
    TandemClient reader = scenario.connectClient(gateway);
    FollowEvents trimmed = FollowEvents.followStream(reader, "trimmed{k}", Position.tail());
    FollowEvents behind = FollowEvents.followStream(reader, "behind{k}", Position.tail());
    scenario.runFor(SECOND);
    reader.setReading(false);
    scenario.commit(writer, appendToAll("a", "trimmed{k}", "behind{k}"));
    scenario.cluster.waitFor(writer.trim("trimmed{k}", 1));

    reader.reconnect();
    reader.setReading(true);
    behind.awaitTexts(scenario, List.of("a"));
    assertThat(trimmed.error.getCode()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
    assertThat(scenario.getCount("follow.position_unconfirmed")).isOne();
  }

  @Test
  void subscriptionsOfARestartedGatewaySurviveTheSweepOfItsOldOnes() {
    List<FollowEvents> follows = followAll(scenario.connectClient(gateway));
    scenario.restartNode(gateway);
    scenario.runFor(5 * SECOND);
    assertAllDeliver(follows);
  }

  @Test
  void leadersDropTheSubscriptionsOfADeadGateway() {
    followAll(scenario.connectClient(gateway));
    gateway.kill();
    scenario.runFor(3 * SECOND);
    assertThat(streams.subList(0, 20)).allMatch(stream -> countFollowers(stream) == 0);
  }

  @Test
  void followsOfANewClientSurviveTheCloseOfItsPredecessor() {
    TandemClient crashing = scenario.connectClient(gateway);
    TandemClient successor = scenario.connectClient(gateway);
    followAll(crashing);
    crashing.abort();
    assertAllDeliver(followAll(successor));
    assertThat(countFollowers(streams.getLast())).isOne();

    successor.abort();
    scenario.runFor(SECOND);
    assertThat(streams.subList(0, 20)).allMatch(stream -> countFollowers(stream) == 0);
  }
}
