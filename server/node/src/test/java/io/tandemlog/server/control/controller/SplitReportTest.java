package io.tandemlog.server.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.placement.InitialPlacement;
import io.tandemlog.server.control.placement.NodeHealth;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.PartitionMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitReportTest {
  private static final List<Integer> VOTER_IDS = List.of(1, 2, 3);
  private static final ClusterMetadata METADATA =
      InitialPlacement.createMetadata(
          1,
          VOTER_IDS.stream().map(id -> new NodeDescription(id, "host-" + id, "")).toList(),
          PartitionMap.createUniform(1),
          3,
          1,
          FormatLevel.RELEASE_0_3_1);
  private static final NodeHealth ALL_UP =
      new NodeHealth() {
        @Override
        public boolean isUp(int nodeId) {
          return true;
        }

        @Override
        public boolean isLost(int nodeId) {
          return false;
        }
      };

  @Test
  void parentStaysWhileAVoterCanCatchUpInIt() {
    SplitReport report = new SplitReport(0, VOTER_IDS, /* isParentStalled= */ false);

    assertThat(report.canFinish(IntSet.of(1, 2), METADATA, ALL_UP)).isFalse();
    assertThat(report.canFinish(IntSet.of(1, 2, 3), METADATA, ALL_UP)).isTrue();
  }

  @Test
  void stalledParentIsRetiredOnceAMajorityHasTheChildren() {
    SplitReport report = new SplitReport(0, VOTER_IDS, /* isParentStalled= */ true);

    assertThat(report.canFinish(IntSet.of(1), METADATA, ALL_UP)).isFalse();
    assertThat(report.canFinish(IntSet.of(1, 2), METADATA, ALL_UP)).isTrue();
  }
}
