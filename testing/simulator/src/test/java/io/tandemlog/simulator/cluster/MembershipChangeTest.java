package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.MessageTargets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class MembershipChangeTest {
  @Test
  void clusterGrowsToTwelveNodesAndShrinksToThreeOthers() {
    ControlFixture fixture = startCluster(1, 3, 24);
    SimulatedCluster cluster = fixture.cluster;
    fixture.commitRecords();
    Stream.generate(cluster::addNode).limit(9).forEach(SimulatedNode::start);

    cluster.waitUntil(
        "2 leaders each",
        () -> Set.copyOf(fixture.getNodeFields("leader_count")).equals(Set.of(2)));
    assertThat(fixture.waitUntilHealthy().path("controller").path("members")).hasSize(5);
    assertThat(fixture.getNodeFields("replica_count")).hasSize(12).containsOnly(6);
    assertThat(fixture.getCount("cluster.writes_refused")).isZero();

    SimulatedNode administrator = cluster.getNode(11);
    for (SimulatedNode node : cluster.getNodes().subList(0, 9)) {
      fixture.commitRecords();
      fixture.pollCommand(administrator, "remove", nameNode(node), "done");
      cluster.retireNode(node);
    }
    fixture.waitUntilHealthy();
    cluster.waitUntil(
        "8 leaders each", () -> fixture.getNodeFields("leader_count").equals(List.of(8, 8, 8)));
    fixture.assertAllRecordsRemain();
  }

  @Test
  void drainedNodeGetsItsShareBackWhenTheDrainIsCancelled() {
    ControlFixture fixture = startCluster(2, 4, 8);
    SimulatedNode node = fixture.cluster.getNode(0);
    fixture.commitRecords();

    fixture.pollCommand(node, "drain", "{\"node\":1,\"leaders_only\":true}", "done");
    assertThat(fixture.getNodeFields("leader_count").getFirst()).isZero();
    assertThat(fixture.getNodeFields("replica_count")).containsOnly(6);

    fixture.pollCommand(node, "drain", "{\"node\":\"" + node.getAddress() + "\"}", "done");
    assertThat(fixture.measureUntil(() -> node.getReplicaStatuses().isEmpty()))
        .isLessThan(SECOND / 2);
    fixture.commitRecords();

    fixture.pollCommand(node, "drain", "{\"node\":1,\"cancel\":true}", "done");
    fixture.cluster.waitUntil(
        "balance", () -> fixture.getNodeFields("leader_count").equals(List.of(2, 2, 2, 2)));
    fixture.assertAllRecordsRemain();
  }

  @Test
  void drainUnderLoadSpreadsItsTransfers() {
    ControlFixture fixture = startCluster(6, 3, 24);
    SimulatedNode node = fixture.cluster.getNode(0);
    TandemClient client = fixture.cluster.addClient().client();
    fixture.cluster.getNodes().forEach(each -> each.getHost().setLoopUtilization(0.5));
    applyLoad(fixture, client, 3);
    assertThat(countLeaderships(node)).isEqualTo(8);

    var _ = ControlFixture.startCommand(node, "drain", "{\"node\":1,\"leaders_only\":true}");
    applyLoad(fixture, client, 1);
    assertThat(countLeaderships(node)).isGreaterThanOrEqualTo(4);
    for (int second = 1; countLeaderships(node) > 0; second++) {
      assertThat(second).isLessThan(30);
      applyLoad(fixture, client, 1);
    }
  }

  @Test
  void removedNodeSaysSoInItsStatus() {
    ControlFixture fixture = startCluster(4, 4, 4);
    SimulatedNode node = fixture.cluster.getNode(0);
    fixture.pollCommand(fixture.cluster.getNode(1), "remove", nameNode(node), "done");
    fixture.runFor(SECOND);

    assertThat(fixture.runCommand(node, "status", "{}").path("problems").toString())
        .contains("was removed")
        .doesNotContain("no leader");
  }

  @Test
  void removalThatLeavesTooFewNodesIsRefused() {
    ControlFixture fixture = startCluster(3, 3, 3);
    SimulatedNode node = fixture.cluster.getNode(0);

    assertThat(fixture.runCommand(node, "remove", nameNode(node)).path("message").asString())
        .contains("add a node first");
    assertThat(fixture.runCommand(node, "remove", "{\"node\":9}").path("message").asString())
        .contains("not the id or address");
  }

  @Test
  void leaderDrainOfAnOnlyReplicaIsRefused() {
    ControlFixture fixture =
        ControlFixture.startCluster(3, ClusterSettings.createDefault(4, 8).withReplicaCount(1));
    SimulatedNode node = fixture.cluster.getNode(0);
    fixture.commitRecords();

    JsonNode result = fixture.runCommand(node, "drain", "{\"node\":2,\"leaders_only\":true}");
    assertThat(result.path("message").asString("")).contains("only replica");

    fixture.pollCommand(node, "drain", "{\"node\":2}", "done");
    fixture.assertAllRecordsRemain();
  }

  @ParameterizedTest
  @ValueSource(strings = {"remove", "drain"})
  void concurrentCommandsLeaveEnoughNodes(String command) {
    ControlFixture fixture = startCluster(3, 4, 4);
    // The commands are not repeated, and a new controller drops requests until its first commit.
    fixture.runFor(SECOND);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();

    for (SimulatedNode node : nodes) {
      var _ = ControlFixture.startCommand(node, command, nameNode(node));
    }
    fixture.runFor(10 * SECOND);
    // Any of the commands may win, and a removed node reaches no member.
    nodes.stream()
        .filter(node -> fixture.runCommand(node, "status", "{}").toString().contains("was removed"))
        .forEach(fixture.cluster::retireNode);

    // A removed node knows nothing of the others, so each node reports only on itself.
    List<SimulatedNode> upNodes =
        nodes.stream().filter(node -> node.isRunning() && reportsItselfUp(fixture, node)).toList();
    assertThat(upNodes).hasSize(3);
    for (SimulatedNode node : upNodes) {
      assertThat(fixture.pollCommand(node, "status", "{}", "healthy").path("nodes").valueStream())
          .filteredOn(member -> member.path("state").asString().equals("up"))
          .hasSize(3);
    }
  }

  private static boolean reportsItselfUp(ControlFixture fixture, SimulatedNode node) {
    JsonNode status = fixture.runCommand(node, "status", "{}");
    return status
        .path("nodes")
        .valueStream()
        .anyMatch(
            member ->
                member.path("id").equals(status.path("node_id"))
                    && member.path("state").asString().equals("up"));
  }

  @Test
  void nodeIsNotSafeToStopWhileAnotherIsDown() {
    ControlFixture fixture = startCluster(4, 3, 3);
    SimulatedNode node = fixture.cluster.getNode(0);
    assertThat(fixture.runCommand(node, "safe-to-stop", nameNode(node)).path("safe").asBoolean())
        .isTrue();

    fixture.cluster.getNode(1).kill();
    fixture.runFor(SECOND);

    JsonNode result = fixture.runCommand(node, "safe-to-stop", nameNode(node));
    assertThat(result.path("safe").asBoolean()).isFalse();
    assertThat(result.path("reasons").toString()).contains("partitions 0, 1, 2");
    assertThat(fixture.runCommand(node, "safe-to-stop", "{\"node\":2}").path("safe").asBoolean())
        .isTrue();
  }

  @Test
  void replicasOfADeadNodeAreRebuiltOnlyAfterTheDelay() {
    ControlFixture fixture = startCluster(5, 4, 4);
    fixture.commitRecords();
    long delayNanos =
        fixture
            .cluster
            .getSettings()
            .createNodeSettings(0, "", List.of(), "")
            .control()
            .rebuildDelay()
            .toNanos();
    fixture.cluster.getNode(0).kill();

    fixture.runFor(delayNanos - SECOND);
    assertThat(fixture.getNodeFields("replica_count")).containsOnly(3);
    JsonNode status = fixture.waitUntilHealthy();

    assertThat(fixture.getNodeFields("replica_count")).containsExactly(0, 4, 4, 4);
    assertThat(status.path("controller").path("members").valueStream().map(JsonNode::asInt))
        .containsOnly(2, 3, 4);
    fixture.assertAllRecordsRemain();
  }

  /** Submits 4,000 records a second. */
  private static void applyLoad(ControlFixture fixture, TandemClient client, int secondCount) {
    for (int step = 0; step < 100 * secondCount; step++) {
      Transaction.Builder transaction = Transaction.builder();
      for (int index = 0; index < 40; index++) {
        transaction.append("stream-" + index, "record");
      }
      var _ = client.commit(transaction.build());
      fixture.runFor(SECOND / 100);
    }
  }

  private static long countLeaderships(SimulatedNode node) {
    return node.getReplicaStatuses().stream()
        .filter(
            status ->
                status.isActiveLeader() && status.groupId() != MessageTargets.CONTROLLER_GROUP)
        .count();
  }

  private static String nameNode(SimulatedNode node) {
    return "{\"node\":" + node.getNode().getNodeId() + "}";
  }
}
