package io.tandemlog.server.control.metadata;

import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.kernel.schema.NodeRecordProto;

/**
 * A member of the cluster.
 *
 * @param version the metadata version that last changed this record
 * @param assignedState the state that applies whenever the disk is not displaced
 * @param isUncounted whether the controller has taken the node out of the {@link MemberCount}
 */
public record NodeRecord(
    int id,
    long version,
    NodeState assignedState,
    Presence presence,
    NodeDescription description,
    boolean isUncounted) {
  /** Returns the state in effect. */
  public NodeState state() {
    return presence == Presence.DISPLACED && assignedState != NodeState.RETIRED
        ? NodeState.DISPLACED
        : assignedState;
  }

  /** Returns whether the node is among the members of which half must be reachable. */
  public boolean isCounted() {
    return state().isExpectedUp() && !isUncounted;
  }

  public String getAddress() {
    return description.address();
  }

  public String getZone() {
    return description.zone();
  }

  static NodeRecord fromProto(NodeRecordProto proto) {
    return new NodeRecord(
        proto.getId(),
        proto.getVersion(),
        NodeState.fromProto(proto.getAssignedState()),
        Presence.valueOf(proto.getPresence().name()),
        NodeDescription.fromProto(proto.getDescription()),
        proto.getIsUncounted());
  }

  NodeRecordProto toProto() {
    return NodeRecordProto.newBuilder()
        .setId(id)
        .setVersion(version)
        .setAssignedState(assignedState.toProto())
        .setPresence(NodeRecordProto.Presence.valueOf(presence.name()))
        .setDescription(description.toProto())
        .setIsUncounted(isUncounted)
        .build();
  }
}
