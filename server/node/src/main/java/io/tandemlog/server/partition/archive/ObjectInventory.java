package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.storage.KeyValueReader;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the objects that a partition's stored index refers to with the archive's listings. One
 * thread at a time uses it.
 */
final class ObjectInventory {
  static final String UNKNOWN_NEED_PROBLEM =
      "may still need objects of the original cluster; keep its subdirectory in the archive";

  private final ClusterIdentity cluster;
  private final HashRange range;
  private final IndexWalk walk;

  /** Null once it is scanned. */
  private @Nullable UploadTable uploads;

  /** For each object, one of its untrimmed records. */
  private final Map<ArchivedObject, Sample> referencedObjects = new LinkedHashMap<>();

  private final Map<ArchivedObject, Sample> missingObjects = new LinkedHashMap<>();

  /** The listed objects that have a substitute, because a follower cannot read them. */
  private final Set<ArchivedObject> substitutedObjects = new LinkedHashSet<>();

  private final SortedMap<String, Long> unreferencedSizes = new TreeMap<>();
  private long chunkCount;
  private long foreignCount;

  /** Whether the index may still get references to objects of the cluster's original. */
  private boolean hasForeignUploads;

  private record Sample(StreamName stream, long offset) {}

  ObjectInventory(KeyValueReader store, int partitionId, ClusterIdentity cluster, HashRange range) {
    this.cluster = cluster;
    this.range = range;
    walk = new IndexWalk(store, partitionId, this::visitChunk);
    uploads = new UploadTable(store, partitionId);
  }

  /** Returns whether the index has another page. Blocks. */
  boolean scanPage() {
    // An upload passes from the table to the index, so this order misses none.
    if (uploads != null) {
      uploads.scanEntries(
          0,
          entry -> {
            hasForeignUploads =
                entry.upload().getObject().getIncarnationId() != cluster.incarnationId();
            return !hasForeignUploads;
          });
      uploads = null;
    }
    return walk.visitPage();
  }

  boolean hasReferences() {
    return !referencedObjects.isEmpty();
  }

  /**
   * Returns whether an upload or the scanned pages refer to an object of the cluster's original.
   */
  boolean hasForeignReferences() {
    return hasForeignUploads
        || referencedObjects.keySet().stream()
            .anyMatch(object -> object.getIncarnationId() != cluster.incarnationId());
  }

  /** Must follow the last page of the index. Blocks. */
  ObjectInventory compareWith(ObjectStore store) {
    Set<String> directories = new TreeSet<>();
    referencedObjects
        .keySet()
        .forEach(object -> directories.add(ArchiveNames.getDirectory(cluster, object)));
    directories.add(ArchiveNames.getDirectory(cluster, range.start()));
    directories.forEach(directory -> unreferencedSizes.putAll(store.listObjects(directory)));
    Set<Long> substituteIds = listSubstituteIds();
    referencedObjects.forEach(
        (object, sample) -> {
          if (unreferencedSizes.remove(ArchiveNames.getName(cluster, object)) == null) {
            missingObjects.put(object, sample);
          } else if (substituteIds.contains(SubstituteIds.computeFirstPartId(object.getId()))) {
            substitutedObjects.add(object);
          }
          if (!missingObjects.containsKey(object)
              && object.getIncarnationId() != cluster.incarnationId()) {
            foreignCount++;
          }
        });
    referencedObjects.clear();
    Set<String> otherDirectories = new TreeSet<>();
    missingObjects.keySet().stream()
        .map(this::getUploader)
        .distinct()
        .forEach(
            uploader ->
                listDirectoryHashes(store, uploader, range)
                    .forEach(
                        hash -> otherDirectories.add(ArchiveNames.getDirectory(uploader, hash))));
    otherDirectories.removeAll(directories);
    otherDirectories.forEach(directory -> unreferencedSizes.putAll(store.listObjects(directory)));
    unreferencedSizes
        .keySet()
        .removeIf(
            name ->
                (missingObjects.isEmpty() && substitutedObjects.isEmpty()) || !overlapsRange(name));
    return this;
  }

