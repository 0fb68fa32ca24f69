package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.protocol.ClusterIdentity;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Nodes that return with their disks after a recovery, and with metadata that it has discarded. */
class LostNodeReturnTest {
  private static final String RECOVER = "{\"lost\":[\"2\",\"3\"],\"accept_data_loss\":true}";

  private final ControlFixture fixture = startCluster(1, 3, 3);
  private final SimulatedNode survivor = fixture.cluster.getNode(0);
  private final List<SimulatedNode> lostNodes = fixture.cluster.getNodes().subList(1, 3);

  @Test
  void newerMetadataOfLostNodesDoesNotReplaceThatOfTheSurvivor() {
    stopSurvivor();
    for (int round = 0; round < 10; round++) {
      fixture.runCommand(lostNodes.getFirst(), "drain", "{\"node\":2,\"cancel\":true}");
      fixture.runFor(SECOND);
    }
    assertThat(getStatus(lostNodes.getFirst()).path("metadata_version").asLong()).isGreaterThan(8);
    JsonNode expected = recoverWithout(lostNodes);

    lostNodes.forEach(SimulatedNode::start);
    fixture.runFor(10 * SECOND);

    assertSameMetadata(expected);
    assertThat(lostNodes)
        .allSatisfy(node -> assertThat(getStatus(node).toString()).contains("was removed"));
  }

  @Test
  void nodeThatOnlyTheLostSideAdmittedIsRefused() {
    stopSurvivor();
    SimulatedNode added = fixture.cluster.addNode();
    added.start();
    fixture.cluster.waitUntil("the added node to serve", added::isServing);
    fixture.runFor(10 * SECOND);
    JsonNode expected = recoverWithout(fixture.cluster.getNodes().subList(1, 4));

    added.start();
    fixture.runFor(10 * SECOND);

    assertThat(survivor.getNode().countSessions(false)).isZero();
    assertSameMetadata(expected);
    assertThat(getStatus(added).path("summary").asString()).contains("declared lost");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostNodesNeverAcceptWritesAfterTheSurvivorWasReplaced(boolean isAddressReused) {
    stopSurvivor();
    recoverWithout(lostNodes);
    List<SimulatedNode> added = Stream.generate(fixture.cluster::addNode).limit(3).toList();
    added.forEach(SimulatedNode::start);
    fixture.runFor(10 * SECOND);
    survivor.wipe();
    if (isAddressReused) {
      survivor.start();
    } else {
      setLostJoinNodes(added);
    }
    fixture.runFor(10 * SECOND);

    assertLostNodesStop();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostNodesNeverAcceptWritesBesideASurvivorWithANewJoinList(boolean usesNewNode) {
    stopSurvivor();
    recoverWithout(lostNodes);
    survivor.kill();
    SimulatedNode added = fixture.cluster.addNode();
    survivor.setJoinNodes(List.of(survivor, added));
    survivor.start();
    fixture.runFor(10 * SECOND);

    added.setJoinNodes(List.of(survivor));
    added.start();
    fixture.runFor(10 * SECOND);
    setLostJoinNodes(List.of(usesNewNode ? added : survivor));

    assertLostNodesStop();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersStopLostNodesThatKnowNoneOfTheirAddresses(boolean isRemovedByOperator) {
    stopSurvivor();
    lostNodes.forEach(SimulatedNode::kill);
    SimulatedNode moved = recoverAtNewAddress(fixture.cluster.getIdentity());
    // The replacements take over the replicas, which deletes the lost nodes' records.
    for (SimulatedNode added : Stream.generate(fixture.cluster::addNode).limit(2).toList()) {
      added.setJoinNodes(List.of(moved));
      added.start();
    }
    fixture.pollCommand(moved, "status", "{}", "healthy");
    assertThat(getStatus(moved).path("nodes")).hasSize(3);
    for (SimulatedNode node : isRemovedByOperator ? lostNodes : List.<SimulatedNode>of()) {
      var client =
          fixture.cluster.addClient(builder -> builder.servers(moved.getAddress())).client();
      fixture.cluster.waitFor(client.admin("remove", "{\"node\":\"" + node.getAddress() + "\"}"));
    }

    lostNodes.forEach(SimulatedNode::start);
    fixture.runFor(3 * SECOND);

    assertThat(lostNodes)
        .allMatch(node -> ControlFixture.getView(node).isAcceptingWrites() == isRemovedByOperator);
    assertThat(fixture.getCount("cluster.lost_node_found") == 0).isEqualTo(isRemovedByOperator);
  }

  @Test
  void recoveredCopyDoesNotStopItsOriginal() {
    stopSurvivor();
    recoverAtNewAddress(fixture.cluster.createCopyIdentity());
    fixture.runFor(10 * SECOND);

    assertThat(lostNodes).allMatch(node -> ControlFixture.getView(node).isAcceptingWrites());
    assertThat(fixture.getCount("cluster.lost_node_found")).isZero();
  }

  private SimulatedNode recoverAtNewAddress(ClusterIdentity identity) {
    SimulatedNode moved = fixture.cluster.addNode();
    moved.getDisk().getStorage().restore(survivor.getDisk().getStorage());
    moved.setCluster(identity);
    moved.setClusterSetting(identity);
    moved.setJoinNodes(List.of(moved, survivor));
    moved.start();
    fixture.pollCommand(moved, "recover", RECOVER, "done");
    return moved;
  }

  private void assertLostNodesStop() {
    lostNodes.forEach(SimulatedNode::start);

    BooleanSupplier isAcceptingWrites =
        () ->
            lostNodes.stream()
                .anyMatch(
                    node -> node.isServing() && ControlFixture.getView(node).isAcceptingWrites());
    assertThat(fixture.cluster.getScheduler().runUntil(isAcceptingWrites, 10 * SECOND)).isFalse();
    assertThat(lostNodes)
        .allSatisfy(node -> assertThat(getStatus(node).toString()).contains("was removed"));
  }

  /** The lost nodes also list each other, because a list without a stored member is refused. */
  private void setLostJoinNodes(List<SimulatedNode> members) {
    List<SimulatedNode> joinNodes = Stream.concat(members.stream(), lostNodes.stream()).toList();
    lostNodes.forEach(node -> node.setJoinNodes(joinNodes));
  }

  private void stopSurvivor() {
    fixture.commitRecords();
    fixture.runFor(SECOND);
    survivor.kill();
  }

  private JsonNode recoverWithout(List<SimulatedNode> stoppedNodes) {
    stoppedNodes.forEach(SimulatedNode::kill);
    survivor.start();
    fixture.pollCommand(survivor, "recover", RECOVER, "done");
    fixture.runFor(5 * SECOND);
    return getStatus(survivor);
  }

  private void assertSameMetadata(JsonNode expected) {
    assertThat(getStatus(survivor).path("metadata_version"))
        .isEqualTo(expected.path("metadata_version"));
    SimulatedNode replacement = fixture.cluster.addNode();
    replacement.setJoinNodes(List.of(survivor));
    replacement.start();
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
  }

  private JsonNode getStatus(SimulatedNode node) {
    return fixture.runCommand(node, "status", "{}");
  }
}
