package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecordCountTest {
  @Test
  void onlyTheLeaderCountsRecordsForTheMetrics() {
    Scenario replicated = Scenario.startCluster(3, 1);
    replicated.commit(replicated.connectClient(), Scenario.appendToAll("text", "stream"));
    replicated.runFor(SECOND);

    assertThat(replicated.cluster.getNodes())
        .map(node -> node.getDataPlane(0).getLeaderRecordCount(0))
        .containsExactlyInAnyOrder(1L, 0L, 0L);
  }
}
