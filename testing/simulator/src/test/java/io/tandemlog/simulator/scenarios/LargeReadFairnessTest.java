package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.StorageSettings;
import org.junit.jupiter.api.Test;

/** Replays and a replica's catch-up share the large reads of a leader with large client buffers. */
class LargeReadFairnessTest {
  private static final int RECORD_BYTES = 1 << 20;
  private static final int RECORD_COUNT = 24;
  private static final int CLIENT_COUNT = 24;

  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedNode leader = scenario.findLeader("stream");
  private final SimulatedNode laggingNode = scenario.listOtherNodes(leader).getFirst();
  private final SimulatedNode otherNode = scenario.listOtherNodes(leader).getLast();

  @Test
  void catchUpReadDoesNotWaitForAllQueuedFetches() {
    TandemClient writer = scenario.connectClient(leader);
    laggingNode.kill();
    for (int index = 0; index < RECORD_COUNT; index++) {
      scenario.commit(writer, Scenario.appendToAll("x".repeat(RECORD_BYTES), "stream"));
    }
    leader.getProcess().setWorkDelayNanos(20 * MILLISECOND);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      startReplay(index % 2 == 0 ? leader : otherNode);
    }
    laggingNode.start();

    long initialFetchCount = countFetchesAtCatchUpBatch(4);
    long fetchCount = countFetchesAtCatchUpBatch(14) - initialFetchCount;

    assertThat(fetchCount).as("fetches during 10 catch-up reads").isBetween(1L, 20L);
    scenario.cluster.waitUntilReplicated();
  }

  private long countFetchesAtCatchUpBatch(int batchCount) {
    scenario.cluster.waitUntil(
        batchCount + " catch-up batches",
        () -> scenario.getCount("replication.catch_up_batch") >= batchCount);
    return scenario.getCount("follow.fetch_from_disk");
  }

  private void startReplay(SimulatedNode gateway) {
    FollowHandler handler =
        new FollowHandler() {
          @Override
          public void onRecord(StreamRecord record) {}

          @Override
          public void onError(String stream, TandemException error) {
            throw error;
          }
        };
    scenario
        .connectClient(gateway)
        .follow("stream", FollowOptions.from(Position.offset(0)), handler);
  }

  private static ClusterSettings createSettings() {
    ClusterSettings settings = ClusterSettings.createDefault(3, 1);
    DataSettings data = settings.data();
    return Scenario.changeSettings(
        settings.withData(
            new DataSettings(
                data.retryWindow(),
                data.keyWindow(),
                data.admissionBytes(),
                8 * data.clientBufferBytes(),
                data.followBytes(),
                data.memory(),
                data.keyFilterBytes(),
                data.maintenanceInterval())),
        3,
        StorageSettings.forSimulation().withSizes(4 << 20, 4 << 20));
  }
}
