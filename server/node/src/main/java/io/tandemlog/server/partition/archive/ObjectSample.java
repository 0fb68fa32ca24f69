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
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A few of the objects that each of a node's replicas refers to. A wrong location has them only for
 * the partitions that no other node has led. The methods block.
 *
 * @param indexedObjects those for which this node has given up records, without the uploads that it
 *     has not verified
 */
record ObjectSample(
    List<Set<ArchivedObject>> objectsByPartition, Set<ArchivedObject> indexedObjects) {
  static final ObjectSample EMPTY = new ObjectSample(List.of(), Set.of());

  private static final int MAX_PARTITION_COUNT = 32;
  private static final int MAX_OBJECTS_PER_PARTITION = 4;

  static ObjectSample readFrom(KeyValueReader tables, int[] partitionIds) {
    List<Set<ArchivedObject>> objectsByPartition = new ArrayList<>();
    Set<ArchivedObject> indexedObjects = new LinkedHashSet<>();
    for (int i = 0;
        i < partitionIds.length && objectsByPartition.size() < MAX_PARTITION_COUNT;
        i++) {
      Set<ArchivedObject> objects = readIndexedObjects(tables, partitionIds[i]);
      indexedObjects.addAll(objects);
      new UploadTable(tables, partitionIds[i])
          .readFirstEntry()
          .ifPresent(entry -> objects.add(entry.upload().getObject()));
      if (!objects.isEmpty()) {
        objectsByPartition.add(objects);
      }
    }
    return new ObjectSample(objectsByPartition, indexedObjects);
  }

  /** Returns whether there are {@code indexedObjects}, and {@code store} has none of them. */
  boolean isMissingFrom(ObjectStore store, ClusterIdentity cluster) {
    return !indexedObjects.isEmpty()
        && indexedObjects.stream()
            .noneMatch(object -> hasObject(store, ArchiveNames.getName(cluster, object)));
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

  private static Set<ArchivedObject> readIndexedObjects(KeyValueReader tables, int partitionId) {
    Set<ArchivedObject> objects = new LinkedHashSet<>();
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
