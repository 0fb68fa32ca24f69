package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.MissingObjectException;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.TruncatedObjectException;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.storage.KeyValueReader;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A few of the objects that each of a node's replicas refers to. A wrong location has them only for
 * the partitions that no other node has led. The methods block.
 */
record ObjectSample(List<Set<ArchivedObject>> objectsByPartition) {
  private static final int MAX_PARTITION_COUNT = 32;
  private static final int MAX_OBJECTS_PER_PARTITION = 4;

  static ObjectSample readFrom(KeyValueReader tables, int[] partitionIds) {
    return new ObjectSample(
        Arrays.stream(partitionIds)
            .mapToObj(id -> readObjects(tables, id))
            .filter(objects -> !objects.isEmpty())
            .limit(MAX_PARTITION_COUNT)
            .toList());
  }

  /** Returns whether {@code store} has all sampled objects of more than half of the partitions. */
  boolean matchesStore(ObjectStore store, ClusterIdentity cluster) {
    long matchCount =
        objectsByPartition.stream()
            .filter(
                objects ->
                    objects.stream()
                        .allMatch(
                            object -> hasObject(store, ArchiveNames.getName(cluster, object))))
            .count();
    return 2 * matchCount > objectsByPartition.size();
  }

  private static Set<ArchivedObject> readObjects(KeyValueReader tables, int partitionId) {
    Set<ArchivedObject> objects = new LinkedHashSet<>();
    new UploadTable(tables, partitionId)
        .readFirstEntry()
        .ifPresent(entry -> objects.add(entry.upload().getObject()));
    new IndexWalk(
            tables,
            partitionId,
            (_, chunk, liveOffset) -> {
              if (chunk.isArchived()
                  && liveOffset < chunk.getEndOffset()
                  && objects.size() < MAX_OBJECTS_PER_PARTITION) {
                objects.add(chunk.getObject());
              }
              return true;
            })
        .visitPage();
    return objects;
  }

  /** An empty object counts. */
  static boolean hasObject(ObjectStore store, String name) {
    try {
      store.readRange(name, 0, 1);
      return true;
    } catch (TruncatedObjectException _) {
      return true;
    } catch (MissingObjectException _) {
      return false;
    }
  }
}
