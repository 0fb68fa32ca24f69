package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.metadata.StoredMetadata;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.RestoreMark;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Nodes that start at new addresses, alone or together, with their own disks or with copies. */
class ClusterCopyTest {
  private static final String JOIN_LIST = "host0:7400,host1:7400,host2:7400";

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void copyAndOriginalStaySeparateInAnyOrderOfStarts(int seed) {
    ControlFixture original = startClusterWithRecords(seed, seed % 2 == 0 ? 3 : 5);
    ControlFixture copy = stopAndCopy(original, "copy");
    List<SimulatedNode> nodes = new ArrayList<>(original.cluster.getNodes());
    nodes.addAll(copy.cluster.getNodes());
    Random random = new Random(seed);
    Collections.shuffle(nodes, random);

    for (SimulatedNode node : nodes) {
      node.start();
      original.runFor(random.nextBoolean() ? random.nextLong(4 * SECOND) : 0);
    }

    assertHealthyAtOwnAddresses(original);
    assertHealthyAtOwnAddresses(copy);
    copy.commitRecords();
    copy.assertAllRecordsRemain();
    original.assertAllRecordsRemain();
    assertThat(original.getCount("cluster.old_disk_detected")).isZero();
  }

  @Test
  void dryRunOfARecoveryChangesNothingInACopy() {
    ControlFixture moved = stopAndCopy(startClusterWithRecords(1, 3), "new");
    SimulatedNode survivor = moved.cluster.getNode(0);
    survivor.start();
    moved.runFor(5 * SECOND);

    moved.runCommand(survivor, "recover", "{\"lost\":[\"2\",\"3\"]}");
    moved.runFor(10 * SECOND);

    assertThat(moved.runCommand(survivor, "status", "{}").path("nodes").findValuesAsString("state"))
        .doesNotContain("replaced");
    assertThat(moved.cluster.findLeader(MessageTargets.CONTROLLER_GROUP)).isNull();
  }

  /** The disk is that of host2, whose join list was host0 to host2. host3 is a member too. */
  @ParameterizedTest
  @CsvSource({
    "new, new other, false",
    "new, new, false",
    "new, host0 new other, false",
    "host2, host2 other, false",
    "new, host0 host1 host2, true",
    "new, host0 host1 new, true",
    "new, host3, true",
    "host2, host0 other, true",
    "host2, host2, true"
  })
  void changedSettingsNeedTheCommandUnlessTheyLeadToStoredMembers(
      String hostName, String joinHosts, boolean isAccepted) {
    ControlFixture fixture = startClusterWithRecords(1, 4);
    SimulatedNode source = fixture.cluster.getNode(2);
    source.kill();
    SimulatedHost host =
        hostName.equals("host2")
            ? source.getHost()
            : fixture.cluster.getNetwork().addHost(hostName);
    String joinList = joinHosts.replace(" ", ":7400,") + ":7400";
    SimulatedNode node = createCopyAt(fixture, source, host, hostName + ":7400", joinList);

    if (!isAccepted) {
      assertThat(node.awaitStartRefusal())
          .contains("tandem disk set-cluster", "--cluster-id " + fixture.cluster.getIdentity());
      node.setCluster(fixture.cluster.getIdentity());
    }
    node.start();

    fixture.cluster.waitUntil("the start", node::isServing);
  }

