package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.memory.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Restarts, reboots and old disks while another replica is away. */
class DiskProofTest {
  private static final String TRUST_ALL = "{\"all\":true,\"accept_data_loss\":true}";

  private final ControlFixture fixture = ControlFixture.startCluster(1, 3, 4);
  private final SimulatedNode first = fixture.cluster.getNode(0);
  private final SimulatedNode second = fixture.cluster.getNode(1);
  private final SimulatedNode third = fixture.cluster.getNode(2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskAndLaggingReplicaWaitForTheIntactOne(boolean isRebooted) {
    third.kill();
    fixture.runFor(SECOND);
    MemoryStorage backup = first.getDisk().getStorage().copy();
    fixture.commitRecords();
    second.kill();
    first.kill();
    if (isRebooted) {
      first.powerOff();
    }
    first.getDisk().getStorage().restore(backup);
    first.start();
    third.start();

    assertClusterWaitsFor(second);
    if (!isRebooted) {
      // The refusal must outlast the continuity file's evidence.
      first.powerOff();
      first.start();
      assertClusterWaitsFor(second);
      assertThat(fixture.runCommand(third, "trust-disk", TRUST_ALL).path("message").asString())
          .contains("has lost synced data");
    }
    second.start();
    fixture.waitUntilHealthy();
    fixture.assertAllRecordsRemain();
    fixture.runFor(2 * SECOND);
    assertThat(fixture.getNodeFields("id")).containsExactly(1, 2, 3);
    assertThat(fixture.getStatus().findValuesAsString("continuity")).containsOnly("ok");
  }

  @Test
  void restartedProcessesServeAtOnceWhileAReplicaIsDown() {
    third.kill();
    fixture.commitRecords();
    first.kill();
    second.kill();
    first.start();
    second.start();

    assertThat(fixture.measureUntil(() -> fixture.cluster.findLeader(0) != null))
        .isLessThan(500 * MILLISECOND);
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
  }

  @Test
  void rebootWhileAReplicaIsDownWaitsForTrustDisk() {
    third.kill();
    fixture.commitRecords();
    second.powerOff();
    second.start();
    assertClusterWaitsFor(third);
    String node = "{\"node\":" + second.getNode().getNodeId();

    assertThat(fixture.runCommand(first, "trust-disk", node + "}").path("message").asString())
        .contains("--accept-data-loss");
    assertClusterWaitsFor(third);
    fixture.runCommand(first, "trust-disk", node + ",\"accept_data_loss\":true}");
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
  }

  @Test
  void fullRebootWithOneMachineDeadWaitsForTrustDisk() {
    fixture.commitRecords();
    fixture.cluster.getNodes().forEach(SimulatedNode::powerOff);
    first.start();
    second.start();
    assertClusterWaitsFor(third);

    String delayedCopy = TRUST_ALL.replace("}", ",\"starts\":[\"1\"]}");
    assertThat(fixture.runCommand(first, "trust-disk", delayedCopy).path("message").asString())
        .contains("has restarted");
    assertClusterWaitsFor(third);
    fixture.runCommand(first, "trust-disk", TRUST_ALL);
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
  }

  @Test
  void trustDiskReachesAMemberAlthoughAnEmptyNodeIsAmongTheServers() {
    fixture.cluster.getNodes().forEach(SimulatedNode::powerOff);
    third.wipe();
    third.start();
    TandemClient client = fixture.cluster.addClient().client();
    fixture.runFor(20 * SECOND);
    first.start();
    second.start();
    fixture.runFor(10 * SECOND);

    assertThat(fixture.cluster.waitFor(client.admin("trust-disk", TRUST_ALL))).contains("true");
    fixture.commitRecords();
  }

  @Test
  void commandOfANewClientPassesOverAnEmptyNode() {
    fixture.cluster.getNodes().forEach(SimulatedNode::powerOff);
    third.wipe();
    fixture.cluster.getNodes().forEach(SimulatedNode::start);
    fixture.runFor(10 * SECOND);

    for (int count = 0; count < 20; count++) {
      TandemClient client = fixture.cluster.addClient().client();
      assertThat(fixture.cluster.waitFor(client.admin("safe-to-stop", "{\"node\":1}")))
          .contains("\"safe\":false");
    }
  }

  @Test
  void trustDiskChangesNothingIfNoGroupWaits() {
    assertThat(fixture.runCommand(first, "trust-disk", TRUST_ALL).toString())
        .isEqualTo("{\"trusted\":false}");
    assertThat(fixture.getCount("raft.disk_trusted")).isZero();
  }

  @Test
  void newClusterFormsAlthoughAFounderDiesDuringInit() {
    SimulatedCluster cluster =
        new SimulatedCluster(new Scheduler(1), ClusterSettings.createDefault(3, 4));
    ControlFixture forming = new ControlFixture(cluster);
    cluster.getNodes().forEach(SimulatedNode::start);
    forming.runFor(SECOND);
    var _ = ControlFixture.startCommand(cluster.getNode(0), "init", "{\"partitions\":4}");
    forming.measureUntil(() -> cluster.getNode(0).getNode().getNodeId() != 0);
    cluster.getNode(2).powerOff();

    forming.commitRecords();
    forming.assertAllRecordsRemain();
  }

  private void assertClusterWaitsFor(SimulatedNode awaited) {
    fixture.runFor(10 * SECOND);
    JsonNode status = fixture.getStatus();
    assertThat(status.path("partitions").findValues("leader"))
        .allMatch(leader -> leader.asInt() == 0);
    assertThat(status.path("summary").asString())
        .contains("until node " + awaited.getNode().getNodeId(), "trust-disk");
  }
}