  long getChunkCount() {
    return chunkCount;
  }

  /**
   * Returns whether an object of the cluster that this one was copied from is needed, and exists.
   */
  boolean hasForeignObjects() {
    return foreignCount > 0;
  }

  /** Includes the objects that are listed, but have a substitute. */
  Set<ArchivedObject> getMissingObjects() {
    Set<ArchivedObject> objects = new LinkedHashSet<>(missingObjects.keySet());
    objects.addAll(substitutedObjects);
    return objects;
  }

  /** Returns the sizes of the objects that may have records of the missing ones, by name. */
  SortedMap<String, Long> getCandidateSizes() {
    return unreferencedSizes;
  }

  /**
   * Returns a predicate about the partition. It names a record only if {@code isSearchComplete},
   * because another object may have it.
   */
  Optional<String> findProblem(boolean isSearchComplete) {
    if (hasForeignUploads && foreignCount == 0) {
      return Optional.of(UNKNOWN_NEED_PROBLEM);
    }
    Optional<String> missingProblem =
        missingObjects.entrySet().stream()
            .findFirst()
            .map(
                first ->
                    !isSearchComplete
                        ? "searches other objects of the archive for the records of %d missing ones"
                            .formatted(missingObjects.size())
                        : ("needs %d objects that the archive lacks, such as %s with offset %d of stream \"%s\";"
                                + " put them back, or trim past their records")
                            .formatted(
                                missingObjects.size(),
                                ArchiveNames.getName(cluster, first.getKey()),
                                first.getValue().offset,
                                first.getValue().stream));
    return foreignCount == 0
        ? missingProblem.or(this::describeSubstitutedObjects)
        : Optional.of(
            "still needs %d objects of the original cluster; keep its subdirectory in the archive"
                .formatted(foreignCount));
  }

  /** They may be intact, so this advises no trim. */
  private Optional<String> describeSubstitutedObjects() {
    return substitutedObjects.stream()
        .findFirst()
        .map(
            first ->
                "copies the records of %d objects that a follower could not read, such as %s"
                    .formatted(substitutedObjects.size(), ArchiveNames.getName(cluster, first)));
  }

  private boolean visitChunk(StreamName name, IndexChunk chunk, long liveOffset) {
    chunkCount++;
    if (chunk.isArchived() && liveOffset < chunk.getEndOffset()) {
      referencedObjects.computeIfAbsent(chunk.getObject(), _ -> new Sample(name, liveOffset));
    }
    return true;
  }

  /** Returns the first parts of the listed substitutes. */
  private Set<Long> listSubstituteIds() {
    return unreferencedSizes.keySet().stream()
        .flatMap(name -> Stream.ofNullable(ArchiveNames.parseName(name)))
        .map(ArchiveNames.ParsedName::id)
        .filter(SubstituteIds::isSubstitute)
        .map(SubstituteIds::getFirstPartId)
        .collect(Collectors.toSet());
  }

  private ClusterIdentity getUploader(ArchivedObject object) {
    return new ClusterIdentity(cluster.clusterId(), object.getIncarnationId());
  }

  private boolean overlapsRange(String name) {
    ArchiveNames.ParsedName parsed = ArchiveNames.parseName(name);
    return parsed != null && parsed.hashEnd() > range.start();
  }

  /** Returns the hashes in {@code range} at which any history has started a directory. Blocks. */
  static List<Long> listDirectoryHashes(
      ObjectStore store, ClusterIdentity cluster, HashRange range) {
    return store.listDirectories(cluster.toString()).stream()
        .flatMapToLong(directory -> ArchiveNames.parseDirectory(directory).stream())
        .filter(hash -> hash >= range.start() && hash < range.end())
        .boxed()
        .toList();
  }
}
