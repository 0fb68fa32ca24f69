package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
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

    assertSameMetadata(expected);
    assertThat(survivor.getNode().countSessions(false)).isZero();
    assertThat(getStatus(added).path("summary").asString()).contains("declared lost");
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
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
  }

  private JsonNode getStatus(SimulatedNode node) {
    return fixture.runCommand(node, "status", "{}");
  }
}
