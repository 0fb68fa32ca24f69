package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost tables and power losses during and after splits. */
class SplitDamageTest {
  private final SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(3, 1));
  private final Scenario scenario = split.scenario;
  private final SimulatedCluster cluster = split.cluster;
  private final List<SimulatedNode> nodes = cluster.getNodes();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childrenAreRebuiltFromTheLogsOfTheirAncestors(boolean isWholeStoreLost) {
    splitTwice();
    for (SimulatedNode node : nodes) {
      node.powerOff();
      if (isWholeStoreLost) {
        node.damageStore(new byte[0], StoreKeys.getNodeValuesEnd(), false);
      } else {
        node.damageStore(StoreKeys.getTableStart(3, 0), StoreKeys.getTableStart(4, 0), false);
      }
    }
    nodes.forEach(SimulatedNode::start);

    assertRebuilt();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 120, 220, 330, 450, 560})
  void rebuildContinuesAfterAPowerLoss(int delayMillis) {
    splitTwice();
    for (SimulatedNode node : nodes) {
      node.kill();
      node.damageStore(new byte[0], StoreKeys.getNodeValuesEnd(), false);
    }
    nodes.forEach(SimulatedNode::start);
    split.runUntilCounted("split.ancestor_replayed");
    scenario.runFor(delayMillis * MILLISECOND);
    nodes.forEach(SimulatedNode::powerOff);
    nodes.forEach(SimulatedNode::start);

    assertRebuilt();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 2000, 4000, 8000})
  void oneTrustDiskCoversTheChildrenOfASealedParent(int delayMicros) {
    split.startSplit(0);
    split.runUntilCounted("split.proposed");
    scenario.runFor(delayMicros * 1000L);
    nodes.forEach(SimulatedNode::powerOff);
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    scenario.runFor(5 * SECOND);
    nodes.forEach(node -> node.getDisk().setExtraSyncDelayNanos(200 * MILLISECOND));
    cluster.waitFor(split.client.admin("trust-disk", "{\"all\":true,\"accept_data_loss\":true}"));
    nodes.forEach(node -> node.getDisk().setExtraSyncDelayNanos(0));

    assertThat(scenario.readTexts(SplitScenario.STREAMS.toArray(String[]::new)))
        .hasSameSizeAs(SplitScenario.STREAMS);
  }

  private void splitTwice() {
    split.split(0);
    split.appendToEach("second");
    split.split(1);
    split.appendToEach("third");
    scenario.runFor(2 * cluster.getSettings().replication().checkpointInterval().toNanos());
  }

  private void assertRebuilt() {
    cluster.waitUntil(
        "the repair of the stores",
        () -> nodes.stream().noneMatch(node -> node.getDisk().getStorage().getStore().isDamaged()));
    nodes.forEach(node -> split.assertDataOn(node, "second", "third"));
    assertThat(nodes)
        .noneMatch(node -> SplitScenario.hasReplica(node, 0) || SplitScenario.hasReplica(node, 1))
        .allMatch(node -> node.getDisk().getStorage().getForkFiles().isEmpty());
  }
}
