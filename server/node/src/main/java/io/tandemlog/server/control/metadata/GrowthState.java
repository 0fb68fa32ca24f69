package io.tandemlog.server.control.metadata;

import io.tandemlog.server.kernel.schema.GrowthStateProto;

/**
 * What the controller remembers in order to follow changes of the cluster's size.
 *
 * @param foundingNodeCount the nodes for which {@code init} has chosen the partitions
 * @param foundingLoopCount the loops of the node that ran {@code init}, or 0 if that is unknown
 * @param settledLayoutId a hash of the nodes and the partition count for which the controller has
 *     restored the ring of replica sets, or has found that unnecessary
 * @param isRestoringRing whether it has started to restore that ring, and has not finished
 */
public record GrowthState(
    int foundingNodeCount, int foundingLoopCount, long settledLayoutId, boolean isRestoringRing) {
  /** The state of a cluster that release 0.2.0 or an earlier one has created. */
  static final GrowthState UNKNOWN = new GrowthState(0, 0, 0, false);

  public GrowthState withRestoringRing() {
    return new GrowthState(foundingNodeCount, foundingLoopCount, settledLayoutId, true);
  }

  public GrowthState withSettledLayout(long layoutId) {
    return new GrowthState(foundingNodeCount, foundingLoopCount, layoutId, false);
  }

  static GrowthState fromProto(GrowthStateProto proto) {
    return new GrowthState(
        proto.getFoundingNodeCount(),
        proto.getFoundingLoopCount(),
        proto.getSettledLayoutId(),
        proto.getIsRestoringRing());
  }

  GrowthStateProto toProto() {
    return GrowthStateProto.newBuilder()
        .setFoundingNodeCount(foundingNodeCount)
        .setFoundingLoopCount(foundingLoopCount)
        .setSettledLayoutId(settledLayoutId)
        .setIsRestoringRing(isRestoringRing)
        .build();
  }
}
