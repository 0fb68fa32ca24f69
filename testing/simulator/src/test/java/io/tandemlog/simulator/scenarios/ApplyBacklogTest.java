package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node stops while a follower with slow reads has stored entries that take long to apply. */
class ApplyBacklogTest {
  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedNode leader = scenario.cluster.findLeader(0);
  private final List<SimulatedNode> followers = scenario.listOtherNodes(leader);
  private int commitCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void successorWithABacklogHandsOverToAVoterWithoutOne(int slowIndex) {
    TandemClient client = scenario.connectClient(followers.get(1 - slowIndex));
    followers.get(slowIndex).getProcess().setWorkDelayNanos(160 * MILLISECOND);
    measureMaxLatencyNanos(client, 300);
    scenario.runFor(SECOND);

    leader.kill();

    long latencyNanos = measureMaxLatencyNanos(client, 1);
    assertThat(scenario.cluster.findLeader(0)).isEqualTo(followers.get(1 - slowIndex));
    assertThat(latencyNanos).isLessThan(SECOND);
  }

  @Test
  void followerAtItsBacklogLimitKeepsAQuorumCommitting() {
    TandemClient client = scenario.connectClient(leader);
    followers.getFirst().getProcess().setWorkDelayNanos(160 * MILLISECOND);

    followers.getLast().kill();

    assertThat(measureMaxLatencyNanos(client, 700)).isLessThan(2 * SECOND);
    assertThat(scenario.getCount("replication.apply_backlog_full")).isPositive();
  }

  private long measureMaxLatencyNanos(TandemClient client, int count) {
    long maxNanos = 0;
    for (int i = 0; i < count; i++) {
      long startNanos = scenario.getNanos();
      scenario.commit(client, appendToAll(".".repeat(200), "stream-" + commitCount++));
      maxNanos = Math.max(maxNanos, scenario.getNanos() - startNanos);
    }
    return maxNanos;
  }

  private static ClusterSettings createSettings() {
    ClusterSettings settings =
        ClusterSettings.createDefault(3, 1).withReplication(ReplicationSettings.createTiny());
    DataSettings data = settings.data();
    return settings.withData(data.withMemory(data.memory().withCounts(2, 4)));
  }
}