  /** The copies are of two replicas of one partition, whose originals are down. */
  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void unpreparedCopiesWithTheOriginalsJoinListNeverReplaceAMajority(int nodeCount) {
    ControlFixture fixture = startClusterWithRecords(1, nodeCount);
    List<SimulatedNode> originals =
        StoredMetadata.readMetadata(fixture.cluster.getNode(0).getDisk().getStorage().getStore())
            .getPlacement(0)
            .target()
            .intStream()
            .limit(2)
            .mapToObj(nodeId -> fixture.cluster.getNode(nodeId - 1))
            .toList();
    originals.forEach(SimulatedNode::kill);
    List<SimulatedNode> copies =
        originals.stream()
            .map(node -> startCopy(fixture, node, "copy" + node.getHost().getName(), JOIN_LIST))
            .toList();

    for (int startCount = 0; startCount < 2; startCount++) {
      fixture.runFor(20 * SECOND);
      assertThat(fixture.cluster.findLeader(0)).isNull();
      for (SimulatedNode copy : copies) {
        assertThat(copy.isServing()).isFalse();
        assertThat(getSummary(fixture, copy))
            .contains("tandem disk set-cluster", "--cluster-id " + fixture.cluster.getIdentity());
        copy.kill();
        copy.start();
      }
    }
    originals.getFirst().start();
    fixture.runFor(SECOND);
    originals.getLast().start();

    assertHealthyAtOwnAddresses(fixture);
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
    assertThat(fixture.getCount("cluster.old_disk_detected")).isZero();
    fixture.runFor(2 * SECOND);
    originals.getFirst().kill();
    fixture.runFor(20 * SECOND);
    assertThat(copies).allMatch(copy -> getSummary(fixture, copy).contains("second copy of node"));
  }

  @Test
  void copyAtAnOriginalsAddressAdmitsNoOtherCopy() {
    ControlFixture fixture = startClusterWithRecords(1, 3);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    nodes.subList(0, 2).forEach(SimulatedNode::kill);

    List<SimulatedNode> copies =
        List.of(
            startCopy(fixture, nodes.get(0), nodes.get(1).getHost(), JOIN_LIST),
            startCopy(fixture, nodes.get(1), "copy", JOIN_LIST));
    fixture.runFor(20 * SECOND);

    assertThat(copies).noneMatch(SimulatedNode::isServing);
  }

  @Test
  void movedNodeStartsFirstAfterAPowerLossOfAllNodes() {
    ControlFixture fixture = startClusterWithRecords(1, 3);
    fixture.cluster.getNodes().forEach(SimulatedNode::powerOff);

    SimulatedNode moved = startCopy(fixture, fixture.cluster.getNode(2), "new", JOIN_LIST);
    fixture.runFor(10 * SECOND);
    assertThat(getSummary(fixture, moved)).contains("until the nodes [1, 2] run");
    fixture.cluster.getNodes().subList(0, 2).forEach(SimulatedNode::start);

    fixture.pollCommand(moved, "status", "{}", "healthy");
    fixture.assertAllRecordsRemain();
  }

  /** Node 3 is down while node 2 moves, so only the metadata of node 1 has that address. */
  @Test
  void movedNodeFindsAMemberThatHasMovedInItsAbsence() {
    ControlFixture fixture = startClusterWithRecords(1, 3);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    MemoryStorage backup = nodes.get(2).getDisk().getStorage().copy();
    nodes.get(1).kill();
    startCopy(fixture, nodes.get(1), "new1", JOIN_LIST);
    fixture.cluster.waitUntil(
        "the new address", () -> getAddresses(fixture.waitUntilHealthy()).contains("new1:7400"));
    nodes.get(2).kill();
    nodes.get(2).getDisk().getStorage().restore(backup);

    SimulatedNode moved = startCopy(fixture, nodes.get(2), "new2", JOIN_LIST);

    fixture.pollCommand(moved, "status", "{}", "healthy");
  }

  @Test
  void commandConfirmsOnlyOneStart() {
    ControlFixture original = startClusterWithRecords(1, 3);
    ControlFixture copy = stopAndCopy(original, "copy");
    assertThat(RestoreMark.values())
        .allMatch(mark -> mark.isSet(copy.cluster.getNode(0).getDisk().getStorage().getStore()));
    copy.cluster.getNodes().forEach(SimulatedNode::start);
    assertHealthyAtOwnAddresses(copy);

    assertThat(copy.cluster.createUnpreparedCopy("second").getNode(0).awaitStartRefusal())
        .contains("of cluster " + copy.cluster.getIdentity());
  }

