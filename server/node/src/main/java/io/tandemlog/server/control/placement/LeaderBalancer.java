package io.tandemlog.server.control.placement;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataEditor;
import io.tandemlog.server.control.metadata.Placement;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Evens out the counts of preferred leaders by reordering targets, which moves no data.
 *
 * <p>Leadership can pass only within a group, so a swap between two nodes can stop at a gradient
 * along the ring. A breadth-first search for a chain of swaps reaches the most even distribution.
 */
final class LeaderBalancer {
  private static final int MAX_CHAINS_PER_PLAN = 16;

  private LeaderBalancer() {}

  static void balanceLeaders(MetadataEditor editor) {
    int chainCount = 0;
    while (chainCount < MAX_CHAINS_PER_PLAN && tryShiftOneLeader(editor)) {
      chainCount++;
    }
  }

  private static boolean tryShiftOneLeader(MetadataEditor editor) {
    ClusterMetadata metadata = editor.getResult();
    List<List<Placement>> led = new ArrayList<>();
    for (int nodeId = 0; nodeId < metadata.nextNodeId(); nodeId++) {
      led.add(new ArrayList<>());
    }
    for (Placement placement : metadata.listPartitionPlacements()) {
      led.get(placement.target().getInt(0)).add(placement);
    }
    List<Integer> sourceIds = new ArrayList<>(metadata.nodes().keySet());
    sourceIds.sort(Comparator.comparingInt(id -> -led.get(id).size()));
    // What a busier source reached without success is of no use to a later source either.
    BitSet visited = new BitSet();
    Placement[] reachedThrough = new Placement[metadata.nextNodeId()];
    for (int sourceId : sourceIds) {
      ArrayDeque<Integer> queue = new ArrayDeque<>();
      if (!visited.get(sourceId)) {
        visited.set(sourceId);
        queue.add(sourceId);
      }
      while (!queue.isEmpty()) {
        int nodeId = queue.remove();
        if (led.get(nodeId).size() + 1 < led.get(sourceId).size()) {
          applyChain(editor, reachedThrough, sourceId, nodeId);
          return true;
        }
        for (Placement placement : led.get(nodeId)) {
          for (int memberId : placement.target().toIntArray()) {
            if (!visited.get(memberId)) {
              visited.set(memberId);
              reachedThrough[memberId] = placement;
              queue.add(memberId);
            }
          }
        }
      }
    }
    return false;
  }

  private static void applyChain(
      MetadataEditor editor, Placement[] reachedThrough, int sourceId, int lastId) {
    for (int nodeId = lastId; nodeId != sourceId; ) {
      Placement placement = reachedThrough[nodeId];
      IntList target = new IntArrayList(placement.target());
      target.rem(nodeId);
      target.add(0, nodeId);
      editor.setTarget(placement.groupId(), target);
      nodeId = placement.target().getInt(0);
    }
  }
}
