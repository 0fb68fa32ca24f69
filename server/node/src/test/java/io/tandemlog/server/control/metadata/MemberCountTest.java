package io.tandemlog.server.control.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.placement.InitialPlacement;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Enumerates every cut, every set of nodes that was uncounted before it, and the controller on
 * either side. Only node 1 has a placement, so that the controller may take out as many nodes as
 * possible.
 */
class MemberCountTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8})
  void noPlanTurnsAMinorityIntoAMajority(int nodeCount) {
    ClusterMetadata initial = createMetadata(nodeCount);
    for (int deadMask = 0; deadMask < 1 << nodeCount; deadMask += 2) {
      IntPredicate isRunning = createSide(~deadMask);
      ClusterMetadata before = planOn(initial, isRunning);
      for (int sideMask = 1; sideMask < 1 << nodeCount; sideMask += 2) {
        IntPredicate controllerSide = createSide(sideMask).and(isRunning);
        IntPredicate otherSide = createSide(~sideMask).and(isRunning);
        ClusterMetadata after = planOn(planOn(before, controllerSide), controllerSide);

        assertThat(isMinority(after, controllerSide)).isEqualTo(isMinority(before, controllerSide));
        assertThat(isMinority(after, otherSide) || !isMinority(before, otherSide)).isTrue();
      }
    }
  }

  @Test
  void cancelledDrainCountsANodeOnlyOnceItIsUp() {
    IntPredicate onlyFirstNode = id -> id == 1;
    MetadataEditor editor = new MetadataEditor(createMetadata(3));
    IntList.of(2, 3).forEach(id -> editor.setNodeState(id, NodeState.DRAINING));
    editor.updateCountedNodes(_ -> true);
    IntList.of(2, 3).forEach(id -> editor.setNodeState(id, NodeState.ACTIVE));

    editor.updateCountedNodes(onlyFirstNode);
    assertThat(isMinority(editor.getResult(), onlyFirstNode)).isFalse();

    editor.updateCountedNodes(_ -> true);
    assertThat(editor.getResult().nodes().values()).allMatch(NodeRecord::isCounted);
  }

  private static IntPredicate createSide(int mask) {
    return id -> (mask >> (id - 1) & 1) == 1;
  }

  private static boolean isMinority(ClusterMetadata metadata, IntPredicate side) {
    return MemberCount.countMembers(metadata, side).isMinority();
  }

  /**
   * Returns the metadata once all nodes outside {@code side} have been down for the rebuild delay.
   */
  private static ClusterMetadata planOn(ClusterMetadata metadata, IntPredicate side) {
    MetadataEditor editor = new MetadataEditor(metadata);
    metadata.nodes().values().stream()
        .filter(node -> !side.test(node.id()))
        .forEach(editor::markLongDown);
    editor.updateCountedNodes(side);
    return editor.getResult();
  }

  private static ClusterMetadata createMetadata(int nodeCount) {
    MetadataEditor editor =
        new MetadataEditor(
            InitialPlacement.createMetadata(
                1,
                IntStream.rangeClosed(1, nodeCount)
                    .mapToObj(id -> new NodeDescription(id, "host" + id + ":7400", ""))
                    .toList(),
                PartitionMap.createUniform(1),
                1,
                1,
                FormatLevel.RELEASE_0_3_1));
    for (int groupId : IntList.of(0, MessageTargets.CONTROLLER_GROUP)) {
      editor.setTarget(groupId, IntList.of(1));
      editor.finishMove(groupId, editor.getResult().version());
    }
    return editor.getResult();
  }
}
