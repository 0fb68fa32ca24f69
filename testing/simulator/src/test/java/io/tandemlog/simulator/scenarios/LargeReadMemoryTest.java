package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.StorageSettings;
import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A leader with the replication settings of a 200 MB node reads records of the largest size. */
class LargeReadMemoryTest {
  private static final int RECORD_BYTES = 4 << 20;
  private static final int RECORD_COUNT = 4;

  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedNode leader = scenario.findLeader("stream");
  private final TandemClient client = scenario.connectClient(leader);

  @Test
  void fetchAndCatchUpReadOneRecordAtATime() {
    SimulatedNode follower = scenario.listOtherNodes(leader).getFirst();
    follower.kill();
    appendRecords("stream", RECORD_COUNT);
    leader.getProcess().setWorkersBlocked(true);
    follower.start();
    FollowEvents follow = FollowEvents.followStream(client, "stream", Position.offset(0));

    long peakBytes = measurePeakReadBytes(() -> follow.texts.size() == RECORD_COUNT);

    assertThat(scenario.getCount("replication.catch_up_batch")).isPositive();
    assertThat(peakBytes).isBetween((long) RECORD_BYTES, 3L * RECORD_BYTES / 2);
    scenario.cluster.waitUntilReplicated();
  }

  @Test
  void cleanerNeedsOnlyTheSizeOfTheRecordThatItMoves() {
    appendRecords("stream", 1);
    appendRecords("filler", 3 * RECORD_COUNT);
    scenario.cluster.waitFor(client.trim("filler", 3 * RECORD_COUNT));
    scenario.listOtherNodes(leader).forEach(SimulatedNode::kill);

    long peakBytes = measurePeakReadBytes(() -> scenario.getCount("cleaner.moved_records") > 0);

    assertThat(peakBytes).isBetween((long) RECORD_BYTES, 3L * RECORD_BYTES / 2);
  }

  private void appendRecords(String stream, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      scenario.commit(client, Scenario.appendToAll("x".repeat(RECORD_BYTES), stream));
    }
  }

  /**
   * Runs the leader's loops and workers in turns. Returns the most that the workers allocate in
   * one.
   */
  private long measurePeakReadBytes(BooleanSupplier isDone) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long peakBytes = 0;
    for (int turn = 0; !isDone.getAsBoolean(); turn++) {
      assertThat(turn).isLessThan(1000);
      leader.getProcess().setWorkersBlocked(true);
      scenario.runFor(SECOND / 2);
      setLoopsBlocked(true);
      leader.getProcess().setWorkersBlocked(false);
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      scenario.runFor(SECOND / 100);
      peakBytes = Math.max(peakBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
      setLoopsBlocked(false);
    }
    return peakBytes;
  }

  private void setLoopsBlocked(boolean isBlocked) {
    for (int index = 0; index < scenario.cluster.getSettings().loopCount(); index++) {
      leader.getProcess().setLoopBlocked(index, isBlocked);
    }
  }

  private static ClusterSettings createSettings() {
    return Scenario.changeSettings(
        ClusterSettings.createDefault(3, 1)
            .withReplication(ReplicationSettings.createDefault(50 << 20)),
        3,
        StorageSettings.forSimulation().withSizes(8 << 20, 4 << 20));
  }
}
