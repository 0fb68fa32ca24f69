package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.replication.api.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A voter that is lost leaves its groups before its replacement is built. */
class LostVoterTest {
  private static final Duration REBUILD_DELAY = Duration.ofSeconds(5);

  @Test
  void voterWithoutAReplacementIsRemovedAndRejoinsWithItsLog() {
    ControlFixture fixture = startCluster(3, 6, 0);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    fixture.commitRecords();
    nodes.get(2).powerOff();
    fixture.runFor(REBUILD_DELAY.toNanos() + 3 * SECOND);
    assertThat(streamConfigurations(fixture))
        .hasSize(7)
        .allSatisfy(configuration -> assertThat(configuration.getMembers()).containsOnly(1, 2));

    // Neither has proof afterwards, so only an election without the third node lets them serve.
    nodes.subList(0, 2).forEach(SimulatedNode::powerOff);
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    fixture.commitRecords();
    nodes.get(2).start();

    fixture.waitUntilHealthy();
    assertThat(streamConfigurations(fixture)).allMatch(configuration -> configuration.isVoter(3));
    assertThat(fixture.getCount("replication.replica_removed")).isZero();
    fixture.assertAllRecordsRemain();
  }

  @Test
  void eitherOfTwoRemainingVotersHasEveryRecord() {
    ControlFixture fixture = startCluster(3, 6, 0);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    nodes.get(2).kill();
    fixture.runFor(REBUILD_DELAY.toNanos() + 3 * SECOND);
    fixture.commitRecords();

    nodes.get(1).wipe();
    nodes.get(2).start();
    fixture.runFor(3 * SECOND);
    assertThat(fixture.findLeaderlessPartitions()).hasSize(6);
    fixture.pollCommand(
        nodes.get(0), "recover", "{\"lost\":[\"2\"],\"accept_data_loss\":true}", "done");

    fixture.assertAllRecordsRemain();
  }

  @Test
  void onlyOneOfFiveVotersIsRemovedWithoutAReplacement() {
    ControlFixture fixture = startCluster(5, 1, 0);
    fixture.cluster.getNodes().subList(3, 5).forEach(SimulatedNode::powerOff);
    fixture.runFor(REBUILD_DELAY.toNanos() + 5 * SECOND);

    // The partition is on nodes 1 to 3, and the controller was on all five.
    assertThat(streamConfigurations(fixture).map(configuration -> configuration.voters().size()))
        .containsExactlyInAnyOrder(3, 4);
  }

  @Test
  void voterThatReturnsBeforeItsReplacementVotesKeepsItsReplica() {
    ControlFixture fixture = startCluster(4, 1, 0);
    SimulatedNode returningNode = fixture.cluster.getNode(2);
    SimulatedNode replacement = fixture.cluster.getNode(3);
    fixture.commitRecords();
    replacement.getProcess().setWorkersBlocked(true);
    returningNode.kill();
    fixture.runFor(REBUILD_DELAY.toNanos() + 3 * SECOND);
    assertThat(streamConfigurations(fixture))
        .hasSize(2)
        .allMatch(configuration -> !configuration.isMember(3) && configuration.isMember(4));

    returningNode.start();
    fixture.runFor(3 * SECOND);

    assertThat(streamConfigurations(fixture))
        .hasSize(2)
        .allMatch(configuration -> configuration.isVoter(3) && !configuration.isMember(4));
    assertThat(fixture.getCount("replication.replica_removed")).isZero();
  }

  @Test
  void drainFinishesWhileAZoneIsLost() {
    ControlFixture fixture = startCluster(6, 48, 3);
    List.of(2, 5).forEach(index -> fixture.cluster.getNode(index).powerOff());
    fixture.runFor(REBUILD_DELAY.toNanos() + 3 * SECOND);
    fixture.commitRecords();

    var _ = ControlFixture.startCommand(fixture.cluster.getNode(0), "drain", "{\"node\":4}");

    fixture.cluster.waitUntil(
        "no partition on node 4", () -> fixture.getNodeFields("replica_count").get(3) == 0);
    fixture.assertAllRecordsRemain();
  }

  private static ControlFixture startCluster(int nodeCount, int partitionCount, int zoneCount) {
    return ControlFixture.startCluster(
        1,
        ClusterSettings.createDefault(nodeCount, partitionCount)
            .withPlacement(zoneCount, REBUILD_DELAY));
  }

  /** Returns the configuration of each group's leader. */
  private static Stream<Configuration> streamConfigurations(ControlFixture fixture) {
    return fixture.cluster.getNodes().stream()
        .flatMap(node -> node.getReplicaStatuses().stream())
        .filter(ReplicaStatus::isActiveLeader)
        .map(ReplicaStatus::configuration);
  }
}