  @Test
  void confirmedRestoreIsNoEvidenceOfAnOldDisk() {
    ControlFixture fixture = startClusterWithRecords(1, 3);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    List<MemoryStorage> backups =
        nodes.stream().map(node -> node.getDisk().getStorage().copy()).toList();
    fixture.commitRecords();
    fixture.forgetLastCommit();
    for (SimulatedNode node : nodes) {
      node.kill();
      node.getDisk().getStorage().restore(backups.get(nodes.indexOf(node)));
    }

    fixture.cluster.setIdentity(fixture.cluster.getIdentity());
    nodes.forEach(SimulatedNode::start);

    assertHealthyAtOwnAddresses(fixture);
    fixture.assertAllRecordsRemain();
    assertThat(fixture.getCount("cluster.old_disk_detected")).isZero();
  }

  @Test
  void memberRefusesTheSettingOfAnotherCluster() {
    SimulatedCluster cluster = startCluster(1, 3, 3).cluster;
    ClusterIdentity other = cluster.createCopyIdentity();
    SimulatedNode node = cluster.getNode(0);
    node.kill();

    node.setClusterSetting(other);

    assertThat(node.awaitStartRefusal())
        .contains("--cluster-id is " + other, "belongs to cluster " + cluster.getIdentity() + ";");
  }

  @Test
  void majoritySwapsAddressesBesideAMemberOutsideTheJoinList() {
    ControlFixture fixture = startClusterWithRecords(1, 4);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    nodes.forEach(SimulatedNode::kill);

    for (int index = 0; index < 3; index++) {
      SimulatedHost host = nodes.get((index + 1) % 3).getHost();
      startCopy(fixture, nodes.get(index), host, "host0:7400,host1:7400,host2:7400");
    }
    fixture.runFor(5 * SECOND);
    nodes.getLast().start();

    fixture.pollCommand(nodes.getLast(), "status", "{}", "healthy");
  }

  @Test
  void connectedClientRefusesACopyAtAMembersAddress() {
    ControlFixture original = startClusterWithRecords(1, 3);
    TandemClient client = original.cluster.addClient().client();
    original.cluster.waitFor(client.whenConnected());
    ControlFixture backup = stopAndCopy(original, "backup");
    List<SimulatedNode> copies = startCopyAtFirstAddress(original, backup, 3);
    backup.pollCommand(copies.getFirst(), "status", "{}", "healthy");

    var commit = client.commit(Transaction.builder().append("inbox", "record").build());
    original.runFor(5 * SECOND);
    assertThat(commit).isNotDone();
    original.cluster.getNodes().subList(1, 3).forEach(SimulatedNode::start);

    original.cluster.waitFor(commit);
  }

  @Test
  void lateMemberAtItsOldAddressRejoinsAMovedCluster() {
    ControlFixture original = startClusterWithRecords(1, 3);
    original.cluster.getNodes().forEach(SimulatedNode::kill);
    SimulatedCluster moved = original.cluster.createUnpreparedCopy("new");
    moved.setIdentity(original.cluster.getIdentity());
    moved.getNodes().subList(1, 3).forEach(SimulatedNode::start);
    original.runFor(10 * SECOND);

    original.cluster.getNode(0).start();

    original.waitUntilHealthy();
    original.assertAllRecordsRemain();
  }

  @Test
  void copyNeverSendsClientsToTheOriginal() {
    ControlFixture original = startClusterWithRecords(1, 3);
    SimulatedCluster copy = original.cluster.createCopy("copy");
    copy.getNodes().forEach(SimulatedNode::start);

    List<String> offeredAddresses = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      original.runFor(5 * MILLISECOND);
      copy.getNodes().stream()
          .filter(SimulatedNode::isServing)
          .forEach(
              node -> offeredAddresses.addAll(ControlFixture.getView(node).getGatewayAddresses()));
    }

