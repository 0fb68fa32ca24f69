package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.memory.MemoryStorage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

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

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void adviceEndsTheWaitAfterSuccessiveUnmountedStarts(boolean mountsBothFirst, boolean reboots) {
    for (int delayMillis = 100; delayMillis <= 1000; delayMillis += 100) {
      ControlFixture fixture = startCluster(delayMillis, 3, 24);
      fixture.commitRecords();
      List<SimulatedNode> nodes = fixture.cluster.getNodes().subList(1, 3);
      // A volume that the cluster has replaced completely is set aside when it returns.
      nodes.forEach(SimulatedNode::allowQuarantine);
      Map<SimulatedNode, MemoryStorage> hiddenDisks = new HashMap<>();
      for (SimulatedNode node : nodes) {
        swapDisk(node, hiddenDisks, reboots);
        fixture.runFor(delayMillis * MILLISECOND);
      }
      fixture.runFor(10 * SECOND);
      if (mountsBothFirst && fixture.getNodeFields("id").containsAll(List.of(2, 3))) {
        nodes.forEach(node -> swapDisk(node, hiddenDisks, reboots));
      }

      for (int step = 0; step < 4; step++) {
        fixture.runFor(10 * SECOND);
        findAdvisedNodes(fixture).forEach(node -> swapDisk(node, hiddenDisks, reboots));
      }

      fixture.waitUntilHealthy();
      fixture.assertAllRecordsRemain();
    }
  }

  private static List<SimulatedNode> findAdvisedNodes(ControlFixture fixture) {
    JsonNode status = fixture.getStatus();
    Matcher advice =
        Pattern.compile("(?:data of|reconnect) nodes? (\\d+(, \\d+)*)")
            .matcher(status.path("summary").asString());
    List<String> advisedIds = advice.find() ? List.of(advice.group(1).split(", ")) : List.of();
    List<String> addresses =
        status
            .path("nodes")
            .valueStream()
            .filter(member -> advisedIds.contains(member.path("id").asString()))
            .map(member -> member.path("address").asString())
            .toList();
    // A member counts as down while the empty node at its address has not been admitted.
    if (!advisedIds.isEmpty() && advice.group().startsWith("reconnect")) {
      assertThat(status.path("nodes"))
          .as(status.path("summary").asString())
          .filteredOn(member -> member.path("state").asString().equals("up"))
          .noneMatch(member -> addresses.contains(member.path("address").asString()));
    }
    return fixture.cluster.getNodes().stream()
        .filter(node -> addresses.contains(node.getAddress()))
        .toList();
  }

  /** Restarts a node on its mount point if it ran on its volume, and the reverse. */
  private static void swapDisk(
      SimulatedNode node, Map<SimulatedNode, MemoryStorage> hiddenDisks, boolean reboots) {
    if (reboots) {
      node.powerOff();
    } else {
      node.kill();
    }
    MemoryStorage hidden = hiddenDisks.put(node, node.getDisk().getStorage().copy());
    if (hidden == null) {
      node.wipe();
    } else {
      node.getDisk().getStorage().restore(hidden);
    }
    node.start();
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
