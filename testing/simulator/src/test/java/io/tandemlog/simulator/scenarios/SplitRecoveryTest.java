package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static io.tandemlog.simulator.scenarios.SplitScenario.STREAMS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.StoredMetadata;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.ReplicaStatuses;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries from replicas, or from metadata, that predate a split. */
class SplitRecoveryTest {
  private SplitScenario split;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void replicaFromBeforeFinishedSplitsRestoresTheirDescendants(int splitCount) {
    startCluster(3, 1);
    SimulatedNode survivor = cluster.getNode(0);
    SimulatedNode.Snapshot snapshot = survivor.takeSnapshot();
    IntStream.range(0, splitCount).forEach(split::split);
    split.appendToEach("lost");
    restartUntilSplitIsKnown(survivor, snapshot);
    String lostIds = loseNodes(split.scenario.listOtherNodes(survivor));

    assertThat(runCommand("status", "{}")).doesNotContain("no surviving replica");
    assertThat(runCommand("recover", "{\"lost\":" + lostIds + "}")).contains("\"ancestor\":0");
    recoverCluster(lostIds, 2);
    split.appendToEach("second");
    split.assertDataOn(survivor, "second");
  }

  @Test
  void formerHostRestoresAChildThatHasMovedAway() {
    startCluster(5, 1);
    SimulatedNode survivor = listVoters(0).getLast();
    SimulatedNode.Snapshot snapshot = survivor.takeSnapshot();
    split.split(0);
    String node = "{\"node\":" + survivor.readNodeId();
    runCommand("drain", node + "}");
    cluster.waitUntil("the drain", () -> survivor.getReplicaStatuses().isEmpty());
    waitUntilHealthy();
    split.appendToEach("later");
    split.scenario.runFor(SECOND);
    List<SimulatedNode> lostNodes = listVoters(1);
    assertThat(listVoters(2))
        .as("the sibling's voters")
        .anyMatch(each -> !lostNodes.contains(each));
    String lostIds = loseNodes(lostNodes);
    restartUntilSplitIsKnown(survivor, snapshot);

    recoverCluster(lostIds, 3);
    split.appendToEach("second");
    for (String stream : STREAMS) {
      assertThat(split.scenario.readTexts(stream))
          .isEqualTo(
              cluster.getPartitionId(stream) == 1
                  ? List.of("first", "second")
                  : List.of("first", "later", "second"));
    }
  }

  @Test
  void keyFromBeforeASplitNoticesTheRecoveryOfTheSibling() {
    startCluster(3, 1);
    List<Transaction.Builder> exchanges =
        STREAMS.stream()
            .map(
                sender ->
                    appendToAll(
                            "both",
                            Stream.concat(Stream.of(sender), STREAMS.stream())
                                .distinct()
                                .toArray(String[]::new))
                        .idempotencyKey("both"))
            .toList();
    exchanges.forEach(exchange -> split.scenario.commit(split.client, exchange));
    split.split(0);
    SimulatedNode survivor = cluster.getNode(0);
    List.of(1, 2).forEach(cluster::allowHistoryChange);
    recoverCluster(loseNodes(split.scenario.listOtherNodes(survivor)), 2);

    assertThat(exchanges)
        .allMatch(
            exchange ->
                split.scenario.awaitError(split.client.commit(exchange.build())).getCode()
                    == ErrorCode.HISTORY_CHANGED);
  }

