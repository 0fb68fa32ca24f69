package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A minority of the nodes is cut off with all replicas of the controller and of the partition. */
class MinoritySideTest {
  private final Scenario scenario =
      new Scenario(
          1,
          ClusterSettings.createDefault(17, 1).withReplication(ReplicationSettings.createTiny()));
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode leader = cluster.findLeader(0);
  private final TandemClient client = scenario.connectClient(leader);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void minorityRefusesTrimsAndDeletes(boolean isTrim) {
    scenario.commit(client, appendToAll("kept", "a"));
    cutOffReplicas();
    RawClient rawClient = new RawClient(scenario, leader);

    if (isTrim) {
      rawClient.sendTrim("a", 1);
    } else {
      rawClient.sendDelete("a");
    }
    scenario.runFor(SECOND);
    scenario.network.heal();
    scenario.runFor(10 * SECOND);

    assertThat(scenario.readTexts("a")).containsExactly("kept");
  }

  @Test
  void minorityExpiresNoRecord() {
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"\",\"max_age_s\":10}"));
    scenario.commit(client, appendToAll("expiring", "a"));
    cutOffReplicas();

    scenario.runFor(40 * SECOND);
    assertThat(scenario.getCount("retention.trimmed")).isZero();

    scenario.network.heal();
    scenario.runFor(40 * SECOND);
    assertThat(scenario.readTexts("a")).isEmpty();
  }

  @Test
  void minorityRefusesARetentionRule() {
    cutOffReplicas();

    assertThat(
            new RawClient(scenario, leader)
                .callAdmin("retention", "{\"prefix\":\"\",\"max_age_s\":1}"))
        .contains("under half of its cluster");
  }

  private void cutOffReplicas() {
    cluster.partition(
        cluster.getNodes().stream().filter(node -> !node.getReplicaStatuses().isEmpty()).toList());
    scenario.runFor(3 * SECOND);
  }
}
