package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.memory.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first node of a cluster of three starts on a disk from the time when it was alone. */
class OnlyVoterRollbackTest {
  private final ControlFixture fixture =
      new ControlFixture(
          SimulatedCluster.start(1, ClusterSettings.createDefault(1, 2).withReplicaCount(3)));
  private final SimulatedNode first = fixture.cluster.getNode(0);
  private final List<SimulatedNode> peers;

  OnlyVoterRollbackTest() {
    fixture.commitRecords();
    fixture.runFor(SECOND);
    MemoryStorage backup = first.getDisk().getStorage().copy();
    peers = List.of(fixture.cluster.addNode(), fixture.cluster.addNode());
    peers.forEach(SimulatedNode::start);
    fixture.runFor(5 * SECOND);
    assertThat(fixture.runCommand(peers.getFirst(), "status", "{}").path("summary").asString())
        .contains("host0:7400 is the only member, and its --join names no other node");
    first.kill();
    first.setJoinNodes(peers);
    first.start();
    fixture.runFor(10 * SECOND);
    assertThat(fixture.findPartitions(partition -> partition.path("replicas").size() == 3))
        .hasSize(2);
    fixture.commitRecords();
    fixture.runFor(2 * SECOND);
    first.kill();
    first.getDisk().getStorage().restore(backup);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchesUpFromRunningPeers(boolean isRebooted) {
    if (isRebooted) {
      first.powerOff();
    }
    fixture.runFor(30 * SECOND);
    first.start();

    fixture.commitRecords();
    assertClusterIntact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForStoppedPeersThatItsContinuityFileOrJoinListShows(boolean isRebooted) {
    peers.forEach(SimulatedNode::kill);
    if (isRebooted) {
      first.powerOff();
    } else {
      first.setJoinNodes(List.of(first));
    }
    first.start();
    fixture.runFor(20 * SECOND);

    assertThat(fixture.cluster.findLeader(0)).isNull();
    assertThat(fixture.getStatus().path("summary").asString())
        .contains(isRebooted ? "may predate" : "trust-disk");
    peers.forEach(SimulatedNode::start);
    assertClusterIntact();
  }

  @Test
  void fileCopyWithItsOldJoinListDoesNotStart() {
    peers.forEach(SimulatedNode::kill);
    first.powerOff();
    MemoryStorage storage = first.getDisk().getStorage();
    storage.restoreFiles(storage.copy());
    first.setJoinNodes(List.of(first));

    assertThat(first.awaitStartRefusal()).contains("would serve alone");
    first.setJoinNodes(peers);
    fixture.cluster.getNodes().forEach(SimulatedNode::start);
    assertClusterIntact();
  }

  @ParameterizedTest
  @ValueSource(strings = {"recover", "trust-disk"})
  void servesAloneOnceTheLossIsAccepted(String command) {
    peers.forEach(fixture.cluster::retireNode);
    first.setJoinNodes(List.of(first));
    first.start();
    fixture.runFor(5 * SECOND);
    assertThat(fixture.cluster.findLeader(0)).isNull();

    fixture.runCommand(first, command, "{\"all\":true,\"accept_data_loss\":true}");

    fixture.forgetLastCommit();
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
  }

  private void assertClusterIntact() {
    fixture.runFor(5 * SECOND);
    assertThat(fixture.waitUntilHealthy().path("nodes")).hasSize(3);
    fixture.assertAllRecordsRemain();
    fixture.cluster.waitUntilQuiescent();
  }
}
