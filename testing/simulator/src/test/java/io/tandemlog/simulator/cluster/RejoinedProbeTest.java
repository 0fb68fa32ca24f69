package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares {@code /rejoined} with the voters that the groups have. */
class RejoinedProbeTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 6, 10})
  void replacedVolumePassesOnlyOnceEveryGroupHasItsVoters(int seed) {
    ControlFixture fixture = startCluster(seed, 5, 10);
    fixture.commitRecords();
    for (SimulatedNode node : fixture.cluster.getNodes().subList(0, 3)) {
      node.powerOff();
      node.wipe();
      node.getDisk().setExtraSyncDelayNanos(100 * MILLISECOND);
      node.start();
      fixture.measureUntil(() -> node.getNode().hasRejoined());

      assertThat(new ReplicaStatuses(fixture.cluster).findVoterProblem()).isNull();
      node.getDisk().setExtraSyncDelayNanos(0);
    }
    fixture.assertAllRecordsRemain();
  }

  @Test
  void onlyTheNodeWithAStalledDiskFails() {
    ControlFixture fixture = startCluster(1, 3, 6);
    SimulatedNode node = fixture.cluster.getNode(2);
    node.getDisk().setHung(true);
    fixture.commitRecords();
    fixture.runFor(5 * SECOND);
    assertThat(listFailingNodes(fixture)).containsExactly(node);

    node.getDisk().setHung(false);
    fixture.measureUntil(() -> listFailingNodes(fixture).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatWasDemotedInItsAbsenceFailsUntilItVotes(boolean isPaused) {
    ControlFixture fixture =
        startCluster(
            1, ClusterSettings.createDefault(3, 2).withPlacement(0, Duration.ofSeconds(2)));
    fixture.measureUntil(() -> listFailingNodes(fixture).isEmpty());
    SimulatedNode node = fixture.cluster.getNode(2);
    if (isPaused) {
      node.getProcess().pause();
    } else {
      fixture.cluster.partition(List.of(node));
    }
    fixture.runFor(10 * SECOND);
    node.getProcess().resume();
    fixture.cluster.getNetwork().heal();
    fixture.measureUntil(() -> node.getNode().hasRejoined());

    assertThat(new ReplicaStatuses(fixture.cluster).getVoterNodes(0)).contains(node);
  }

  @Test
  void onlyTheNodeThatIsTooSlowForElectionsFails() {
    ControlFixture fixture = startCluster(1, 3, 6);
    fixture.measureUntil(() -> listFailingNodes(fixture).isEmpty());
    SimulatedNode node = fixture.cluster.getNode(2);
    fixture.cluster.getNetwork().setExtraDelay(node.getHost(), 256 * MILLISECOND);
    fixture.runFor(5 * SECOND);

    for (int count = 0; count < 100; count++) {
      assertThat(listFailingNodes(fixture)).containsExactly(node);
      fixture.runFor(100 * MILLISECOND);
    }
  }

  @Test
  void leavingVoterWithoutProofFails() {
    ControlFixture fixture = startCluster(1, 4, 8);
    fixture.commitRecords();
    SimulatedNode node = fixture.cluster.getNode(3);
    node.powerOff();
    fixture.cluster.getNodes().forEach(each -> each.getDisk().setExtraSyncDelayNanos(SECOND / 4));
    fixture.runFor(3 * SECOND);
    fixture.runCommand(fixture.cluster.getNode(0), "drain", "{\"node\":4}");
    fixture.runFor(SECOND);
    node.start();
    fixture.measureUntil(() -> node.getNode().hasRejoined());

    assertThat(node.getReplicaStatuses())
        .filteredOn(status -> status.configuration().isVoter(4))
        .allMatch(ReplicaStatus::hasProof);
  }

  @Test
  void healthyNodesPassBesidePartitionsWithoutAMajority() {
    ControlFixture fixture = startCluster(1, 5, 10);
    fixture.measureUntil(() -> listFailingNodes(fixture).isEmpty());
    List<SimulatedNode> killedNodes = fixture.cluster.getNodes().subList(0, 2);
    killedNodes.forEach(SimulatedNode::kill);
    fixture.runFor(5 * SECOND);

    assertThat(fixture.findLeaderlessPartitions()).isNotEmpty();
    assertThat(listFailingNodes(fixture)).isEqualTo(killedNodes);
  }

  @Test
  void pausedNodePassesAgainBesidePartitionsWithoutAMajority() {
    ControlFixture fixture = startCluster(1, 5, 10);
    fixture.measureUntil(() -> listFailingNodes(fixture).isEmpty());
    List<SimulatedNode> killedNodes = fixture.cluster.getNodes().subList(3, 5);
    killedNodes.forEach(SimulatedNode::kill);
    fixture.runFor(5 * SECOND);
    fixture.cluster.getNode(0).getProcess().pause();
    fixture.runFor(4 * SECOND);
    fixture.cluster.getNode(0).getProcess().resume();
    fixture.runFor(5 * SECOND);

    assertThat(fixture.findLeaderlessPartitions()).isNotEmpty();
    assertThat(listFailingNodes(fixture)).isEqualTo(killedNodes);

    killedNodes.forEach(SimulatedNode::start);
    fixture.measureUntil(() -> listFailingNodes(fixture).isEmpty());
  }

  @Test
  void newestMemberFailsUntilTheGroupsHaveGrown() {
    ControlFixture fixture =
        new ControlFixture(
            new SimulatedCluster(
                new Scheduler(1), ClusterSettings.createDefault(2, 12).withReplicaCount(3)));
    fixture.cluster.initialize();
    fixture.commitRecords();

    assertProbesAwaitThreeVoters(fixture);
  }

  @Test
  void newestMemberFailsUntilRetiredVotersAreRebuilt() {
    ControlFixture fixture = startCluster(1, 3, 12);
    fixture.commitRecords();
    fixture.runFor(SECOND);
    List.copyOf(fixture.cluster.getNodes().subList(1, 3)).forEach(fixture.cluster::retireNode);
    fixture.runFor(5 * SECOND);
    fixture.pollCommand(
        fixture.cluster.getNode(0),
        "recover",
        "{\"lost\":[\"2\",\"3\"],\"accept_data_loss\":true}",
        "done");

    assertProbesAwaitThreeVoters(fixture);
  }

  private static void assertProbesAwaitThreeVoters(ControlFixture fixture) {
    SimulatedNode firstNode = fixture.cluster.getNode(0);
    fixture.measureUntil(() -> firstNode.getNode().hasRejoined());
    while (fixture.cluster.getNodes().size() < 3) {
      SimulatedNode node = fixture.cluster.addNode();
      node.getDisk().setExtraSyncDelayNanos(100 * MILLISECOND);
      node.start();
    }
    fixture
        .cluster
        .getScheduler()
        .runUntil(
            () -> listFailingNodes(fixture).isEmpty() || !firstNode.getNode().hasRejoined(),
            SimulatedCluster.TIMEOUT_NANOS);
    assertThat(listFailingNodes(fixture)).isEmpty();

    assertThat(firstNode.getReplicaStatuses())
        .allSatisfy(status -> assertThat(status.configuration().voters()).hasSize(3));
    fixture.assertAllRecordsRemain();
  }

  @Test
  void destinationsOfARebuildPass() {
    ControlFixture fixture = startCluster(1, 4, 8);
    fixture.commitRecords();
    SimulatedNode lostNode = fixture.cluster.getNode(3);
    lostNode.kill();
    fixture.runFor(3 * SECOND);
    fixture.runCommand(fixture.cluster.getNode(0), "remove", "{\"node\":4}");

    assertThat(
            fixture
                .cluster
                .getScheduler()
                .runUntil(() -> listFailingNodes(fixture).size() > 1, 5 * SECOND))
        .isFalse();
    assertThat(fixture.getNodeFields("id")).containsExactly(1, 2, 3);
  }

  private static List<SimulatedNode> listFailingNodes(ControlFixture fixture) {
    return fixture.cluster.getNodes().stream()
        .filter(node -> !node.isRunning() || !node.getNode().hasRejoined())
        .toList();
  }
}
