package io.tandemlog.server.control.context;

import io.tandemlog.server.kernel.schema.NodeDescriptionProto;

/**
 * What a node states about itself.
 *
 * @param diskId a random number that is written to an empty disk before anything else
 * @param zone the failure domain, or empty
 */
public record NodeDescription(long diskId, String address, String zone) {
  public static NodeDescription fromProto(NodeDescriptionProto proto) {
    return new NodeDescription(proto.getDiskId(), proto.getAddress(), proto.getZone());
  }

  public NodeDescriptionProto toProto() {
    return NodeDescriptionProto.newBuilder()
        .setDiskId(diskId)
        .setAddress(address)
        .setZone(zone)
        .build();
  }
}
