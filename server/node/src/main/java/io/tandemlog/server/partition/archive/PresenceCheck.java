package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.partition.index.ArchiveNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Checks that a leader's objects exist in the directories that a sweep does not list. After a
 * split, the swept directory can have the last copy of a record whose object is missing in an
 * ancestor's. One instance lives for one term.
 */
final class PresenceCheck {
  private final ArchiveService service;
  private final ReplicaArchive owner;

  /** A complete directory is listed no more often than its own sweeps list it. */
  private final Map<String, Long> nextListingNanos = new HashMap<>();

  PresenceCheck(ArchiveService service, ReplicaArchive owner) {
    this.service = service;
    this.owner = owner;
  }

  /** {@code onChecked} gets false if one of {@code objects} is missing or a listing has failed. */
  void checkObjects(Set<ArchivedObject> objects, Consumer<Boolean> onChecked) {
    ClusterIdentity cluster = service.context.cluster().getCluster();
    long startNanos = service.context.loop().getNanos();
    Map<String, List<ArchivedObject>> objectsByDirectory =
        objects.stream()
            .collect(
                Collectors.groupingBy(
                    object -> ArchiveNames.getDirectory(cluster, object),
                    TreeMap::new,
                    Collectors.toList()));
    nextListingNanos.values().removeIf(nanos -> startNanos - nanos >= 0);
    objectsByDirectory.keySet().removeAll(nextListingNanos.keySet());
    if (objectsByDirectory.isEmpty()) {
      onChecked.accept(true);
      return;
    }
    service.callArchive(
        store -> countCompleteDirectories(store, cluster, objectsByDirectory),
        objectCounts -> {
          objectCounts.forEach(
              (directory, count) ->
                  nextListingNanos.put(
                      directory, startNanos + count * ArchiveSweeper.PAUSE_NANOS_PER_OBJECT));
          boolean isComplete = objectCounts.size() == objectsByDirectory.size();
          if (!isComplete) {
            owner.reportMissingObject();
          }
          onChecked.accept(isComplete);
        },
        _ -> onChecked.accept(false));
  }

  /** Returns the size of the listing of each directory that has all its objects. Blocks. */
  private static Map<String, Integer> countCompleteDirectories(
      ObjectStore store,
      ClusterIdentity cluster,
      Map<String, List<ArchivedObject>> objectsByDirectory) {
    Map<String, Integer> objectCounts = new TreeMap<>();
    objectsByDirectory.forEach(
        (directory, objects) -> {
          Set<String> names = store.listObjects(directory).keySet();
          if (objects.stream()
              .allMatch(object -> names.contains(ArchiveNames.getName(cluster, object)))) {
            objectCounts.put(directory, names.size());
          }
        });
    return objectCounts;
  }
}
