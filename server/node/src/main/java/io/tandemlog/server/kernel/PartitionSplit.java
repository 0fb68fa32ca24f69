package io.tandemlog.server.kernel;

import io.tandemlog.server.kernel.schema.PartitionSplitProto;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The division of one partition into two new ones. See {@code
 * journal/decisions/partition-splits.md}.
 *
 * @param lowerId the child with the hashes below {@code boundary}. The other has the next id.
 * @param range the parent's
 * @param version the metadata version that has started or renewed the split
 */
public record PartitionSplit(
    int parentId, int lowerId, HashRange range, long boundary, long version) {
  public PartitionSplit {
    if (parentId < 0
        || lowerId <= parentId
        || lowerId > PartitionMap.MAX_ID_LIMIT - 2
        || boundary <= range.start()
        || boundary >= range.end()) {
      throw new IllegalArgumentException(
          "partition %d with the range %s cannot split at %d into the ids from %d"
              .formatted(parentId, range, boundary, lowerId));
    }
  }

  public PartitionSplit withVersion(long newVersion) {
    return new PartitionSplit(parentId, lowerId, range, boundary, newVersion);
  }

  public int upperId() {
    return lowerId + 1;
  }

  public IntList listChildIds() {
    return IntList.of(lowerId, upperId());
  }

  public HashRange getChildRange(int childId) {
    return childId == lowerId
        ? new HashRange(range.start(), boundary)
        : new HashRange(boundary, range.end());
  }

  public static PartitionSplit fromProto(PartitionSplitProto proto) {
    return new PartitionSplit(
        proto.getParentId(),
        proto.getLowerId(),
        new HashRange(proto.getHashStart(), proto.getHashEnd()),
        proto.getBoundary(),
        proto.getVersion());
  }

  public PartitionSplitProto toProto() {
    return PartitionSplitProto.newBuilder()
        .setParentId(parentId)
        .setLowerId(lowerId)
        .setHashStart(range.start())
        .setHashEnd(range.end())
        .setBoundary(boundary)
        .setVersion(version)
        .build();
  }
}
