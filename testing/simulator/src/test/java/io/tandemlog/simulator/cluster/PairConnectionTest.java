package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that reaches no majority searches for others, without a second connection to any. */
class PairConnectionTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void membersOfAMinorityShareOneConnection(int seed) {
    SimulatedCluster cluster = startCluster(seed, 5, 4).cluster;
    SimulatedNode joinNode = cluster.getNode(0);
    SimulatedNode caller = cluster.getNode(4);
    cluster.getNetwork().setExtraDelay(caller.getHost(), 5 * MILLISECOND);

    cluster.partition(List.of(joinNode, caller));

    assertThat(measureMaxConnectionCount(cluster, caller, joinNode)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void restartedNodeHasOneConnectionToAPausedPeer(int seed) {
    SimulatedCluster cluster = startCluster(seed, 3, 4).cluster;
    SimulatedNode joinNode = cluster.getNode(0);
    SimulatedNode caller = cluster.getNode(2);
    joinNode.getProcess().pause();
    cluster.getNode(1).kill();
    caller.kill();

    caller.start();

    assertThat(measureMaxConnectionCount(cluster, caller, joinNode)).isEqualTo(1);
    joinNode.getProcess().resume();
    cluster.getScheduler().runFor(2 * SECOND);
    assertThat(caller.getNode().countSessions(false)).isEqualTo(1);
  }

  private static int measureMaxConnectionCount(
      SimulatedCluster cluster, SimulatedNode first, SimulatedNode second) {
    int maxCount = 0;
    for (long nanos = 0; nanos < 20 * SECOND; nanos += MILLISECOND) {
      cluster.getScheduler().runFor(MILLISECOND);
      int count =
          Collections.frequency(
              cluster.getNetwork().getConnectedHosts(first.getHost()), second.getHost());
      maxCount = Math.max(maxCount, count);
    }
    return maxCount;
  }
}
