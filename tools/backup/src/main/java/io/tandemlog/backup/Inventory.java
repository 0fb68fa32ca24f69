package io.tandemlog.backup;

import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.HistoryMark;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.archive.schema.PartitionBackup;
import io.tandemlog.archive.store.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a new backup can reuse: the last backup's objects, and those of interrupted attempts. */
final class Inventory {
  /** It is empty, and has the number 0, if the target has no backup. */
  final BackupManifest lastBackup;

  private final SortedMap<String, Long> sizes;
  private final Map<Integer, PartitionBackup> lastPartitions = new HashMap<>();

  /** By partition and name, the stored objects of records whose predecessors are all stored. */
  private final Map<Integer, NavigableMap<String, ObjectReference>> recordObjects = new HashMap<>();

  /** Blocks. */
  Inventory(BackupTarget target, String clusterId) {
    lastBackup = target.readLastManifest(clusterId);
    sizes = target.listObjects();
    sizes.keySet().removeAll(target.listDamagedObjects());
    for (PartitionBackup partition : lastBackup.getPartitionsList()) {
      lastPartitions.put(partition.getPartitionId(), partition);
      partition.getRecordObjectsList().stream()
          .filter(this::isStored)
          .forEachOrdered(this::addRecordObject);
    }
    sizes.forEach(
        (name, size) -> {
          if (BackupTarget.getNumber(name) > lastBackup.getNumber()) {
            addUnlistedObject(target.store(), name, size, clusterId);
          }
        });
  }

  /** Returns every object that the new backup may reuse. */
  List<ObjectReference> listReusableObjects() {
    List<ObjectReference> objects = new ArrayList<>();
    recordObjects.values().forEach(chain -> objects.addAll(chain.values()));
    for (PartitionBackup partition : lastBackup.getPartitionsList()) {
      partition.getKeyObjectsList().stream().filter(this::isStored).forEach(objects::add);
    }
    return objects;
  }

  /** Returns the newest chain of record objects that belongs to the partition's {@code history}. */
  List<ObjectReference> findRecordChain(int partitionId, List<HistoryMark> history) {
    NavigableMap<String, ObjectReference> objects = getRecordObjects(partitionId);
    ObjectReference object =
        objects.reversed().values().stream()
            .filter(candidate -> containsMark(history, candidate.getSummary().getHistory()))
            .findFirst()
            .orElse(null);
    List<ObjectReference> chain = new ArrayList<>();
    for (; object != null; object = objects.get(object.getSummary().getPreviousName())) {
      chain.add(object);
    }
    return chain.reversed();
  }

  /** Returns the objects with all keys up to the last backup's timestamp, or null. */
  @Nullable List<ObjectReference> findKeyObjects(int partitionId, List<HistoryMark> history) {
    PartitionBackup last = lastPartitions.get(partitionId);
    return last != null
            && containsMark(history, last.getHistory())
            && last.getKeyObjectsList().stream().allMatch(this::isStored)
        ? last.getKeyObjectsList()
        : null;
  }

  private void addUnlistedObject(ObjectStore store, String name, long size, String clusterId) {
    try {
      ObjectReference object = ArchiveFormat.readReference(store, name, size);
      if (object.getSummary().getRecordBytes() > 0
          && object.getSummary().getClusterId().equals(clusterId)) {
        addRecordObject(object);
      }
    } catch (DamagedObjectException _) {
      // No backup refers to it, and its records are exported again.
    }
  }

  private void addRecordObject(ObjectReference object) {
    Map<String, ObjectReference> objects = getRecordObjects(object.getSummary().getPartitionId());
    String previousName = object.getSummary().getPreviousName();
    if (previousName.isEmpty() || objects.containsKey(previousName)) {
      objects.put(object.getName(), object);
    }
  }

  private NavigableMap<String, ObjectReference> getRecordObjects(int partitionId) {
    return recordObjects.computeIfAbsent(partitionId, _ -> new TreeMap<>());
  }

  private boolean isStored(ObjectReference object) {
    return BackupTarget.hasSize(object, sizes);
  }

  static boolean containsMark(List<HistoryMark> history, HistoryMark mark) {
    return history.stream()
        .anyMatch(
            end ->
                end.getRecoveryNumber() == mark.getRecoveryNumber()
                    && end.getTimelineId() == mark.getTimelineId()
                    && end.getHashStart() == mark.getHashStart()
                    && end.getHashEnd() == mark.getHashEnd()
                    && end.getEntryIndex() >= mark.getEntryIndex());
  }
}
