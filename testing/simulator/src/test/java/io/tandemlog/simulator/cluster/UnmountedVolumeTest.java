package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes start on empty mount points, and later on their volumes. No volume may be quarantined. */
class UnmountedVolumeTest {
  @ParameterizedTest
  @CsvSource({"3,2", "5,2", "6,2", "6,3"})
  void partitionsReturnWithTheVolumes(int nodeCount, int unmountedCount) {
    for (int durationMillis : List.of(300, 600, 900, 1500, 20_000)) {
      ControlFixture fixture = startCluster(durationMillis, nodeCount, 24);
      fixture.commitRecords();
      List<SimulatedNode> nodes =
          fixture.cluster.getNodes().subList(nodeCount - unmountedCount, nodeCount);

      restartWithoutVolumes(nodes);
      fixture.runFor(durationMillis * MILLISECOND);
      restartWithVolumes(nodes);

      List<Integer> originalIds = IntStream.rangeClosed(1, nodeCount).boxed().toList();
      fixture.cluster.waitUntil(
          "only the original nodes", () -> fixture.getNodeFields("id").equals(originalIds));
      fixture.waitUntilHealthy();
      fixture.assertAllRecordsRemain();
    }
  }

  @Test
  void returningVolumeKeepsItsDrainState() {
    ControlFixture fixture = startCluster(1, 6, 12);
    fixture.pollCommand(
        fixture.cluster.getNode(0), "drain", "{\"node\":6,\"leaders_only\":true}", "done");
    List<SimulatedNode> nodes = fixture.cluster.getNodes().subList(4, 6);

    restartWithoutVolumes(nodes);
    fixture.runFor(5 * SECOND);
    assertThat(getNodeState(fixture, 5)).isEqualTo("replaced");
    assertThat(fixture.getStatus().path("summary").asString()).contains("nodes 5, 6", "mount");
    restartWithVolumes(nodes);

    fixture.waitUntilHealthy();
    assertThat(getNodeState(fixture, 5)).isEqualTo("draining");
  }

  private static String getNodeState(ControlFixture fixture, int index) {
    return fixture.getStatus().path("nodes").get(index).path("state").asString();
  }

  private static void restartWithoutVolumes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::unmountVolume);
    nodes.forEach(SimulatedNode::start);
  }

  private static void restartWithVolumes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::mountVolume);
    nodes.forEach(SimulatedNode::start);
  }
}
