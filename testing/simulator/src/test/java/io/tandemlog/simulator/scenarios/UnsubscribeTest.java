package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.session.SessionSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A client leaves with more names than the session to their leader may queue. */
class UnsubscribeTest {
  private static final int HARD_LIMIT_BYTES = 256 << 10;

  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedNode leader = scenario.cluster.findLeader(0);
  private final SimulatedNode gateway = scenario.listOtherNodes(leader).getFirst();
  private final List<String> streams =
      IntStream.range(0, 4000).mapToObj(index -> "%0255d".formatted(index)).toList();

  @Test
  void unsubscribesWaitForTheSessionAndCancelNoLaterSubscription() {
    TandemClient leaving = scenario.connectClient(gateway);
    TandemClient successor = scenario.connectClient(gateway);
    TandemClient writer = scenario.connectClient(leader);
    streams.forEach(stream -> FollowEvents.followStream(leaving, stream, Position.tail()));
    scenario.runFor(5 * SECOND);
    assertThat(countFollowers(writer, streams.getLast())).isOne();

    scenario.holdMessages(gateway, leader);
    leaving.abort();
    scenario.runFor(STEP_NANOS);
    List<String> reopened = streams.subList(0, 100);
    List<FollowEvents> follows =
        reopened.stream()
            .map(stream -> FollowEvents.followStream(successor, stream, Position.earliest()))
            .toList();
    scenario.runFor(STEP_NANOS);
    scenario.network.heal();
    scenario.runFor(SECOND);

    assertThat(scenario.getCount("session.hard_limit")).isZero();
    assertThat(streams.subList(100, 200)).allMatch(stream -> countFollowers(writer, stream) == 0);
    scenario.commit(writer, appendToAll("text", reopened.toArray(String[]::new)));
    follows.forEach(follow -> follow.awaitTexts(scenario, List.of("text")));
  }

  private int countFollowers(TandemClient client, String stream) {
    return JsonMapper.shared()
        .readTree(scenario.cluster.waitFor(client.explain(stream)))
        .path("followers")
        .size();
  }

  private static ClusterSettings createSettings() {
    ClusterSettings defaults = ClusterSettings.createDefault(3, 1);
    SessionSettings base = defaults.sessions();
    SessionSettings sessions =
        new SessionSettings(
            base.handshakeTimeout(),
            base.keepaliveInterval(),
            base.silenceTimeout(),

            /* laneWindowBytes= */ 64 << 10,
            /* softLimitBytes= */ 16 << 10,
            HARD_LIMIT_BYTES,
            base.maxConnectionCount(),
            base.isRelayEnabled());
    return Scenario.changeSettings(defaults, 3, defaults.storage(), sessions);
  }
}
