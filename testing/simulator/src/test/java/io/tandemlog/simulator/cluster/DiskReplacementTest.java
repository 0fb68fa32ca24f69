package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.simulator.run.DiskTrustOperator;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that quarantines its data without {@code allowQuarantine} fails the test. */
class DiskReplacementTest {
  @Test
  void everyDiskOfThreeIsWipedInTurn() {
    ControlFixture fixture = startCluster(1, 3, 20);
    for (SimulatedNode node : fixture.cluster.getNodes()) {
      fixture.commitRecords();
      wipeDisk(node);
      fixture.waitUntilHealthy();
    }

    fixture.assertAllRecordsRemain();
    fixture.cluster.waitUntil(
        "new ids", () -> fixture.getNodeFields("id").equals(List.of(4, 5, 6)));
  }

  @Test
  void replacementSurvivesASecondWipeAndACrashAtAnyPoint() {
    for (int step = 0; step < 20; step++) {
      ControlFixture fixture = startCluster(step, 3, 3);
      fixture.commitRecords();
      SimulatedNode wiped = fixture.cluster.getNode(0);
      wipeDisk(wiped);
      fixture.runFor(90 * MILLISECOND * step);
      wipeDisk(wiped);
      fixture.runFor(70 * MILLISECOND * step);
      SimulatedNode crashed = fixture.cluster.getNode(1 + step % 2);
      crashed.powerOff();
      crashed.start();
      // A reboot before the lost voter's removal leaves one replica with proof.
      new DiskTrustOperator(fixture.cluster).watchGroups();

      fixture.waitUntilHealthy();
      fixture.assertAllRecordsRemain();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskIsDetectedAndCatchesUp(boolean areWitnessesRestarted) {
    ControlFixture fixture = startCluster(2, 3, 6);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    SimulatedNode rolledBack = nodes.get(0);
    MemoryStorage backup = rolledBack.getDisk().getStorage().copy();
    fixture.commitRecords();
    fixture.runFor(2 * SECOND);
    (areWitnessesRestarted ? nodes : List.of(rolledBack)).forEach(SimulatedNode::powerOff);
    rolledBack.getDisk().getStorage().restore(backup);

    // Restarts that no witness sees must not hide the rollback.
    for (int count = 0; count < 3; count++) {
      rolledBack.kill();
      rolledBack.start();
      fixture.runFor(300 * MILLISECOND);
    }
    nodes.forEach(SimulatedNode::start);

    fixture.cluster.waitUntil(
        "the detection", () -> fixture.getCount("cluster.old_disk_detected") > 0);
    fixture.waitUntilHealthy();
    assertThat(fixture.getNodeFields("id")).containsExactly(1, 2, 3);
    fixture.assertAllRecordsRemain();
  }

  @Test
  void diskThatWasReplacedNeverServesAgain() {
    ControlFixture fixture = startCluster(3, 3, 6);
    SimulatedNode node = fixture.cluster.getNode(2);
    node.kill();
    MemoryStorage original = node.getDisk().getStorage().copy();
    wipeDisk(node);
    fixture.waitUntilHealthy();
    fixture.commitRecords();

    node.kill();
    node.getDisk().getStorage().restore(original);
    node.allowQuarantine();
    node.start();

    fixture.waitUntilHealthy();
    assertThat(node.getNode().getNodeId()).isEqualTo(5);
    fixture.assertAllRecordsRemain();
  }

  @Test
  void repeatedPowerLossOnAllNodesQuarantinesNothing() {
    ControlFixture fixture = startCluster(4, 5, 10);
    for (int step = 0; step < 30; step++) {
      if (step % 3 == 0) {
        fixture.commitRecords();
      }
      fixture.runFor(MILLISECOND * step * step / 4);
      fixture.cluster.getNodes().forEach(SimulatedNode::powerOff);
      fixture.cluster.getNodes().forEach(SimulatedNode::start);
    }

    fixture.waitUntilHealthy();
    assertThat(fixture.getNodeFields("id")).containsExactly(1, 2, 3, 4, 5);
    fixture.assertAllRecordsRemain();
  }

  private static void wipeDisk(SimulatedNode node) {
    node.kill();
    node.wipe();
    node.start();
  }
}
