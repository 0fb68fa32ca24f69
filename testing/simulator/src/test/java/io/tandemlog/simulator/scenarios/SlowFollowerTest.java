package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** A follower stores entries at full speed, but each read of its store takes long. */
class SlowFollowerTest {
  private static final int COMMIT_COUNT = 12_000;

  private final Scenario scenario = new Scenario(1, createSettings());
  private final TandemClient client = scenario.connectClient(scenario.cluster.findLeader(0));
  private final SimulatedNode follower =
      scenario.listOtherNodes(scenario.cluster.findLeader(0)).getFirst();

  @Test
  void oneReadServesAllQueuedEntriesDespiteASmallCache() {
    follower.getProcess().setWorkDelayNanos(20 * MILLISECOND);

    assertThat(measureMaxBacklog(index -> "stream-" + index % 1000)).isLessThan(1000);
    assertThat(scenario.getCount("replication.apply_backlog_full")).isZero();
  }

  @Test
  void followerThatCannotKeepUpStopsStoringAndDelaysNoCommit() {
    // A new stream needs a read only once the store has streams.
    for (int i = 0; i < 100; i++) {
      scenario.commit(client, appendToAll("text", "stored-" + i));
    }
    follower.getProcess().setWorkersBlocked(true);
    long startNanos = scenario.getNanos();

    assertThat(measureMaxBacklog(index -> "stream-" + index)).isBetween(4096L, 8192L);
    assertThat((scenario.getNanos() - startNanos) / COMMIT_COUNT).isLessThan(10 * MILLISECOND);
    follower.getProcess().setWorkersBlocked(false);
    scenario.cluster.waitUntilQuiescent();
  }

  /** Commits one entry at a time, and returns the follower's highest count of unapplied entries. */
  private long measureMaxBacklog(IntFunction<String> streamNamer) {
    long maxBacklog = 0;
    for (int i = 0; i < COMMIT_COUNT; i++) {
      scenario.commit(client, appendToAll("text", streamNamer.apply(i)));
      for (ReplicaStatus status : follower.getReplicaStatuses()) {
        maxBacklog = Math.max(maxBacklog, status.lastIndex() - status.appliedIndex());
      }
    }
    return maxBacklog;
  }

  private static ClusterSettings createSettings() {
    ClusterSettings settings = ClusterSettings.createDefault(3, 1);
    DataSettings data = settings.data();
    return settings.withData(data.withMemory(data.memory().withCounts(2, 16)));
  }
}
