package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCommand;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class BootstrapTest {
  private static final String INIT = "{\"partitions\":6,\"expected_nodes\":3}";
  private static final String FOREIGN_HOSTS = "foreign0 foreign1";

  private final List<SimulatedNode> nodes = new ArrayList<>();
  private ControlFixture fixture;

  @Test
  void nodeJoinsAlthoughItsLowestJoinAddressIsARemovedMember() {
    fixture = ControlFixture.startCluster(1, 4, 6);
    fixture.pollCommand(fixture.cluster.getNode(1), "remove", "{\"node\":1}", "done");

    SimulatedNode node = fixture.cluster.addNode();
    node.start();
    fixture.runFor(10 * SECOND);

    assertThat(node.isServing()).isTrue();
  }

  @Test
  void nodesWaitForInit() {
    startNodes(1, "012 012 012");
    fixture.runFor(10 * SECOND);

    JsonNode status = fixture.runCommand(nodes.get(0), "status", "");
    assertThat(status.path("healthy").asBoolean()).isFalse();
    assertThat(status.path("nodes")).hasSize(3);
    assertThat(nodes).allMatch(node -> node.getNode().getNodeId() == 0);
    assertThat(
            fixture
                .runCommand(nodes.get(1), "init", "{\"expected_nodes\":4}")
                .path("message")
                .asString())
        .isEqualTo("3 of the 4 expected nodes have joined");
  }

  @Test
  void initExpectsANodeForEachReplicaAndIsDegradedWithFewer() {
    startNodes(1, "-");
    fixture.runFor(SECOND);
    assertThat(fixture.runCommand(nodes.getFirst(), "init", "{}").path("message").asString())
        .contains("1 of the 3 expected nodes", "--expected-nodes");

    fixture.runCommand(nodes.getFirst(), "init", "{\"partitions\":2,\"expected_nodes\":1}");

    assertThat(getSummaryLater()).contains("only 1 of their 3 replicas");
    assertThat(fixture.runCommand(nodes.getFirst(), "status", "").path("state").asString())
        .isEqualTo("degraded");
  }

  /** Each word lists one node's join addresses: a shared list, a star, a chain and two cycles. */
  @ParameterizedTest
  @ValueSource(strings = {"012 012 012", "- 0 0", "1 2 -", "12 02 01", "1 2 0"})
  void concurrentInitsFormOneCluster(String joinLists) {
    startNodes(2, joinLists);
    fixture.runFor(SECOND);

    List<CompletableFuture<JsonNode>> results =
        nodes.stream().map(node -> startCommand(node, "init", INIT)).toList();

    assertThat(results.stream().map(fixture.cluster::waitFor))
        .filteredOn(result -> result.path("created").asBoolean(false))
        .hasSize(1);
    assertOneHealthyCluster();
  }

  @Test
  void retransmittedInitReportsThatItHasCreatedTheCluster() {
    startNodes(2, "012 012 012");
    fixture.runFor(SECOND);
    String arguments = "{\"partitions\":6,\"init_id\":7}";
    fixture.runCommand(nodes.get(1), "init", arguments);
    nodes.forEach(SimulatedNode::powerOff);
    nodes.forEach(SimulatedNode::start);
    assertOneHealthyCluster();

    for (SimulatedNode node : nodes) {
      assertThat(fixture.runCommand(node, "init", arguments).path("created").asBoolean()).isTrue();
      assertThat(fixture.runCommand(node, "init", "{\"init_id\":8}").path("created").asBoolean())
          .isFalse();
    }
  }

  @Test
  void powerLossAtAnyPointOfInitLeavesOneCluster() {
    for (int step = 0; step < 25; step++) {
      startNodes(step, "012 012 012");
      fixture.runFor(SECOND);
      CompletableFuture<JsonNode> firstResult = startCommand(nodes.get(1), "init", INIT);
      fixture.runFor(MILLISECOND * step * step / 2);
      nodes.forEach(SimulatedNode::powerOff);
      nodes.forEach(SimulatedNode::start);
      fixture.cluster.waitUntil(
          "init", () -> fixture.runCommand(nodes.get(2), "init", INIT).has("cluster_id"));

      String clusterId = assertOneHealthyCluster();
      if (firstResult.isDone() && firstResult.join().has("cluster_id")) {
        assertThat(firstResult.join().path("cluster_id").asString()).isEqualTo(clusterId);
      }
    }
  }

  @Test
  void emptiedRootFormsNoSecondCluster() {
    String clusterId = formCluster("012 012 012");
    nodes.forEach(SimulatedNode::kill);
    nodes.get(0).getDisk().getStorage().wipe();
    nodes.get(0).start();
    fixture.runFor(SECOND);

    assertThat(fixture.runCommand(nodes.get(0), "init", "{}").path("message").asString())
        .contains("cannot reach host1:7400");
    nodes.forEach(SimulatedNode::start);
    fixture.runFor(100 * MILLISECOND);
    assertThat(fixture.runCommand(nodes.get(0), "init", "{}").path("created").asBoolean(true))
        .isFalse();
    nodes.get(0).kill();
    nodes.get(0).setClusterSetting(ClusterIdentity.parse(clusterId));
    nodes.get(0).start();
    assertThat(assertOneHealthyCluster()).isEqualTo(clusterId);
  }

  @Test
  void emptiedNodeWithoutJoinAddressesIsInvited() {
    String clusterId = formCluster("- 0 0");
    nodes.get(0).wipe();
    nodes.get(0).setClusterSetting(ClusterIdentity.parse(clusterId));
    nodes.get(0).start();

    assertThat(assertOneHealthyCluster()).isEqualTo(clusterId);
    assertThat(nodes.get(0).getNode().getNodeId()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void initFormsNoClusterBesideASilentMemberThatAnEmptyNodeHasSeen(int witnessIndex) {
    String clusterId = formCluster("0 0 0");
    nodes.subList(0, 2).forEach(SimulatedNode::wipe);
    nodes.get(witnessIndex).start();
    fixture.runFor(3 * SECOND);
    nodes.get(2).kill();
    nodes.get(1 - witnessIndex).start();
    fixture.runFor(30 * SECOND);

    for (SimulatedNode node : nodes.subList(0, 2)) {
      assertThat(fixture.runCommand(node, "init", "{}").path("message").asString())
          .contains("cannot reach host2:7400", "a member of a cluster ran there");
      assertThat(fixture.runCommand(node, "status", "").toString()).doesNotContain("cluster init");
    }
    nodes.get(2).start();
    fixture.runFor(3 * SECOND);
    assertThat(fixture.runCommand(nodes.get(0), "init", "{}").path("cluster_id").asString())
        .isEqualTo(clusterId);
  }

  @Test
  void memberThatWasAwayRefusesAClusterFormedWithoutIt() {
    String clusterId = formCluster("0 0 0");
    nodes.forEach(SimulatedNode::kill);
    nodes.subList(0, 2).forEach(SimulatedNode::wipe);
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    fixture.pollCommand(nodes.get(0), "init", "{\"expected_nodes\":2}", "created");

    nodes.get(2).start();
    fixture.runFor(10 * SECOND);

    JsonNode status = fixture.runCommand(nodes.get(2), "status", "");
    assertThat(status.path("cluster_id").asString()).isEqualTo(clusterId);
    assertThat(status.path("summary").asString()).contains("host0:7400", "different clusters");
    assertThat(nodes.get(2).getReplicaStatuses()).hasSize(7);
  }

  @Test
  void statusAdvisesInitOnlyIfTheWholeJoinListIsEmpty() {
    formCluster("012 012 012");
    nodes.get(2).kill();
    nodes.subList(0, 2).forEach(SimulatedNode::wipe);
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    assertThat(getSummaryLater()).contains("host2:7400").doesNotContain("init");

    nodes.get(2).start();
    assertThat(getSummaryLater()).contains("existing cluster").doesNotContain("init");

    nodes.get(2).wipe();
    nodes.get(2).start();
    assertThat(getSummaryLater()).contains("tandem cluster init");
  }

  @Test
  void commandPassesOverEmptyNodesToAMember() {
    formCluster("012 012 012");
    nodes.subList(0, 2).forEach(SimulatedNode::wipe);
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    fixture.runFor(3 * SECOND);
    List<String> addresses = nodes.stream().map(SimulatedNode::getAddress).toList();

    for (int count = 0; count < 10; count++) {
      TandemClient client =
          fixture.cluster.addClient(builder -> builder.servers(addresses)).client();
      assertThat(fixture.cluster.waitFor(client.admin("recover", "{\"lost\":[\"1\",\"2\"]}")))
          .contains("\"survivor\":3");
    }
  }

  @Test
  void everyNodeServesWhenInitReturns() {
    startNodes(5, "012 012 012 012 012 012 012 012");
    fixture.runFor(SECOND);

    JsonNode result = fixture.runCommand(nodes.get(1), "init", "{\"expected_nodes\":8}");

    assertThat(result.path("created").asBoolean()).isTrue();
    assertThat(nodes).allMatch(SimulatedNode::isServing);
  }

  @Test
  void secondProcessWithTheSameAddressReplacesNoMember() {
    formCluster("012 012 012");
    SimulatedNode duplicate = startNode("other", "host1:7400", List.of("host0:7400"));
    fixture.runFor(5 * SECOND);

    assertThat(duplicate.getNode().getNodeId()).isZero();
    // The only change since the formation has chosen the windows.
    assertThat(fixture.runCommand(nodes.get(0), "status", "").path("metadata_version").asInt())
        .isEqualTo(2);
  }

  @Test
  void diskOfAnotherClusterNeverActsAsAMember() {
    formCluster("012 012 012");
    SimulatedNode foreignNode = startNode("foreign", "foreign:7400", List.of());
    fixture.runFor(SECOND);
    fixture.runCommand(foreignNode, "init", "{\"partitions\":6,\"replicas\":1}");
    fixture.runFor(SECOND);
    foreignNode.kill();
    nodes.get(0).kill();
    nodes.get(0).getDisk().getStorage().restore(foreignNode.getDisk().getStorage().copy());
    nodes.get(0).start();
    fixture.runFor(5 * SECOND);

    JsonNode status = fixture.runCommand(nodes.get(1), "status", "");
    assertThat(status.path("nodes").valueStream().map(node -> node.path("state").asString()))
        .containsExactly("down", "up", "up");
    assertThat(status.path("partitions"))
        .allMatch(partition -> partition.path("leader").asInt() > 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          init          | {"partitions":0}                      | "partitions" is 0, expected 1 to 16384
          init          | {"replicas":"three"}                  | "replicas" is three, expected an integer
          init          | {"partitions":99999999999999999999999} | not valid JSON
          init          | [1]                                   | must be a JSON object
          init          | {"partitions":                        | not valid JSON
          join.register-v2 | {"disk":1,"address":"x","zone":""} | expected HOST:PORT
          drain         | {"node":1}                            | needs a cluster
          """)
  void badCommandIsRefusedWithItsCause(String command, String arguments, String expectedMessage) {
    startNodes(3, "-");
    fixture.runFor(SECOND);

    assertThat(fixture.runCommand(nodes.get(0), command, arguments).path("message").asString())
        .contains(expectedMessage);
    assertThat(nodes.get(0).getNode().getNodeId()).isZero();
  }

  /** The node on host2 is down, or is the one with the empty disk. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          new   | foreign0 foreign1 host0 | host0 host1 host2 | foreign0 foreign1
          new   | foreign0 host0 host2    | host0 host1 host2 | foreign0 foreign1 host0
          new   | foreign0 host0          | foreign0 host0    | foreign0 host0
          new   | foreign0 host0          | host0 host1       | foreign0 host0
          host2 | foreign0 host0 host2    | host0 host1 host2 | foreign0 foreign1
          host2 | foreign0 foreign1       | host0 host1 host2 | foreign0 foreign1
          """)
  void nodeJoinsOnlyTheStatedClusterWithAnyJoinLists(
      String host, String joinList, String memberJoinList, String foreignJoinList) {
    startTwoClusters(memberJoinList, foreignJoinList);
    findNode("host2").kill();

    assertJoinsOwnCluster(startEmptyNode(host, joinList, fixture.cluster.getIdentity()));
  }

  @Test
  void nodeWaitsForItsClusterWhileOnlyAnotherAnswers() {
    startTwoClusters("host0 host1 host2", FOREIGN_HOSTS);
    findNode("host0").kill();
    SimulatedNode node = startEmptyNode("new", "foreign0 host0", fixture.cluster.getIdentity());

    assertJoinsNoCluster(
        node, "foreign0:7400 belongs to cluster " + getClusterId(findNode("foreign0")));

    findNode("host0").start();
    assertJoinsOwnCluster(node);
  }

  @ParameterizedTest
  @CsvSource({"new, host0 host1", "host2, host0 host1", "new, foreign0 host0"})
  void nodeWithoutAClusterIdJoinsNoCluster(String host, String joinList) {
    startTwoClusters("host0 host1 host2", FOREIGN_HOSTS);

    assertJoinsNoCluster(
        startEmptyNode(host, joinList, ClusterIdentity.NONE),
        "restart this node with --cluster-id");
  }

  /** Only the node with the index {@code statedIndex} has the setting. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void emptiedNodesFormNoSecondClusterBesideAClusterId(int statedIndex) {
    String clusterId = formCluster("012 012 012");
    nodes.forEach(SimulatedNode::wipe);
    nodes.get(statedIndex).setClusterSetting(ClusterIdentity.parse(clusterId));
    nodes.forEach(SimulatedNode::start);
    fixture.runFor(3 * SECOND);

    for (SimulatedNode node : nodes) {
      assertThat(
              fixture.runCommand(node, "init", "{\"expected_nodes\":1}").path("message").asString())
          .contains(clusterId);
    }
    assertThat(nodes).allMatch(node -> node.readNodeId() == 0);
  }

  /** Starts the fixture's cluster on host0 to host2, and another on {@link #FOREIGN_HOSTS}. */
  private void startTwoClusters(String memberJoinList, String foreignJoinList) {
    fixture = ControlFixture.startCluster(1, 3, 6);
    for (String host : FOREIGN_HOSTS.split(" ", -1)) {
      nodes.add(startNode(host, host + ":7400", listAddresses(FOREIGN_HOSTS)));
    }
    fixture.pollCommand(nodes.get(0), "init", "{\"partitions\":6,\"expected_nodes\":2}", "created");
    nodes.addAll(fixture.cluster.getNodes());
    for (SimulatedNode node : nodes) {
      ClusterIdentity cluster = ClusterIdentity.parse(getClusterId(node));
      node.kill();
      node.setCluster(cluster);
      restartNode(node, node.getAddress().startsWith("host") ? memberJoinList : foreignJoinList);
      fixture.runFor(5 * SECOND);
    }
    nodes.forEach(node -> fixture.cluster.waitUntil("a serving node", node::isServing));
    fixture.waitUntilHealthy();
  }

  /** Starts a node on a new {@code host}, or replaces the disk of the node that is there. */
  private SimulatedNode startEmptyNode(String host, String joinList, ClusterIdentity cluster) {
    if (findNodes(host).isEmpty()) {
      nodes.add(startNode(host, host + ":7400", List.of()));
    }
    findNode(host).wipe();
    findNode(host).setClusterSetting(cluster);
    restartNode(findNode(host), joinList);
    return findNode(host);
  }

  private void restartNode(SimulatedNode node, String joinList) {
    node.kill();
    node.setJoinNodes(findNodes(joinList));
    node.start();
  }

  private void assertJoinsOwnCluster(SimulatedNode node) {
    fixture.runFor(10 * SECOND);
    assertThat(fixture.runCommand(findNode("foreign0"), "status", "").path("nodes")).hasSize(2);
    assertThat(node.readNodeId()).isEqualTo(4);
  }

  private void assertJoinsNoCluster(SimulatedNode node, String expectedSummary) {
    fixture.runFor(30 * SECOND);
    assertThat(node.getNode().getNodeId()).isZero();
    assertThat(fixture.runCommand(findNode("foreign0"), "status", "").path("nodes")).hasSize(2);
    assertThat(fixture.runCommand(findNode("host1"), "status", "").path("nodes")).hasSize(3);
    assertThat(fixture.runCommand(node, "status", "").path("summary").asString())
        .contains(expectedSummary);
  }

  private String getClusterId(SimulatedNode node) {
    return fixture.runCommand(node, "status", "").path("cluster_id").asString();
  }

  private SimulatedNode findNode(String host) {
    return findNodes(host).getFirst();
  }

  private List<SimulatedNode> findNodes(String hosts) {
    return nodes.stream().filter(node -> listAddresses(hosts).contains(node.getAddress())).toList();
  }

  private static List<String> listAddresses(String hosts) {
    return Stream.of(hosts.split(" ", -1)).map(host -> host + ":7400").toList();
  }

  private String getSummaryLater() {
    fixture.runFor(3 * SECOND);
    return fixture.runCommand(nodes.get(0), "status", "").path("summary").asString();
  }

  private String formCluster(String joinLists) {
    startNodes(4, joinLists);
    fixture.pollCommand(nodes.get(0), "init", INIT, "created");
    return assertOneHealthyCluster();
  }

  private void startNodes(long seed, String joinLists) {
    fixture =
        new ControlFixture(
            new SimulatedCluster(new Scheduler(seed), ClusterSettings.createDefault(0, 6)));
    nodes.clear();
    for (String joinList : List.of(joinLists.split(" ", -1))) {
      String host = "host" + nodes.size();
      List<String> joinAddresses =
          joinList
              .chars()
              .filter(Character::isDigit)
              .mapToObj(digit -> "host" + (char) digit + ":7400")
              .toList();
      nodes.add(startNode(host, host + ":7400", joinAddresses));
    }
  }

  private SimulatedNode startNode(String host, String address, List<String> joinAddresses) {
    SimulatedCluster cluster = fixture.cluster;
    ClusterSettings settings = cluster.getSettings();
    SimulatedNode node =
        new SimulatedNode(
            cluster.getScheduler(),
            cluster.getNetwork().addHost(host),
            settings,
            settings.createNodeSettings(0, address, joinAddresses, ""));
    node.start();
    return node;
  }

  /** Returns the cluster id. */
  private String assertOneHealthyCluster() {
    Set<String> clusterIds = new HashSet<>();
    for (SimulatedNode node : nodes) {
      JsonNode status = fixture.pollCommand(node, "status", "", "healthy");
      assertThat(status.path("partitions"))
          .allMatch(partition -> partition.path("replicas").size() == 3);
      clusterIds.add(status.path("cluster_id").asString());
    }
    assertThat(clusterIds).hasSize(1);
    return clusterIds.iterator().next();
  }
}
