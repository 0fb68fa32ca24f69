package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A pending split takes no space that its nodes lack, and delays neither erasure nor moves. */
class SplitSpaceTest {
  private static final long DEADLINE_NANOS = 60 * SECOND;
  private static final String SECRET = "confidential";

  private SplitScenario split;
  private Scenario scenario;
  private SimulatedCluster cluster;

  @Test
  void copyStartsOnlyWhenItFitsBesideTheReserve() {
    SimulatedNode node = startCluster(1);
    leaveNoSpaceForCopies(List.of(node));

    split.startSplit(0);
    scenario.runFor(5 * SECOND);

    assertThat(hasChildTables(node)).isFalse();
    assertThat(split.startSplit(0)).contains("node " + node.readNodeId(), "free disk space");
    split.appendToEach("second");
    node.getDisk().setNearlyFull(false);
    split.awaitSplit(0);
    split.assertDataOn(node, "second");
  }

  @Test
  void copyIsDeletedWhenItsDiskBecomesNearlyFull() {
    SimulatedNode absentNode = startCluster(1);
    absentNode.kill();
    SimulatedNode node = scenario.listOtherNodes(absentNode).getFirst();
    split.startSplit(0);
    cluster.waitUntil("the copy", () -> hasChildTables(node));

    node.getDisk().setNearlyFull(true);
    scenario.runFor(2 * SECOND);

    assertThat(hasChildTables(node)).isFalse();
    node.getDisk().setNearlyFull(false);
    absentNode.start();
    split.awaitSplit(0);
    split.assertDataOn(node);
  }

  @Test
  void replicasMoveBesideSplitsThatWaitForSpace() {
    startCluster(6);
    for (int partitionId = 0; partitionId < 6; partitionId++) {
      writeKeys(partitionId);
    }
    leaveNoSpaceForCopies(cluster.getNodes());
    split.startSplit(0);

    SimulatedNode addedNode = cluster.addNode();
    addedNode.start();
    scenario.runFor(50 * SECOND);

    assertThat(addedNode.getReplicaStatuses()).hasSizeGreaterThan(1);
  }

  @Test
  void addedNodeGetsReplicasOfNearlyFullNodes() {
    startCluster(6);
    // The cleaner first frees the padding of the batches.
    for (int round = 0; round < 3; round++) {
      cluster.getNodes().forEach(node -> node.getDisk().setNearlyFull(true));
      scenario.runFor(5 * SECOND);
    }
    assertThat(cluster.getNodes())
        .allMatch(node -> node.getDisk().getStorage().getLog().isNearlyFull());
    split.startSplit(0);

    SimulatedNode addedNode = cluster.addNode();
    addedNode.start();
    scenario.runFor(15 * SECOND);

    assertThat(addedNode.getReplicaStatuses()).hasSizeGreaterThan(1);
  }

  @Test
  void sealedParentOfAnAbsentVoterDoesNotDelayErasure() {
    SimulatedNode absentNode = startCluster(1);
    scenario.commit(split.client, appendToAll(SECRET, "secret"));
    split.startSplit(0);
    split.runUntilCounted("split.drain_started");
    absentNode.kill();
    split.appendToEach("second");

    assertErasedBeside(absentNode);

    absentNode.start();
    split.awaitSplit(0);
    split.assertDataOn(absentNode, "second");
  }

  @Test
  void copyOfAWaitingSplitDoesNotHideASegmentThatIsHalfDeleted() {
    SimulatedNode absentNode = startCluster(1);
    // The following segments then have as many bytes of either stream, and no others.
    scenario.commit(split.client, appendToAll(".".repeat(70_000), "filler"));
    for (int count = 0; count < 100; count++) {
      scenario.commit(
          split.client, appendToAll(SECRET, "secret").append("kept", "-".repeat(SECRET.length())));
    }
    absentNode.kill();
    split.startSplit(0);
    SimulatedNode node = scenario.listOtherNodes(absentNode).getFirst();
    cluster.waitUntil("the copy", () -> hasChildTables(node));

    assertErasedBeside(absentNode);

    absentNode.start();
    split.awaitSplit(0);
    assertThat(scenario.readTexts("kept")).hasSize(100);
  }

  @Test
  void deletionOfACopyStartsNoErasure() {
    startCluster(1).kill();
    split.startSplit(0);
    cluster.waitFor(split.client.delete(SplitScenario.STREAMS.getFirst()));
    scenario.runFor(DEADLINE_NANOS);
    long cancelledCount = scenario.getCount("split.copy_cancelled");

    scenario.runFor(2 * DEADLINE_NANOS);

    assertThat(cancelledCount).isPositive();
    assertThat(scenario.getCount("split.copy_cancelled")).isEqualTo(cancelledCount);
  }

  /** Returns a node that does not lead partition 0. */
  private SimulatedNode startCluster(int partitionCount) {
    ClusterSettings settings =
        ClusterSettings.createDefault(3, partitionCount)
            .withReplication(ReplicationSettings.createTiny());
    split =
        new SplitScenario(
            1,
            settings.withData(settings.data().withEraseDeadline(Duration.ofNanos(DEADLINE_NANOS))));
    scenario = split.scenario;
    cluster = split.cluster;
    writeKeys(0);
    return scenario.listOtherNodes(cluster.findLeader(0)).getLast();
  }

  private void writeKeys(int partitionId) {
    String stream = "keyed";
    while (cluster.getPartitionId(stream) != partitionId) {
      stream += "-";
    }
    for (int index = 0; index < 400; index++) {
      scenario.commit(
          split.client, appendToAll("", stream).idempotencyKey("%-200d".formatted(index)));
    }
    scenario.runFor(5 * SECOND);
  }

  /** The tables of a partition have about 90 KB, and two copies need four times that. */
  private void leaveNoSpaceForCopies(List<SimulatedNode> nodes) {
    long reserveBytes = cluster.getSettings().storage().reserveBytes();
    nodes.forEach(node -> node.getDisk().limitFreeBytes(reserveBytes + 300_000));
  }

  private void assertErasedBeside(SimulatedNode absentNode) {
    cluster.waitFor(split.client.delete("secret"));
    scenario.runFor(DEADLINE_NANOS);
    for (SimulatedNode node : scenario.listOtherNodes(absentNode)) {
      assertThat(node.getDisk().getStorage().readLogFiles().contains(SECRET)).isFalse();
      assertThat(node.getNode().getErasureStatus().isOverdue()).isFalse();
    }
  }

  private static boolean hasChildTables(SimulatedNode node) {
    return ReplicationTables.hasStateMachineTables(node.getDisk().getStorage().getStore(), 1);
  }
}