  @Test
  void ancestorFinishesTheTransactionsThatItsLogHasLeftOpen() {
    startCluster(3, 2);
    SimulatedNode survivor = cluster.getNode(0);
    List<String> ownStreams =
        STREAMS.stream().filter(stream -> cluster.getPartitionId(stream) == 0).toList();
    Transaction.Builder local =
        appendToAll("open", ownStreams.toArray(String[]::new)).idempotencyKey("open");
    long lastIndex = getLastIndex(survivor, 0);
    var result = split.client.commit(local.build());
    cluster.getScheduler().runUntil(() -> getLastIndex(survivor, 0) > lastIndex, SECOND);
    var log = survivor.getDisk().getStorage().getLog();
    long endPosition = log.getEndPosition();
    cluster.getScheduler().runUntil(() -> log.getSyncedPosition() >= endPosition, SECOND);
    SimulatedNode.Snapshot snapshot = survivor.takeSnapshot();
    cluster.waitFor(result);
    split.split(0);
    assertThat(ownStreams.stream().map(cluster::getPartitionId).distinct()).hasSize(2);
    restartUntilSplitIsKnown(survivor, snapshot);
    recoverCluster(loseNodes(split.scenario.listOtherNodes(survivor)), 2);

    // The key is known, and its transaction now spans two recovered partitions.
    assertThat(split.scenario.awaitError(split.client.commit(local.build())))
        .hasMessageContaining("the transaction committed, but one of its partitions was recovered");
    for (String stream : ownStreams) {
      assertThat(split.scenario.readTexts(stream)).containsExactly("first", "open");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void controllerThatHasLostASplitAdoptsIt(int extraVersionCount) {
    startCluster(12, 2);
    List<SimulatedNode> hosts = listVoters(1);
    assertThat(hosts).doesNotContainAnyElementsOf(listVoters(MessageTargets.CONTROLLER_GROUP));
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !hosts.contains(node)).toList();
    List<SimulatedNode.Snapshot> snapshots =
        others.stream().map(SimulatedNode::takeSnapshot).toList();
    runCommand("split", "{\"partition\":1}");
    cluster
        .getScheduler()
        .runUntil(
            () -> hosts.stream().allMatch(node -> !getCommittedMap(node).containsId(1)),
            10 * SECOND);
    hosts.forEach(SimulatedNode::kill);
    for (int i = 0; i < others.size(); i++) {
      others.get(i).revertToSnapshot(snapshots.get(i));
    }
    others.forEach(SimulatedNode::start);
    // The reverted controller uses the versions of the first split again.
    split.startSplit(0);
    for (int i = 0; i < extraVersionCount; i++) {
      runCommand("drain", "{\"cancel\":true,\"node\":" + others.getLast().readNodeId() + "}");
    }
    split.scenario.runFor(5 * SECOND);
    hosts.forEach(SimulatedNode::start);

    cluster.waitUntil(
        "both splits on every node",
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> getCommittedMap(node).getIds().equals(List.of(2, 3, 4, 5))));
    split.appendToEach("second");
    assertAllStreamsHave("first", "second");
    waitUntilHealthy();
    assertThat(split.scenario.getCount("controller.splits_merged")).isPositive();
  }

