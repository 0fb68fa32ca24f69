package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/**
 * A follower with slow reads reloads its unapplied entries from the log, in batches that its memory
 * budget limits. See {@code journal/bugs/testing/simulator-saturated-follower.md}.
 */
class SaturatedFollowerTest {
  private static final int COMMIT_COUNT = 1500;
  private static final long MAX_LAG_ENTRY_COUNT = 256;

  @Test
  void followerCatchesUpUnderLoadWithDefaultBudgets() {
    assertThat(measureFinalLag(ReplicationSettings.createDefault(256 << 20)))
        .isLessThan(MAX_LAG_ENTRY_COUNT);
  }

  @Test
  void followerCatchesUpUnderLoadWithTinyBudgets() {
    assertThat(measureFinalLag(ReplicationSettings.createTiny())).isLessThan(MAX_LAG_ENTRY_COUNT);
  }

  /** Returns the entries that the follower has not applied at the end of the load. */
  private static long measureFinalLag(ReplicationSettings replication) {
    Scenario scenario =
        new Scenario(1, ClusterSettings.createDefault(3, 1).withReplication(replication));
    SimulatedNode leader = scenario.cluster.findLeader(0);
    SimulatedNode follower = scenario.listOtherNodes(leader).getFirst();
    TandemClient client = scenario.connectClient(leader);
    follower.getProcess().setWorkDelayNanos(13 * MILLISECOND);
    for (int i = 0; i < COMMIT_COUNT; i++) {
      follower.getProcess().setWorkersBlocked(i >= 100 && i < 200);
      scenario.commit(client, appendToAll(".".repeat(3000), "stream-" + i));
    }
    long lagEntryCount = getAppliedIndex(leader) - getAppliedIndex(follower);
    scenario.cluster.waitUntilQuiescent();
    return lagEntryCount;
  }

  private static long getAppliedIndex(SimulatedNode node) {
    return node.getReplicaStatuses().stream()
        .filter(status -> status.groupId() == 0)
        .mapToLong(ReplicaStatus::appliedIndex)
        .sum();
  }
}
