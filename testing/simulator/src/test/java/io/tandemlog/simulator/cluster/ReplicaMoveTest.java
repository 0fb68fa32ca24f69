package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Moves that overlap faults. */
class ReplicaMoveTest {
  private static final long LOAD_INTERVAL_NANOS = 5 * MILLISECOND;

  @Test
  void staleMetadataDoesNotDeleteAReplicaThatMovedBack() {
    ControlFixture fixture = startCluster(1, 4, 1);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    SimulatedNode leader = nodes.get(0);
    SimulatedNode slowNode = nodes.get(2);
    fixture.commitRecords();
    TandemClient client = addClientOf(fixture, leader);
    var _ = client.admin("drain", "{\"node\":3}");
    fixture.measureUntil(() -> !hasVoterInPartition(leader, 3));
    // The version that ends the move is the next one that node 3 stores.
    slowNode.getProcess().setWorkersBlocked(true);
    fixture.pollCommand(leader, "drain", "{\"node\":3,\"progress_only\":true}", "done");
    fixture.cluster.waitFor(client.admin("drain", "{\"node\":3,\"cancel\":true}"));
    fixture.cluster.waitFor(client.admin("drain", "{\"node\":4}"));
    fixture.pollCommand(leader, "drain", "{\"node\":4,\"progress_only\":true}", "done");
    assertThat(hasVoterInPartition(leader, 3)).isTrue();

    nodes.get(1).kill();
    fixture.commitRecords();
    leader.wipe();
    slowNode.getProcess().setWorkersBlocked(false);
    nodes.get(1).start();

    fixture.assertAllRecordsRemain();
  }

  @Test
  void groupHasFourVotersForOnlyOneCommitOfADrainUnderLoad() {
    ControlFixture fixture = startClusterInThreeZones(6);
    TandemClient client = fixture.cluster.addClient().client();
    SimulatedNode drainedNode = fixture.cluster.getNode(5);
    fixture.runFor(15 * SECOND);
    for (int step = 0; step < 200; step++) {
      applyLoad(fixture, client);
    }

    var _ = ControlFixture.startCommand(drainedNode, "drain", "{\"node\":6}");
    Map<Integer, Long> fourVoterNanosByGroup = new HashMap<>();
    for (int step = 0; streamPartitions(drainedNode).findAny().isPresent(); step++) {
      assertThat(step * LOAD_INTERVAL_NANOS).isLessThan(30 * SECOND);
      applyLoad(fixture, client);
      fixture.cluster.getNodes().stream()
          .flatMap(ReplicaMoveTest::streamPartitions)
          .filter(status -> status.isActiveLeader() && status.configuration().voters().size() > 3)
          .forEach(
              status ->
                  fourVoterNanosByGroup.merge(status.groupId(), LOAD_INTERVAL_NANOS, Long::sum));
    }

    assertThat(fourVoterNanosByGroup.values()).allMatch(nanos -> nanos <= 2 * LOAD_INTERVAL_NANOS);
  }

  @Test
  void partitionsWithoutALeaderDoNotDelayOtherRebuilds() {
    ControlFixture fixture = startCluster(3, 6, 96);
    List<SimulatedNode> nodes = fixture.cluster.getNodes().subList(4, 6);

    nodes.forEach(SimulatedNode::wipe);
    nodes.forEach(SimulatedNode::start);
    fixture.runFor(20 * SECOND);

    assertThat(fixture.findPartitions(partition -> !partition.path("healthy").asBoolean()))
        .hasSize(32)
        .isEqualTo(fixture.findLeaderlessPartitions());
  }

  @Test
  void nodeWithoutAZoneIsReportedAndWeakensNoPlacement() {
    ControlFixture fixture = startClusterInThreeZones(3);
    assertThat(fixture.getStatus().path("warnings")).isEmpty();
    SimulatedNode addedNode = fixture.cluster.addNode();
    addedNode.setZone("");
    addedNode.start();
    fixture.runFor(10 * SECOND);
    assertThat(fixture.getStatus().path("summary").asString()).contains("node 4", "--zone");

    List.of(fixture.cluster.getNode(0), addedNode).forEach(SimulatedNode::powerOff);
    fixture.runFor(5 * SECOND);

    assertThat(fixture.findLeaderlessPartitions()).isEmpty();
  }

  @Test
  void majorityInOneZoneIsReported() {
    ControlFixture fixture = startClusterInThreeZones(3);
    SimulatedNode node = fixture.cluster.getNode(2);

    node.kill();
    node.setZone("zone-0");
    node.start();
    fixture.runFor(3 * SECOND);

    assertThat(fixture.waitUntilHealthy().path("warnings").toString())
        .contains("the loss of one zone", "partitions 0, 1, 2");
  }

  @Test
  void clusterOfOneCanRemoveASecondNode() {
    ControlFixture fixture =
        new ControlFixture(
            new SimulatedCluster(
                new Scheduler(1), ClusterSettings.createDefault(1, 4).withReplicaCount(3)));
    SimulatedNode firstNode = fixture.cluster.getNode(0);
    fixture.cluster.initialize();
    SimulatedNode secondNode = fixture.cluster.addSecondNode();
    secondNode.start();
    fixture.cluster.waitUntil("a second voter", () -> hasVoterInPartition(firstNode, 2));
    fixture.commitRecords();

    fixture.pollCommand(firstNode, "remove", "{\"node\":2}", "done");
    fixture.cluster.retireNode(secondNode);

    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
  }

  private static ControlFixture startClusterInThreeZones(int nodeCount) {
    return startCluster(
        2, ClusterSettings.createDefault(nodeCount, 24).withPlacement(3, Duration.ofMinutes(10)));
  }

  private static TandemClient addClientOf(ControlFixture fixture, SimulatedNode node) {
    return fixture
        .cluster
        .addClient(builder -> builder.servers(node.getAddress()).pinGateway(true))
        .client();
  }

  private static boolean hasVoterInPartition(SimulatedNode node, int voterId) {
    return streamPartitions(node).anyMatch(status -> status.configuration().isVoter(voterId));
  }

  private static Stream<ReplicaStatus> streamPartitions(SimulatedNode node) {
    return node.getReplicaStatuses().stream()
        .filter(status -> status.groupId() != MessageTargets.CONTROLLER_GROUP);
  }

  /** Runs one interval of a load of 8,000 records a second. */
  private static void applyLoad(ControlFixture fixture, TandemClient client) {
    Transaction.Builder transaction = Transaction.builder();
    for (int index = 0; index < 40; index++) {
      transaction.append("load-" + index, "record");
    }
    var _ = client.commit(transaction.build());
    fixture.runFor(LOAD_INTERVAL_NANOS);
  }
}
