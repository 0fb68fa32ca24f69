package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica gets whole children, whatever happens to its node during or after a split. */
class SplitReplicaTest {
  private static final ClusterSettings SETTINGS = ClusterSettings.createDefault(3, 1);

  @ParameterizedTest
  @ValueSource(strings = {"kill of a follower", "power loss of the leader", "power loss of all"})
  void crashAtEachWriteLosesNothing(String fault) {
    int writeCount = 0;
    for (boolean isFinished = false; !isFinished; ) {
      SplitScenario split = new SplitScenario(++writeCount, SETTINGS);
      SimulatedCluster cluster = split.cluster;
      SimulatedNode leader = cluster.findLeader(0);
      SimulatedNode victim =
          fault.endsWith("follower") ? split.scenario.listOtherNodes(leader).getFirst() : leader;
      split.startSplit(0);
      for (int i = 0; i < writeCount && !isFinished; i++) {
        long position = getWritePosition(victim);
        assertThat(
                cluster
                    .getScheduler()
                    .runUntil(() -> getWritePosition(victim) != position, 10 * SECOND))
            .isTrue();
        isFinished = !SplitScenario.hasReplica(victim, 0);
      }
      List<SimulatedNode> victims = fault.endsWith("all") ? cluster.getNodes() : List.of(victim);
      victims.forEach(fault.startsWith("kill") ? SimulatedNode::kill : SimulatedNode::powerOff);
      victims.forEach(SimulatedNode::start);

      split.awaitSplit(0);
      split.appendToEach("second");
      split.assertDataOn(victim, "second");
      assertThat(split.scenario.getCount("replication.snapshot_started"))
          .as("snapshots after write %d", writeCount)
          .isZero();
    }
    assertThat(writeCount).isGreaterThan(15);
  }

