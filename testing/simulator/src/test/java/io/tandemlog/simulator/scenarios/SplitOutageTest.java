package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fail-fast commit fails as soon as its gateway's view has an outage. */
class SplitOutageTest {
  @Test
  void childThatAwaitsItsFirstLeaderHasNoOutage() {
    SplitScenario splits = new SplitScenario(1, ClusterSettings.createDefault(3, 1));
    SimulatedCluster cluster = splits.cluster;
    splits.scenario.runFor(2 * SECOND);
    List<ClusterView> views =
        cluster.getNodes().stream().map(node -> node.getNode().getClusterView(0)).toList();
    splits.startSplit(0);

    assertThat(
            cluster
                .getScheduler()
                .runUntil(
                    () -> views.stream().anyMatch(SplitOutageTest::hasChildWithoutLeader),
                    10 * SECOND))
        .isTrue();

    assertThat(views)
        .noneMatch(view -> view.getPartitions().getIds().intStream().anyMatch(view::hasOutage));
  }

  private static boolean hasChildWithoutLeader(ClusterView view) {
    return view.getPartitions()
        .getIds()
        .intStream()
        .anyMatch(id -> id != 0 && view.getLeader(id) == ClusterView.NO_NODE);
  }
}
