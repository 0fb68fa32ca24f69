package io.tandemlog.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class OldDiskFaultsTest {
  @Test
  void cloneOfNodeWithoutIdRemainsAsAnotherMember() {
    SimulatedCluster cluster = SimulatedCluster.start(1, ClusterSettings.createDefault(3, 4));
    RandomGenerator random = cluster.getScheduler().getRandom();
    SimulatedNode original = cluster.addNode();
    original.start();
    cluster.waitUntil("a disk id", () -> original.getDisk().getStorage().readMetadata() != null);
    assertThat(original.readNodeId()).isZero();

    new OldDiskFaults(cluster, random, new TransientFaults(cluster, random)).cloneNode(original);

    cluster.waitUntilNoProblem(new Administrator(cluster)::findStatusProblem);
    assertThat(cluster.getNodes())
        .extracting(SimulatedNode::readNodeId)
        .containsExactlyInAnyOrder(1, 2, 3, 4, 5);
  }
}