    assertThat(offeredAddresses).isNotEmpty().allMatch(address -> address.startsWith("copy"));
  }

  @Test
  void incompleteCopyTakesNoEmptyNodeAtAnAddressOfTheOriginal() {
    ControlFixture original = startClusterWithRecords(1, 7);
    ControlFixture copy = stopAndCopy(original, "copy");
    copy.cluster.getNodes().subList(0, 6).forEach(SimulatedNode::start);
    SimulatedNode replacement = original.cluster.getNode(6);
    replacement.wipe();
    replacement.start();

    original.runFor(15 * SECOND);

    assertThat(copy.getStatus().path("controller").path("leader").asInt()).isPositive();
    assertThat(replacement.getNode().getNodeId()).isZero();
  }

  @Test
  void memberThatMissedTwoChangesOfAllAddressesJoinsLate() {
    ControlFixture fixture = startClusterWithRecords(1, 3);
    for (String prefix : List.of("second", "third")) {
      fixture = stopAndCopy(fixture, prefix);
      fixture.cluster.getNodes().subList(1, 3).forEach(SimulatedNode::start);
      fixture.runFor(5 * SECOND);
      assertThat(fixture.cluster.getNode(2).isServing()).isTrue();
    }

    fixture.cluster.getNode(0).start();

    assertHealthyAtOwnAddresses(fixture);
    fixture.assertAllRecordsRemain();
  }

  @Test
  void powerLossAtAnyPointOfTheChangeLeavesOneCluster() {
    for (int step = 0; step < 20; step++) {
      ControlFixture moved = stopAndCopy(startClusterWithRecords(step, 3), "new");
      moved.cluster.getNodes().forEach(SimulatedNode::start);
      moved.runFor(MILLISECOND * step * step * 2);
      moved.cluster.getNodes().forEach(SimulatedNode::powerOff);
      moved.cluster.getNodes().forEach(SimulatedNode::start);

      assertHealthyAtOwnAddresses(moved);
    }
  }

  @Test
  void nodeThatRestartsDuringTheChangeKeepsItsIncarnation() {
    ControlFixture moved = stopAndCopy(startClusterWithRecords(1, 6), "new");
    List<SimulatedNode> earlyNodes = moved.cluster.getNodes().subList(2, 6);
    earlyNodes.forEach(SimulatedNode::start);
    moved.cluster.waitUntil(
        "the incarnation", () -> earlyNodes.stream().allMatch(SimulatedNode::isServing));

    earlyNodes.getFirst().powerOff();
    moved.cluster.getNodes().forEach(SimulatedNode::start);

    assertHealthyAtOwnAddresses(moved);
  }

  /** Each word is one node's only join address: a star, a chain and a cycle. */
  @ParameterizedTest
  @ValueSource(strings = {"6 6 6 6 6 6 6", "1 2 3 4 5 6 6", "1 2 3 4 5 6 0"})
  void clusterFormsAgainWithAnyConnectedJoinLists(String joinLists) {
    ControlFixture fixture = stopAndCopy(startClusterWithRecords(1, 7), "backup");
    List<SimulatedNode> moved = new ArrayList<>();
    for (String next : List.of(joinLists.split(" ", -1))) {
      SimulatedNode source = fixture.cluster.getNode(moved.size());
      moved.add(startCopy(fixture, source, "new" + moved.size(), "new" + next + ":7400"));
    }

    moved.forEach(node -> fixture.pollCommand(node, "status", "{}", "healthy"));
  }

  @Test
  void nodeOfTheOriginalRefusesACopyInItsJoinList() {
    ControlFixture original = startClusterWithRecords(1, 3);
    ControlFixture copy = stopAndCopy(original, "copy");
    copy.cluster.getNodes().subList(1, 3).forEach(SimulatedNode::start);
    original.cluster.getNodes().forEach(SimulatedNode::start);
    original.commitRecords();
    original.runFor(5 * SECOND);
    SimulatedNode node = original.cluster.getNode(0);
    original.cluster.getNodes().forEach(SimulatedNode::kill);

    node.setCluster(original.cluster.getIdentity());
    SimulatedNode misdirected = startCopy(original, node, node.getHost(), "copyhost1:7400");
    original.runFor(10 * SECOND);

    assertThat(misdirected.getNode().countSessions(false)).isZero();
    assertThat(getSummary(original, misdirected)).contains("different clusters", "--join");
  }

  /** The original's join list still names the removed node's address, at which the copy runs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeOfTheOriginalIgnoresACopyAtARemovedAddress(boolean hasNewAddress) {
    ControlFixture original = startClusterWithRecords(1, 4);
    List<SimulatedNode> copies = startCopyAtRemovedAddress(original, 2);
    SimulatedNode node = original.cluster.getNode(2);
    if (hasNewAddress) {
      node = startCopy(original, node, "new", "host0:7400,host1:7400,host2:7400");
    }
    node.start();
    original.runFor(10 * SECOND);

    assertThat(node.getNode().countSessions(false)).isZero();
    assertThat(getSummary(original, node)).contains("different clusters");

    original.cluster.getNodes().subList(0, 2).forEach(SimulatedNode::start);
    original.pollCommand(node, "status", "{}", "healthy");
    assertThat(copies.getFirst().getNode().countSessions(false)).isEqualTo(1);
  }

  @Test
  void copyAtAnAddressThatTheOriginalHasLeftStaysSeparate() {
    ControlFixture original = startClusterWithRecords(1, 3);
    ControlFixture backup = stopAndCopy(original, "backup");
    original.cluster.getNodes().subList(1, 3).forEach(SimulatedNode::start);
    SimulatedNode moved = startCopy(original, original.cluster.getNode(0), "new", "host1:7400");
    original.pollCommand(moved, "status", "{}", "healthy");
    moved.kill();

    List<SimulatedNode> copies = startCopyAtFirstAddress(original, backup, 3);
    original.runFor(10 * SECOND);

    assertThat(original.cluster.getNode(1).getNode().countSessions(false)).isEqualTo(1);
    copies.forEach(node -> backup.pollCommand(node, "status", "{}", "healthy"));
    moved.start();
    original.pollCommand(moved, "status", "{}", "healthy");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nodesRestartWithAnUnusedAddressInTheirJoinLists(int restartedCount) {
    ControlFixture fixture = startClusterWithRecords(1, 3);
    List<SimulatedNode> nodes = new ArrayList<>(fixture.cluster.getNodes());
    nodes.subList(0, restartedCount).forEach(SimulatedNode::kill);

    nodes
        .subList(0, restartedCount)
        .replaceAll(
            node ->
                startCopy(
                    fixture, node, node.getHost(), "host0:7400,host1:7400,host2:7400,host2:7401"));

    nodes.forEach(node -> fixture.pollCommand(node, "status", "{}", "healthy"));
  }

  /** No join list names the last node, and its own list has no new address at its last start. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberFollowsAMajorityThatRestartedWithLongerJoinLists(boolean hasLongerList) {
    ControlFixture fixture = startClusterWithRecords(1, 5);
    String joinList = "host0:7400,host1:7400,host2:7400,host2:7401";
    SimulatedNode late = fixture.cluster.getNode(4);
    if (hasLongerList) {
      late.kill();
      late = startCopy(fixture, late, late.getHost(), joinList);
      fixture.runFor(10 * SECOND);
    }
    List<SimulatedNode> others = fixture.cluster.getNodes().subList(0, 4);
    late.kill();
    others.forEach(SimulatedNode::kill);
    others.forEach(node -> startCopy(fixture, node, node.getHost(), joinList));
    fixture.runFor(10 * SECOND);

    late.start();

    fixture.pollCommand(late, "status", "{}", "healthy");
  }

  @Test
  void emptyNodeOfTheOriginalIsRefusedByACopyAtARemovedAddress() {
    ControlFixture original = startClusterWithRecords(1, 4);
    original.pollCommand(
        startCopyAtRemovedAddress(original, 3).getFirst(), "status", "{}", "healthy");
    SimulatedNode added = original.cluster.addNode();
    added.start();
    original.runFor(10 * SECOND);
    assertThat(added.readNodeId()).isZero();

    original.cluster.getNodes().forEach(SimulatedNode::start);

    original.cluster.waitUntil("the admission", added::isServing);
    assertHealthyAtOwnAddresses(original);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void backupThatWasTakenNodeByNodeStartsInAnyOrder(int seed) {
    ControlFixture original = startClusterWithRecords(seed, seed % 2 == 0 ? 3 : 5);
    List<MemoryStorage> backups = new ArrayList<>();
    for (SimulatedNode node : original.cluster.getNodes()) {
      node.kill();
      backups.add(node.getDisk().getStorage().copy());
      node.start();
      original.waitUntilHealthy();
      original.runFor(3 * SECOND);
    }
    ControlFixture copy = stopAndCopy(original, "copy");
    List<SimulatedNode> nodes = new ArrayList<>(copy.cluster.getNodes());
    nodes.forEach(node -> node.getDisk().getStorage().restore(backups.removeFirst()));
    copy.cluster.setIdentity(copy.cluster.getIdentity());
    Random random = new Random(seed);
    Collections.shuffle(nodes, random);

    for (SimulatedNode node : nodes) {
      node.start();
      copy.runFor(seed > 4 ? 3 * SECOND : 0);
    }

    assertHealthyAtOwnAddresses(copy);
    copy.assertAllRecordsRemain();
  }

  @Test
  void clonesOfADiskWithoutAClusterBecomeDifferentNodes() {
    SimulatedCluster template =
        new SimulatedCluster(new Scheduler(1), ClusterSettings.createDefault(3, 3));
    template.getNode(0).start();
    template.getScheduler().runFor(SECOND);
    template.getNode(0).kill();
    ControlFixture clones = new ControlFixture(template.createUnpreparedCopy("clone"));
    for (SimulatedNode node : clones.cluster.getNodes()) {
      node.getDisk().getStorage().restore(template.getNode(0).getDisk().getStorage());
      node.start();
    }
    clones.runFor(3 * SECOND);

    clones.runCommand(clones.cluster.getNode(0), "init", "{}");
    clones.runFor(3 * SECOND);

    assertThat(clones.cluster.getNodes())
        .extracting(SimulatedNode::readNodeId)
        .containsExactly(1, 2, 3);
    assertHealthyAtOwnAddresses(clones);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void clonesOfAnOnlyMemberWithOneJoinListDoNotBothServe(int seed) {
    ControlFixture template = startCluster(seed, 1, 1);
    SimulatedNode source = template.cluster.getNode(0);
    source.kill();

    List<SimulatedNode> clones =
        Stream.of("first", "second")
            .map(name -> startCopy(template, source, name, "first:7400,second:7400"))
            .toList();
    template.runFor(10 * SECOND);

    assertThat(clones).filteredOn(SimulatedNode::isServing).hasSizeLessThan(2);
    assertThat(clones).anyMatch(clone -> getSummary(template, clone).contains(" cop"));
  }

  @Test
  void singleNodeChangesItsAddressAfterAPowerLoss() {
    ControlFixture fixture = startClusterWithRecords(1, 3);
    SimulatedNode source = fixture.cluster.getNode(2);
    source.powerOff();

    startCopy(fixture, source, "new", "host0:7400");

    fixture.cluster.waitUntil(
        "the new address", () -> getAddresses(fixture.waitUntilHealthy()).contains("new:7400"));
    assertThat(fixture.getNodeFields("id")).containsExactly(1, 2, 3);
  }

  /** The copy advertises an address of its own, or that of the first process. */
  @ParameterizedTest
  @ValueSource(strings = {"clone:7400", "host2:7400"})
  void secondCopyOfANodeIsRefusedAndKeepsItsData(String address) {
    ControlFixture fixture = startClusterWithRecords(1, 3);
    SimulatedNode first = fixture.cluster.getNode(2);
    long resetCount = fixture.getCount("session.reset");
    SimulatedNode second =
        createCopyAt(
            fixture, first, fixture.cluster.getNetwork().addHost("clone"), address, "host0:7400");
    second.start();
    fixture.runFor(5 * SECOND);

    assertThat(getSummary(fixture, second)).contains("second copy of node 3");
    assertThat(fixture.getCount("session.reset")).isEqualTo(resetCount);

    first.kill();
    fixture.runFor(5 * SECOND);
    first.start();
    assertHealthyAtOwnAddresses(fixture);
    assertThat(second.getNode().getNodeId()).isEqualTo(3);
    assertThat(second.getDiskGeneration()).isZero();
  }

  @Test
  void originalReturnsAfterACopyHasRunInItsPlace() {
    ControlFixture fixture = startClusterWithRecords(1, 3);
    SimulatedNode original = fixture.cluster.getNode(2);
    original.kill();
    SimulatedNode copy = startCopy(fixture, original, "clone", "host0:7400");
    fixture.runFor(5 * SECOND);
    copy.kill();
    // Without a controller, the original restarts with metadata that has the copy's address.
    fixture.cluster.getNode(1).kill();
    original.powerOff();
    original.start();
    fixture.runFor(5 * SECOND);
    original.kill();

    fixture.cluster.getNodes().forEach(SimulatedNode::start);

    assertHealthyAtOwnAddresses(fixture);
  }

  @Test
  void onlySurvivorRecoversAtANewAddress() {
    ControlFixture moved = stopAndCopy(startClusterWithRecords(1, 3), "new");
    SimulatedNode survivor = moved.cluster.getNode(0);
    survivor.start();
    moved.runFor(5 * SECOND);
    assertThat(getSummary(moved, survivor))
        .contains("start or reconnect nodes 2, 3")
        .doesNotContain("init");

    moved.pollCommand(
        survivor, "recover", "{\"lost\":[\"2\",\"3\"],\"accept_data_loss\":true}", "done");

    moved.assertAllRecordsRemain();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotsOfDifferentTimesRestoreTheNewestState(boolean hasNewAddresses) {
    ControlFixture fixture = startClusterWithRecords(1, 3);
    List<MemoryStorage> snapshots = new ArrayList<>();
    for (SimulatedNode node : fixture.cluster.getNodes()) {
      fixture.commitRecords();
      fixture.runFor(3 * SECOND);
      snapshots.add(node.getDisk().getStorage().copy());
    }
    for (SimulatedNode node : fixture.cluster.getNodes()) {
      node.powerOff();
      node.getDisk().getStorage().restore(snapshots.removeFirst());
    }

    ControlFixture restored = hasNewAddresses ? stopAndCopy(fixture, "new") : fixture;
    restored.cluster.getNodes().forEach(SimulatedNode::start);

    assertHealthyAtOwnAddresses(restored);
    restored.assertAllRecordsRemain();
  }

  @Test
  void nodeOfTheOriginalIgnoresACopyAtItsOnlyJoinAddress() {
    ControlFixture original = startClusterWithRecords(1, 3);
    SimulatedNode first = original.cluster.getNode(0);
    SimulatedNode node = original.cluster.getNode(2);
    node.kill();
    node.setJoinNodes(List.of(first));
    node.start();
    original.runFor(5 * SECOND);
    SimulatedNode copy =
        startCopyAtFirstAddress(original, stopAndCopy(original, "backup"), 2).getFirst();
    original.runFor(10 * SECOND);
    assertThat(copy.isServing()).isTrue();

    node.start();
    original.runFor(10 * SECOND);

    assertThat(node.getNode().countSessions(false)).isZero();
    assertThat(getSummary(original, node)).contains("different clusters");
  }

  private static ControlFixture startClusterWithRecords(long seed, int nodeCount) {
    ControlFixture fixture = startCluster(seed, nodeCount, nodeCount);
    fixture.commitRecords();
    fixture.runFor(2 * SECOND);
    return fixture;
  }

  /** Removes the first node, stops the others, and starts {@code count} nodes of their copy. */
  private static List<SimulatedNode> startCopyAtRemovedAddress(ControlFixture original, int count) {
    SimulatedNode removed = original.cluster.getNode(0);
    original.pollCommand(original.cluster.getNode(1), "remove", "{\"node\":1}", "done");
    original.cluster.retireNode(removed);
    original.runFor(3 * SECOND);
    ControlFixture backup = stopAndCopy(original, "backup");
    List<SimulatedNode> copies = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      SimulatedHost host =
          index == 0 ? removed.getHost() : original.cluster.getNetwork().addHost("copy" + index);
      copies.add(
          startCopy(
              backup, backup.cluster.getNode(index), host, "host0:7400,copy1:7400,copy2:7400"));
    }
    original.cluster.waitUntil(
        "the copy", () -> copies.stream().allMatch(SimulatedNode::isServing));
    return copies;
  }

  /** Starts {@code count} nodes of {@code backup}, the first at the address of the original's. */
  private static List<SimulatedNode> startCopyAtFirstAddress(
      ControlFixture original, ControlFixture backup, int count) {
    List<SimulatedNode> copies = new ArrayList<>();
    for (SimulatedNode source : backup.cluster.getNodes().subList(0, count)) {
      SimulatedHost host =
          copies.isEmpty() ? original.cluster.getNode(0).getHost() : source.getHost();
      copies.add(startCopy(backup, source, host, "host0:7400,backuphost1:7400,backuphost2:7400"));
    }
    return copies;
  }

  private static ControlFixture stopAndCopy(ControlFixture original, String hostPrefix) {
    original.cluster.getNodes().forEach(SimulatedNode::kill);
    return original.createCopy(hostPrefix);
  }

  private static SimulatedNode startCopy(
      ControlFixture fixture, SimulatedNode source, String hostName, String joinList) {
    return startCopy(fixture, source, fixture.cluster.getNetwork().addHost(hostName), joinList);
  }

  private static SimulatedNode startCopy(
      ControlFixture fixture, SimulatedNode source, SimulatedHost host, String joinList) {
    SimulatedNode node = createCopyAt(fixture, source, host, host.getName() + ":7400", joinList);
    node.start();
    return node;
  }

  private static SimulatedNode createCopyAt(
      ControlFixture fixture,
      SimulatedNode source,
      SimulatedHost host,
      String address,
      String joinList) {
    ClusterSettings settings = fixture.cluster.getSettings();
    SimulatedNode node =
        new SimulatedNode(
            fixture.cluster.getScheduler(),
            host,
            settings,
            settings.createNodeSettings(
                fixture.cluster.getNodes().indexOf(source),
                address,
                List.of(joinList.split(",", -1)),
                ""));
    node.getDisk().getStorage().restore(source.getDisk().getStorage());
    return node;
  }

  private static String getSummary(ControlFixture fixture, SimulatedNode node) {
    return fixture.runCommand(node, "status", "{}").path("summary").asString();
  }

  private static List<String> getAddresses(JsonNode status) {
    return status.path("nodes").valueStream().map(node -> node.path("address").asString()).toList();
  }

  private static void assertHealthyAtOwnAddresses(ControlFixture fixture) {
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    for (SimulatedNode node : nodes) {
      assertThat(getAddresses(fixture.pollCommand(node, "status", "{}", "healthy")))
          .isEqualTo(nodes.stream().map(SimulatedNode::getAddress).toList());
    }
  }
}
