package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.session.SessionSettings;
import io.tandemlog.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Compares {@code status} and {@code safe-to-stop} with the conditions that stop commits. */
class StatusAccuracyTest {
  @Test
  void replicaOnAStalledDiskDoesNotCount() {
    ControlFixture fixture = startCluster(1, 3, 6);
    fixture.cluster.getNode(2).getDisk().setHung(true);
    fixture.commitRecords();
    fixture.runFor(5 * SECOND);

    assertThat(getStopRisks(fixture, 1)).contains("a stalled disk does not count: node 3");
    assertThat(getStopRisks(fixture, 2)).isEmpty();
  }

  @Test
  void drainOfAControllerMemberFinishesBesideALongDownNode() {
    ControlFixture fixture = startClusterWithLongDownNode(6);

    fixture.runCommand(fixture.cluster.getNode(0), "drain", "{\"node\":3}");
    fixture.runFor(SECOND);
    fixture.pollCommand(
        fixture.cluster.getNode(0), "drain", "{\"node\":3,\"progress_only\":true}", "done");

    fixture.waitUntilHealthy();
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "5, 2", "6, 2"})
  void drainFinishesBesideLongDownControllerMembers(int nodeCount, int downCount) {
    ControlFixture fixture =
        startCluster(
            1,
            ClusterSettings.createDefault(nodeCount, 6).withPlacement(0, Duration.ofSeconds(10)));
    List<SimulatedNode> downNodes = fixture.cluster.getNodes().subList(3, 3 + downCount);
    for (SimulatedNode node : downNodes) {
      node.kill();
      fixture.runFor(20 * SECOND);
    }
    // Three running nodes must remain for the partitions.
    int drainedId = nodeCount - downCount > 3 ? 3 : 4;

    fixture.runCommand(fixture.cluster.getNode(0), "drain", "{\"node\":%d}".formatted(drainedId));
    fixture.runFor(SECOND);
    fixture.pollCommand(
        fixture.cluster.getNode(0),
        "drain",
        "{\"node\":%d,\"progress_only\":true}".formatted(drainedId),
        "done");
    fixture.waitUntilHealthy();

    downNodes.forEach(SimulatedNode::start);
    fixture.runFor(20 * SECOND);
    fixture.waitUntilHealthy();
    assertThat(fixture.getStatus().path("controller").path("members"))
        .hasSize(nodeCount == 6 ? 5 : 3);
  }

  @Test
  void drainWithoutADestinationIsReported() {
    ControlFixture fixture = startClusterWithLongDownNode(4);
    fixture.runCommand(fixture.cluster.getNode(0), "drain", "{\"node\":3}");
    fixture.runFor(10 * SECOND);

    assertThat(fixture.getStatus().path("summary").asString())
        .contains("must leave node 3", "add a node");
    fixture.cluster.addNode().start();
    fixture.waitUntilHealthy();
  }

  @Test
  void onlyRelayIsNotSafeToStop() {
    ControlFixture fixture = startClusterWithCutLink(3);

    assertThat(getStopRisks(fixture, 0))
        .containsExactly("a link is down, and no relay would remain: nodes 2, 3");
    assertThat(fixture.getStatus().path("warnings").toString()).contains("nodes 2, 3");
    assertThat(getStopRisks(fixture, 1)).isEmpty();
    assertOnlyProblemIsARelay(fixture, List.of(3));

    fixture.cluster.getNetwork().heal();
    fixture.waitUntilHealthy();
    assertThat(listIdsThatHaveNotRejoined(fixture)).isEmpty();
  }

  /** In a large cluster, each end of a relayed session polls only a sample of the nodes. */
  @ParameterizedTest
  @ValueSource(ints = {4, 20})
  void onlyTheNodeWithOneLinkFailsItsProbe(int nodeCount) {
    ControlFixture fixture = startCluster(1, nodeCount, 6);
    SimulatedCluster cluster = fixture.cluster;
    for (SimulatedNode node : cluster.getNodes().subList(1, nodeCount - 1)) {
      cluster.getNetwork().cutLink(cluster.getNode(0).getHost(), node.getHost());
    }
    fixture.runFor(15 * SECOND);

    assertOnlyProblemIsARelay(fixture, List.of(1));
  }

  @Test
  void lossOfTheOnlyRelayDoesNotPassTheProbe() {
    ControlFixture fixture = startCluster(1, 4, 6);
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode isolated = cluster.getNode(0);
    for (SimulatedNode node : cluster.getNodes().subList(1, 3)) {
      cluster.getNetwork().cutLink(isolated.getHost(), node.getHost());
    }
    fixture.runFor(15 * SECOND);

    cluster.getNode(3).kill();

    assertThat(cluster.getScheduler().runUntil(isolated.getNode()::hasRejoined, 10 * SECOND))
        .isFalse();
    cluster.getNetwork().heal();
    cluster.getNode(3).start();
    fixture.waitUntilHealthy();
    cluster.waitUntil("the probe", isolated.getNode()::hasRejoined);
  }

  @Test
  void relayIsSafeToStopIfAnotherRemains() {
    ControlFixture fixture = startClusterWithCutLink(5);

    fixture.waitUntilHealthy();
    assertThat(listIdsThatHaveNotRejoined(fixture)).isEmpty();
    assertThat(getStopRisks(fixture, 0)).isEmpty();
    fixture.cluster.getNode(0).kill();
    fixture.commitRecords();
  }

  @Test
  void nodesWithoutACommonNeighborCommitThroughSeveralRelays() {
    ControlFixture fixture = startCluster(1, 5, 20);
    SimulatedCluster cluster = fixture.cluster;
    for (int[] link : new int[][] {{0, 2}, {0, 3}, {0, 4}, {1, 2}}) {
      cluster
          .getNetwork()
          .cutLink(cluster.getNode(link[0]).getHost(), cluster.getNode(link[1]).getHost());
    }
    fixture.runFor(20 * SECOND);

    fixture.commitRecords();
    assertOnlyProblemIsARelay(fixture, List.of(1));
    assertThat(getStopRisks(fixture, 1)).anyMatch(risk -> risk.contains("no relay would remain"));
    assertThat(getStopRisks(fixture, 3)).isEmpty();
  }

  @Test
  void nodeWithoutRelayDoesNotCountAsARelay() {
    ControlFixture fixture = startClusterWithCutLink(4);
    fixture.waitUntilHealthy();
    assertThat(getStopRisks(fixture, 0)).isEmpty();
    SessionSettings sessions = fixture.cluster.getSettings().sessions();
    SimulatedNode node = fixture.cluster.getNode(3);
    node.setSessionSettings(
        new SessionSettings(
            sessions.handshakeTimeout(),
            sessions.keepaliveInterval(),
            sessions.silenceTimeout(),
            sessions.laneWindowBytes(),
            sessions.softLimitBytes(),
            sessions.hardLimitBytes(),
            sessions.maxConnectionCount(),
            /* isRelayEnabled= */ false));
    node.kill();
    node.start();
    fixture.runFor(10 * SECOND);

    assertOnlyProblemIsARelay(fixture, List.of(3));
    assertThat(getStopRisks(fixture, 0))
        .containsExactly("a link is down, and no relay would remain: nodes 2, 3");
    assertThat(getStopRisks(fixture, 3)).isEmpty();
  }

  @Test
  void addressNamesTheNodeThatRunsThere() {
    ControlFixture fixture = startCluster(1, 5, 5);
    SimulatedNode first = fixture.cluster.getNode(0);
    SimulatedNode target = fixture.cluster.getNode(3);
    SimulatedNode source = fixture.cluster.getNode(4);
    target.powerOff();
    source.powerOff();
    target.getDisk().getStorage().restore(source.getDisk().getStorage());
    // Without the command, node 5 would wait for node 4, with which it shares partitions.
    target.setCluster(fixture.cluster.getIdentity());
    target.start();
    fixture.runFor(10 * SECOND);

    assertThat(fixture.runCommand(first, "safe-to-stop", nameNode(target)).path("node").asInt())
        .isEqualTo(5);
    target.powerOff();
    fixture.runFor(3 * SECOND);
    assertThat(fixture.runCommand(first, "remove", nameNode(target)).path("message").asString())
        .contains("the last address of nodes 4, 5");
  }

  @Test
  void nodeWithAStalledDiskDoesNotAnswerForAnEarlierDiskAtTheAddress() {
    ControlFixture fixture = startCluster(1, 5, 5);
    SimulatedNode replaced = fixture.cluster.getNode(4);
    SimulatedNode stalled = fixture.cluster.getNode(3);
    stalled.getProcess().setWorkersBlocked(true);
    replaced.wipe();
    replaced.start();
    fixture.runFor(10 * SECOND);

    assertThat(fixture.runCommand(stalled, "safe-to-stop", nameNode(replaced)).toString())
        .contains("\"safe\":false", "node 6 now has the address");
  }

  @Test
  void nearlyFullDiskMakesTheClusterUnavailable() {
    ControlFixture fixture = startCluster(1, 3, 6);
    fixture.cluster.getNode(1).getDisk().setNearlyFull(true);
    fixture.runFor(SECOND);

    assertUnavailable(fixture, "a nearly full disk, whose partitions refuse commits: node 2");
    fixture.cluster.getNode(1).getDisk().setNearlyFull(false);
    fixture.waitUntilHealthy();
  }

  @Test
  void minorityWithAllReplicasIsUnavailable() {
    // At this level, drained nodes still count as members.
    SimulatedCluster cluster =
        new SimulatedCluster(new Scheduler(1), ClusterSettings.createDefault(7, 7));
    cluster.setMaxFormatLevel(FormatLevel.RELEASE_0_3_0);
    cluster.initialize();
    ControlFixture fixture = new ControlFixture(cluster);
    fixture.waitUntilHealthy();
    List<SimulatedNode> drained = fixture.cluster.getNodes().subList(3, 7);
    for (SimulatedNode node : drained) {
      fixture.pollCommand(fixture.cluster.getNode(0), "drain", nameNode(node), "done");
    }
    drained.subList(0, 3).forEach(SimulatedNode::kill);
    fixture.runFor(5 * SECOND);
    assertThat(fixture.getStatus().path("summary").asString())
        .contains(
            "one more failure would stop all writes", "node remove", "Node 4 is at host3:7400.");

    drained.getLast().kill();
    fixture.runFor(5 * SECOND);

    assertUnavailable(fixture, "only 3 of 7 members answer", "reconnect nodes 4, 5, 6, 7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedNodesDoNotCountAgainstTheOthers(boolean isDrained) {
    ControlFixture fixture =
        startCluster(
            1,
            ClusterSettings.createDefault(3, 6)
                .withPlacement(0, Duration.ofSeconds(isDrained ? 3600 : 5)));
    for (SimulatedNode node : fixture.cluster.getNodes().subList(1, 3)) {
      fixture.cluster.addNode().start();
      fixture.runFor(5 * SECOND);
      if (isDrained) {
        fixture.pollCommand(fixture.cluster.getNode(0), "drain", nameNode(node), "done");
      }
      node.kill();
      fixture.runFor(15 * SECOND);
      fixture.waitUntilHealthy();
    }
    assertThat(getStopRisks(fixture, 4)).isEmpty();

    fixture.cluster.getNode(4).kill();
    fixture.runFor(5 * SECOND);
    fixture.commitRecords();
  }

  @Test
  void minorityWithTheControllerNeverMakesItselfTheMajority() {
    ControlFixture fixture =
        startCluster(
            1, ClusterSettings.createDefault(7, 1).withPlacement(0, Duration.ofSeconds(5)));
    List<SimulatedNode> side =
        new ReplicaStatuses(fixture.cluster)
            .getVoterNodes(MessageTargets.CONTROLLER_GROUP)
            .subList(0, 3);
    fixture.cluster.partition(side);
    fixture.runFor(2 * SECOND);

    assertThat(
            fixture
                .cluster
                .getScheduler()
                .runUntil(
                    () ->
                        side.stream()
                            .anyMatch(node -> ControlFixture.getView(node).isAcceptingWrites()),
                    30 * SECOND))
        .isFalse();
  }

  @Test
  void zoneWithMostNodesGetsAWarning() {
    ControlFixture fixture =
        startCluster(1, ClusterSettings.createDefault(3, 6).withPlacement(3, Duration.ofHours(1)));
    for (int count = 0; count < 2; count++) {
      assertThat(fixture.getStatus().path("warnings")).isEmpty();
      SimulatedNode added = fixture.cluster.addNode();
      added.setZone(fixture.cluster.getNode(0).getZone());
      added.start();
      fixture.runFor(20 * SECOND);
    }

    assertThat(fixture.getStatus().path("warnings").toString()).contains("leave 2 of 5 nodes");
  }

  @Test
  void lossOfOneOfTwoVotersNamesThatVoter() {
    ControlFixture fixture =
        startCluster(
            1, ClusterSettings.createDefault(3, 3).withPlacement(0, Duration.ofSeconds(5)));
    fixture.cluster.getNode(2).kill();
    fixture.runFor(20 * SECOND);
    fixture.cluster.getNode(1).kill();
    fixture.cluster.getNode(2).start();
    fixture.runFor(10 * SECOND);

    assertUnavailable(fixture, "no leader", "reconnect node 2", "partition recover");
  }

  private static ControlFixture startClusterWithLongDownNode(int nodeCount) {
    ControlFixture fixture =
        startCluster(
            1,
            ClusterSettings.createDefault(nodeCount, 6).withPlacement(0, Duration.ofSeconds(10)));
    fixture.cluster.getNode(3).kill();
    fixture.runFor(20 * SECOND);
    fixture.waitUntilHealthy();
    return fixture;
  }

  private static ControlFixture startClusterWithCutLink(int nodeCount) {
    ControlFixture fixture = startCluster(1, nodeCount, 6);
    SimulatedCluster cluster = fixture.cluster;
    cluster.getNetwork().cutLink(cluster.getNode(1).getHost(), cluster.getNode(2).getHost());
    fixture.runFor(10 * SECOND);
    return fixture;
  }

  private static void assertOnlyProblemIsARelay(ControlFixture fixture, List<Integer> nodeIds) {
    JsonNode status = fixture.getStatus();
    assertThat(status.path("state").asString()).isEqualTo("degraded");
    assertThat(status.path("problems")).singleElement().asString().contains("only one relay");
    assertThat(listIdsThatHaveNotRejoined(fixture)).isEqualTo(nodeIds);
  }

  private static List<Integer> listIdsThatHaveNotRejoined(ControlFixture fixture) {
    return fixture.cluster.getNodes().stream()
        .filter(node -> !node.getNode().hasRejoined())
        .map(SimulatedNode::readNodeId)
        .toList();
  }

  private static List<String> getStopRisks(ControlFixture fixture, int nodeIndex) {
    String arguments = nameNode(fixture.cluster.getNode(nodeIndex));
    JsonNode result = fixture.runCommand(fixture.cluster.getNode(0), "safe-to-stop", arguments);
    List<String> risks = result.path("reasons").valueStream().map(JsonNode::asString).toList();
    assertThat(result.path("safe").asBoolean()).isEqualTo(risks.isEmpty());
    return risks;
  }

  private static void assertUnavailable(ControlFixture fixture, String... summaryParts) {
    JsonNode status = fixture.getStatus();
    assertThat(status.path("summary").asString()).contains(summaryParts);
    assertThat(status.path("state").asString()).isEqualTo("unavailable");
  }

  private static String nameNode(SimulatedNode node) {
    return "{\"node\":\"" + node.getAddress() + "\"}";
  }
}