  @Test
  void recoveryWaitsForTheOnlyNodesThatKnowOfASplit() {
    startCluster(12, 2);
    List<SimulatedNode> formerHosts = listVoters(1);
    List<SimulatedNode> nodes = List.copyOf(cluster.getNodes());
    List<SimulatedNode.Snapshot> snapshots =
        nodes.stream().map(SimulatedNode::takeSnapshot).toList();
    formerHosts.forEach(node -> runCommand("drain", "{\"node\":" + node.readNodeId() + "}"));
    cluster.waitUntil(
        "the drains",
        () -> formerHosts.stream().allMatch(node -> node.getReplicaStatuses().isEmpty()));
    split.split(1);
    List<SimulatedNode> childHosts =
        Stream.of(4, 5).flatMap(id -> listVoters(id).stream()).distinct().toList();
    nodes.forEach(SimulatedNode::kill);
    for (int i = 0; i < nodes.size(); i++) {
      if (!childHosts.contains(nodes.get(i))) {
        nodes.get(i).revertToSnapshot(snapshots.get(i));
        nodes.get(i).start();
      }
    }
    String lostIds = loseNodes(formerHosts.subList(1, 3));

    assertThat(runCommand("recover", "{\"accept_data_loss\":true,\"lost\":" + lostIds + "}"))
        .contains("start them, or name them as lost");
    childHosts.forEach(SimulatedNode::start);
    split.scenario.runFor(5 * SECOND);
    split.appendToEach("second");
    assertAllStreamsHave("first", "second");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void parentOnTrustedDisksReplacesItsReturningDescendants(int splitCount) {
    returnDescendantsAfterTrustDisk(splitCount);
    assertThat(runCommand("recover", "{}")).contains("\"ancestor\":0");
    recoverCluster("[]", 0);
    split.appendToEach("third");
    waitUntilHealthy();

    assertAllStreamsHave("first", "second", "third");
    split.assertDataOn(cluster.getNode(2), "second", "third");
    assertHasSavedText(cluster.getNode(2), "given up");
  }

  @Test
  void operatorKeepsTheReturningDescendantsOfAParentOnTrustedDisks() {
    returnDescendantsAfterTrustDisk(1);
    String arguments = "{\"accept_data_loss\":true,\"keep\":[\"3\"]}";
    cluster.waitUntil(
        "the recovery", () -> runCommand("recover", arguments).contains("\"done\":true"));
    split.scenario.runFor(5 * SECOND);

    assertAllStreamsHave("first", "given up");
    cluster.getNodes().subList(0, 2).forEach(node -> assertHasSavedText(node, "second"));
  }

  /** Leaves "second" only in partition 0, and "given up" only in its descendants on node 3. */
  private void returnDescendantsAfterTrustDisk(int splitCount) {
    startCluster(3, 1);
    List<SimulatedNode> restoredNodes = cluster.getNodes().subList(0, 2);
    List<SimulatedNode.Snapshot> snapshots =
        restoredNodes.stream().map(SimulatedNode::takeSnapshot).toList();
    IntStream.range(0, splitCount).forEach(split::split);
    split.appendToEach("given up");
    split.scenario.runFor(SECOND);
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    for (int i = 0; i < restoredNodes.size(); i++) {
      restoredNodes.get(i).getDisk().getStorage().restore(snapshots.get(i).storage());
      restoredNodes.get(i).start();
    }
    split.scenario.runFor(10 * SECOND);
    IntStream.rangeClosed(0, 2 * splitCount).forEach(cluster::allowHistoryChange);
    for (SimulatedNode node : restoredNodes) {
      runCommand("trust-disk", "{\"accept_data_loss\":true,\"node\":" + node.readNodeId() + "}");
    }
    split.scenario.runFor(5 * SECOND);
    split.appendToEach("second");
    cluster.getNode(2).start();
    split.scenario.runFor(5 * SECOND);
  }

  private static void assertHasSavedText(SimulatedNode node, String text) {
    assertThat(node.getDisk().getStorage().getForkFiles().values())
        .anyMatch(file -> new String(file, ISO_8859_1).contains(text));
  }

  @Test
  void sealedParentStartsASplitThatNoMetadataHas() {
    startCluster(12, 2);
    List<SimulatedNode> hosts = listVoters(1);
    List<SimulatedNode.Snapshot> snapshots =
        cluster.getNodes().stream().map(SimulatedNode::takeSnapshot).toList();
    ClusterMetadata oldMetadata =
        StoredMetadata.readMetadata(hosts.getFirst().getDisk().getStorage().getStore());
    split.startSplit(1);
    split.runUntilCounted("replication.child_installed");
    for (int i = 0; i < snapshots.size(); i++) {
      SimulatedNode node = cluster.getNode(i);
      if (hosts.contains(node)) {
        node.kill();
        StoredMetadata.writeMetadata(node.getDisk().getStorage(), oldMetadata);
      } else {
        node.revertToSnapshot(snapshots.get(i));
      }
    }
    cluster.getNodes().forEach(SimulatedNode::start);

    split.awaitSplit(1);
    split.appendToEach("second");
    assertAllStreamsHave("first", "second");
  }

  private void assertAllStreamsHave(String... texts) {
    STREAMS.forEach(stream -> assertThat(split.scenario.readTexts(stream)).containsExactly(texts));
  }

  private static PartitionMap getCommittedMap(SimulatedNode node) {
    return node.getNode().getClusterView(0) instanceof LoopView view
        ? view.getCommittedMetadata().partitions()
        : PartitionMap.createUniform(1);
  }

  private void startCluster(int nodeCount, int partitionCount) {
    split = new SplitScenario(1, ClusterSettings.createDefault(nodeCount, partitionCount));
    cluster = split.cluster;
    split.scenario.runFor(SECOND);
  }

  /** Returns as soon as the node's stored metadata has retired partition 0. */
  private void restartUntilSplitIsKnown(SimulatedNode node, SimulatedNode.Snapshot snapshot) {
    node.powerOff();
    node.getDisk().getStorage().restore(snapshot.storage());
    node.start();
    assertThat(
            cluster
                .getScheduler()
                .runUntil(
                    () ->
                        node.getNode().getClusterView(0) instanceof LoopView view
                            && !view.getCommittedMetadata().containsGroup(0),
                    10 * SECOND))
        .isTrue();
  }

  /** Returns the nodes' ids as a JSON array. */
  private String loseNodes(List<SimulatedNode> nodes) {
    String ids =
        nodes.stream()
            .map(node -> "\"" + node.readNodeId() + "\"")
            .collect(Collectors.joining(",", "[", "]"));
    nodes.forEach(cluster::retireNode);
    split.scenario.runFor(5 * SECOND);
    return ids;
  }

  private void recoverCluster(String lostIds, int addedNodeCount) {
    cluster.allowHistoryChange(0);
    String arguments = "{\"accept_data_loss\":true,\"lost\":" + lostIds + "}";
    cluster.waitUntil(
        "the recovery", () -> runCommand("recover", arguments).contains("\"done\":true"));
    assertThat(runCommand("recover", arguments)).contains("\"unrecoverable_partitions\":[]");
    for (int i = 0; i < addedNodeCount; i++) {
      SimulatedNode node = cluster.addNode();
      node.setJoinNodes(cluster.getNodes());
      node.start();
    }
    split.awaitSplit(0);
  }

  private void waitUntilHealthy() {
    cluster.waitUntilNoProblem(
        () -> {
          String status = runCommand("status", "{}");
          return status.contains("\"state\":\"healthy\"") ? null : status;
        });
  }

  private String runCommand(String command, String arguments) {
    return cluster.waitFor(
        split.client.admin(command, arguments).exceptionally(Throwable::toString));
  }

  private List<SimulatedNode> listVoters(int groupId) {
    return new ReplicaStatuses(cluster).getVoterNodes(groupId);
  }

  private static long getLastIndex(SimulatedNode node, int groupId) {
    return node.getReplicaStatuses().stream()
        .filter(status -> status.groupId() == groupId)
        .findFirst()
        .orElseThrow()
        .lastIndex();
  }
}
