package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Tests the condition under which the simulator lets a commit get {@code HISTORY_CHANGED}. */
class RecoveryDetectionTest {
  private final ControlFixture fixture = ControlFixture.startCluster(1, 3, 1);
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void recoveryIsDetectedBetweenTwoLeaders() {
    int initialEpoch = cluster.getServedEpoch(0);
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNode(0).start();
    cluster.getNode(1).start();
    cluster.allowHistoryChange(0);
    fixture.runFor(5 * SECOND);
    assertThat(cluster.isRecoveredSince(0, initialEpoch)).as("before trust-disk").isFalse();

    fixture.runCommand(
        cluster.getNode(0), "trust-disk", "{\"all\":true,\"accept_data_loss\":true}");
    fixture.commitRecords();
    requireNonNull(cluster.findLeader(0)).kill();

    assertThat(cluster.findLeader(0)).isNull();
    assertThat(cluster.isRecoveredSince(0, initialEpoch)).as("since the old epoch").isTrue();
    assertThat(cluster.isRecoveredSince(0, initialEpoch + 1)).as("since the new epoch").isFalse();
  }
}
