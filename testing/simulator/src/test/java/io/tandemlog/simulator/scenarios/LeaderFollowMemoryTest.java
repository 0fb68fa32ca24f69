package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Three gateways, each within its own budget, follow different streams of one partition. */
class LeaderFollowMemoryTest {
  private static final int FOLLOW_BYTES = 64 << 10;
  private static final int FOLLOWS_PER_GATEWAY = 200;

  /** With a name of 8 bytes, a stream counts as 152 bytes of the leader's 40 KiB. */
  private static final int MAX_SUBSCRIBED_COUNT = 270;

  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedNode leader = scenario.cluster.findLeader(0);
  private final TandemClient writer = scenario.connectClient();
  private final List<TandemClient> clients = new ArrayList<>();
  private final List<String> streams = new ArrayList<>();
  private final List<FollowEvents> follows = new ArrayList<>();

  @BeforeEach
  void openFollows() {
    for (SimulatedNode gateway : scenario.cluster.getNodes()) {
      clients.add(scenario.connectClient(gateway));
      for (int i = 0; i < FOLLOWS_PER_GATEWAY; i++) {
        streams.add("s-%06d".formatted(streams.size()));
        follows.add(
            FollowEvents.followStream(clients.getLast(), streams.getLast(), Position.tail()));
      }
      scenario.runFor(SECOND);
    }
  }

  @Test
  void leaderStaysWithinItsBudgetAndEveryFollowGetsItsRecords() {
    assertThat(countSubscribedStreams()).isEqualTo(MAX_SUBSCRIBED_COUNT);

    commitToAllStreams("a");
    commitToAllStreams("b");

    assertThat(follows).allMatch(follow -> follow.texts.equals(List.of("a", "b")));
    assertThat(scenario.readTexts(streams.getLast())).containsExactly("a", "b");
  }

  @Test
  void refusedSubscriptionsAreAcceptedOnceOthersEnd() {
    clients.subList(0, 2).forEach(TandemClient::close);
    scenario.runFor(SECOND);
    long refusedCount = scenario.getCount("follow.subscription_refused");

    assertThat(countSubscribedStreams()).isEqualTo(FOLLOWS_PER_GATEWAY);
    assertThat(scenario.getCount("follow.subscription_refused")).isEqualTo(refusedCount);
  }

  @Test
  void formerLeaderGetsItsWholeBudgetBack() {
    SimulatedNode current = leader;
    for (int i = 0; i == 0 || !current.equals(leader); i++) {
      assertThat(i).as("the elections until the first leader returns").isLessThan(20);
      scenario.network.partition(
          List.of(current.getHost()),
          scenario.listOtherNodes(current).stream().map(SimulatedNode::getHost).toList());
      scenario.runFor(5 * SECOND);
      scenario.network.heal();
      scenario.runFor(10 * SECOND);
      current = scenario.cluster.findLeader(0);
    }

    assertThat(countSubscribedStreams()).isEqualTo(MAX_SUBSCRIBED_COUNT);
    commitToAllStreams("a");
    assertThat(follows).allMatch(follow -> follow.texts.equals(List.of("a")));
  }

  private void commitToAllStreams(String text) {
    scenario.commit(writer, appendToAll(text, streams.toArray(String[]::new)));
    scenario.runFor(SECOND);
  }

  private long countSubscribedStreams() {
    return streams.stream()
        .map(stream -> scenario.cluster.waitFor(writer.explain(stream)))
        .filter(json -> !JsonMapper.shared().readTree(json).path("followers").isEmpty())
        .count();
  }

  private static ClusterSettings createSettings() {
    ClusterSettings settings = ClusterSettings.createDefault(3, 1);
    DataSettings data = settings.data();
    return settings.withData(
        new DataSettings(
            data.retryWindow(),
            data.keyWindow(),
            data.admissionBytes(),
            data.clientBufferBytes(),
            FOLLOW_BYTES,
            data.memory(),
            data.keyFilterBytes(),
            data.maintenanceInterval(),
            data.eraseDeadline()));
  }
}