  @Test
  void replicaThatMissesTheSplitBuildsItsOwnChildren() {
    SplitScenario split = new SplitScenario(1, SETTINGS);
    SimulatedNode lagging = split.scenario.listOtherNodes(split.cluster.findLeader(0)).getLast();
    split.startSplit(0);
    split.runUntilCounted("split.drain_started");
    lagging.kill();
    split.appendToEach("second");
    split.scenario.runFor(2 * SECOND);

    assertThat(split.startSplit(0))
        .contains("node " + lagging.readNodeId() + " to create the new replicas");
    assertThat(split.cluster.waitFor(split.client.admin("status", "{}")))
        .contains("\"partition_count\":2", "\"state\":\"degraded\"");
    lagging.start();
    split.awaitSplit(0);
    split.assertDataOn(lagging, "second");
    assertThat(split.scenario.getCount("replication.snapshot_started")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void diskFromBeforeSplitsGetsSnapshotsOfTheDescendants(int splitCount) {
    SplitScenario split = new SplitScenario(1, SETTINGS);
    SimulatedNode node = split.cluster.getNode(2);
    MemoryStorage backup = node.getDisk().getStorage().copy();
    IntStream.range(0, splitCount).forEach(split::split);
    split.appendToEach("second");

    node.powerOff();
    node.getDisk().getStorage().restore(backup);
    node.start();
    split.awaitSplit(0);

    assertThat(split.scenario.getCount("replication.snapshot_installed")).isGreaterThan(splitCount);
    split.assertDataOn(node, "second");
  }

  @Test
  void childrenServeBeforeTheControllerHasFinishedTheSplit() {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(3, 1));
    split.startSplit(0);
    SimulatedNode controller = split.cluster.findLeader(MessageTargets.CONTROLLER_GROUP);
    split.runUntilCounted("split.proposed");
    split.scenario.runFor(MILLISECOND);
    controller.kill();

    split.appendToEach("second");
    assertThat(split.cluster.getPartitions().getIds().toIntArray()).containsExactly(0);
    controller.start();
    split.awaitSplit(0);
    split.assertDataOn(controller, "second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"split.drain_started", "replication.child_installed"})
  void survivorOfALostMajorityFinishesTheSplit(String lastStep) {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(5, 1));
    SimulatedCluster cluster = split.cluster;
    SimulatedNode leader = cluster.findLeader(0);
    List<SimulatedNode> followers =
        split.scenario.listOtherNodes(leader).stream()
            .filter(node -> SplitScenario.hasReplica(node, 0))
            .toList();
    SimulatedNode survivor = followers.getFirst();
    List<SimulatedNode> lostNodes = List.of(leader, followers.getLast());
    String arguments =
        "{\"accept_data_loss\":true,\"lost\":[\"%d\",\"%d\"]}"
            .formatted(leader.readNodeId(), followers.getLast().readNodeId());
    split.scenario.runFor(SECOND);
    split.startSplit(0);
    split.runUntilCounted(lastStep);
    survivor.kill();
    // The other nodes now route to the children.
    split.scenario.runFor(3 * SECOND);
    assertThat(cluster.getNode(4).getNode().getClusterView(0).getPartitions().getCount())
        .isEqualTo(2);
    lostNodes.forEach(cluster::retireNode);
    survivor.start();

    cluster.allowHistoryChange(0);
    cluster.waitUntil(
        "the recovery",
        () ->
            cluster
                .waitFor(
                    split.client.admin("recover", arguments).exceptionally(Throwable::toString))
                .contains("\"done\":true"));
    split.awaitSplit(0);
    split.appendToEach("second");
    split.assertDataOn(survivor, "second");
  }

  @Test
  void splitWaitsWhileAContinuityFileCannotGrow() {
    SplitScenario split = new SplitScenario(1, SETTINGS);
    SimulatedNode node = split.scenario.listOtherNodes(split.cluster.findLeader(0)).getLast();
    node.setContinuityDirectoryFull(true);
    split.startSplit(0);
    split.scenario.runFor(5 * SECOND);
    split.appendToEach("second");

    assertThat(split.cluster.waitFor(split.client.admin("status", "{}")))
        .contains(
            "the split of partition 0 waits for space in continuity-dir on node "
                + node.readNodeId());
    node.setContinuityDirectoryFull(false);
    split.awaitSplit(0);
    split.assertDataOn(node, "second");
  }

  @Test
  void moveOfAChildWaitsWhileTheContinuityFileOfItsTargetCannotGrow() {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(4, 1));
    SimulatedNode target =
        split.cluster.getNodes().stream()
            .filter(node -> !SplitScenario.hasReplica(node, 0))
            .findFirst()
            .orElseThrow();
    target.setContinuityDirectoryFull(true);
    split.startSplit(0);
    split.scenario.runFor(5 * SECOND);

    assertThat(split.cluster.waitFor(split.client.admin("status", "{}")))
        .contains("no room for new partitions in continuity-dir");
    target.setContinuityDirectoryFull(false);
    split.cluster.waitUntil(
        "a healthy status",
        () ->
            split
                .cluster
                .waitFor(split.client.admin("status", "{}"))
                .contains("\"state\":\"healthy\""));
    assertThat(target.getReplicaStatuses())
        .anyMatch(status -> status.groupId() == 1 || status.groupId() == 2, "a child");
  }

  @Test
  void cleanerThatRunsAcrossASplitKeepsTheChildrensRecords() {
    for (int delayMillis = 0; delayMillis < 2400; delayMillis += 200) {
      SplitScenario split =
          new SplitScenario(
              1,
              ClusterSettings.createDefault(1, 1)
                  .withReplication(ReplicationSettings.createTiny()));
      SimulatedNode node = split.cluster.getNode(0);
      String[] texts =
          IntStream.range(0, 30).mapToObj(index -> "text-" + index).toArray(String[]::new);
      for (String text : texts) {
        split.appendToEach(text);
        split.scenario.commit(split.client, appendToAll("x".repeat(30_000), "garbage"));
      }
      split.scenario.runFor(3 * SECOND);
      node.getProcess().setWorkDelayNanos(20 * MILLISECOND);
      split.cluster.waitFor(split.client.trim("garbage", texts.length));
      split.scenario.runFor(SECOND + delayMillis * MILLISECOND);
      split.split(0);
      split.cluster.waitUntil(
          "the release", node.getDisk().getStorage().getLog()::hasReleasedRecords);
      split.scenario.runFor(10 * SECOND);

      split.scenario.restartNode(node);
      split.assertDataOn(node, texts);
    }
  }

  /**
   * Returns a number that rises with each append to the log, sync, and write or flush of the store.
   */
  private static long getWritePosition(SimulatedNode node) {
    MemoryStorage storage = node.getDisk().getStorage();
    return storage.getLog().getEndPosition()
        + storage.getLog().getSyncedPosition()
        + storage.getStore().getOperationCount();
  }
}
