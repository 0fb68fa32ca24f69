package io.tandemlog.server.kernel;

import io.tandemlog.server.kernel.schema.ArchiveIdProto;

/**
 * The random id of a cluster's archive, which names an object in it.
 *
 * @param incarnationId that of the cluster that has committed it. A copy commits an id of its own.
 */
public record ArchiveId(long incarnationId, long value) {
  public static final ArchiveId NONE = new ArchiveId(0, 0);

  public static ArchiveId fromProto(ArchiveIdProto proto) {
    return new ArchiveId(proto.getIncarnationId(), proto.getValue());
  }

  public ArchiveIdProto toProto() {
    return ArchiveIdProto.newBuilder().setIncarnationId(incarnationId).setValue(value).build();
  }

  public boolean isCommittedBy(long clusterIncarnationId) {
    return value != 0 && incarnationId == clusterIncarnationId;
  }
}
