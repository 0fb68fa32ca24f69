package io.tandemlog.server.control.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeIds;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.placement.NodeHealth;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * Tells the controller that its sender has a sealed parent, and replicas of both children.
 *
 * @param voterIds those of the sealed parent, or none if the sender's metadata lacks the split, so
 *     that it has built no children
 * @param isParentStalled whether the sender cannot wait for other voters to catch up in the parent:
 *     only the children have had leaders for a while, or it must free the parent's records
 */
public record SplitReport(int parentId, List<Integer> voterIds, boolean isParentStalled) {
  static final MessageType<SplitReport> TYPE =
      MessageType.of(MessageId.SPLIT_REPORT, Lane.CONTROL, SplitReport::read, SplitReport::write);

  /**
   * Returns whether the parent may be retired. Until then a voter that lags catches up in the
   * parent and builds its own children. Afterwards it needs snapshots of them.
   */
  boolean canFinish(IntSet reporterIds, ClusterMetadata metadata, NodeHealth health) {

    long reporterCount =
        voterIds.stream()
            .filter(id -> reporterIds.contains((int) id) && !metadata.isRetired(id))
            .count();
    return 2 * reporterCount > voterIds.size()
        && voterIds.stream()
            .mapToInt(id -> id)
            .allMatch(
                id ->
                    isParentStalled
                        || reporterIds.contains(id)
                        || metadata.isLost(id)
                        || (isLeaving(id, metadata) && !health.isUp(id)));
  }

  private boolean isLeaving(int nodeId, ClusterMetadata metadata) {
    NodeRecord node = metadata.getNode(nodeId);
    return node == null
        || node.state().mustMoveReplicas()
        || !metadata.getPlacement(parentId).target().contains(nodeId);
  }

  private static SplitReport read(ByteBuf input) {
    return new SplitReport(Wire.readVarintAsInt(input), NodeIds.read(input), input.readBoolean());
  }

  private void write(ByteBuf output) {
    Wire.writeVarint(output, parentId);
    NodeIds.write(output, voterIds);
    output.writeBoolean(isParentStalled);
  }
}
