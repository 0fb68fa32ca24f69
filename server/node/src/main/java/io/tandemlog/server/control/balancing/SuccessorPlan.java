package io.tandemlog.server.control.balancing;

import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;

/**
 * Divides a node's partitions evenly among their other replicas. Each loop computes the plan for
 * the whole node. It includes the partitions that prefer the node and have already left, so the
 * loops agree although their routes lag behind each other's transfers.
 */
final class SuccessorPlan {
  private SuccessorPlan() {}

  /**
   * Returns the successors by partition id.
   *
   * @param nodeOrder sorts better leaders first, and takes precedence over even counts
   */
  static Int2IntMap planSuccessors(LoopView view, Comparator<Integer> nodeOrder) {
    int localId = view.getLocalNodeId();
    List<Placement> placements =
        view.getMetadata().placements().stream()
            .filter(placement -> placement.groupId() != MessageTargets.CONTROLLER_GROUP)
            .filter(
                placement ->
                    placement.target().getInt(0) == localId
                        || view.getLeader(placement.groupId()) == localId)
            .toList();
    Int2IntOpenHashMap countChanges = new Int2IntOpenHashMap();
    placements.forEach(placement -> countChanges.addTo(view.getLeader(placement.groupId()), -1));
    Int2IntMap successorIds = new Int2IntOpenHashMap();
    for (Placement placement : placements) {
      int successorId =
          placement
              .target()
              .intStream()
              .boxed()
              .filter(id -> id != localId)
              .min(
                  nodeOrder.thenComparingInt(
                      id -> view.getLeaderCount(id) + countChanges.get(id.intValue())))
              .orElse(ClusterView.NO_NODE);
      countChanges.addTo(successorId, 1);
      successorIds.put(placement.groupId(), successorId);
    }
    return successorIds;
  }
}
