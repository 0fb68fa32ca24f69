package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.schema.ObjectUsage;
import io.tandemlog.server.partition.index.ArchiveNames;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a replica's sweeps have found in one timeline. It outlives the replica's terms, so that a
 * partition whose leader changes often still gets to a second sweep.
 */
final class SweepHistory {

  final long timelineId;
  long nextSweepNanos;

  /** The entry that this replica has last stored as the progress of the directory's owner. */
  long storedEntryIndex;

  /** The message of the last deletion, if that has failed. */
  @Nullable String deletionFailure;

  private Set<String> unreferencedNames = Set.of();

  /** The reported objects whose uploads had ended, so that every later listing must have them. */
  private Set<Long> storedIds = Set.of();

  private List<Long> sparseIds = List.of();
  private boolean hasFoundNoReferences;
  private long missingCount;
  private boolean hasOwnedDirectory;

  SweepHistory(long timelineId, long nextSweepNanos) {
    this.timelineId = timelineId;
    this.nextSweepNanos = nextSweepNanos;
  }

  /** Until then a cluster in another timeline would take this one's uploads for garbage. */
  boolean needsClaim() {
    return timelineId != 0 && !hasOwnedDirectory;
  }

  void recordClaim() {
    hasOwnedDirectory = true;
  }

  /**
   * Returns the unreferenced objects that the previous sweep has found too. That delay lets running
   * reads and followers finish.
   */
  Set<String> recordSweep(
      Map<String, ArchiveNames.ParsedName> listing, Map<Long, ObjectUsage> usageById) {
    Set<Long> listedIds =
        listing.values().stream().map(ArchiveNames.ParsedName::id).collect(Collectors.toSet());
    missingCount =
        storedIds.stream()
            .filter(id -> usageById.containsKey(id) && !listedIds.contains(id))
            .count();
    storedIds =
        usageById.values().stream()
            .filter(usage -> usage.getRecordBytes() > 0)
            .map(ObjectUsage::getId)
            .collect(Collectors.toSet());
    sparseIds =
        usageById.values().stream()
            .filter(usage -> usage.getLiveBytes() < usage.getRecordBytes())
            .map(ObjectUsage::getId)
            .toList();
    hasFoundNoReferences = usageById.isEmpty();
    Set<String> earlierNames = unreferencedNames;
    unreferencedNames =
        listing.entrySet().stream()
            .filter(object -> !usageById.containsKey(object.getValue().id()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    return unreferencedNames.stream()
        .filter(earlierNames::contains)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the objects that had trimmed records in the last sweep. */
  List<Long> getSparseIds() {
    return sparseIds;
  }

  boolean hasFoundNoReferences() {
    return hasFoundNoReferences;
  }

  long getMissingCount() {
    return missingCount;
  }

  /** Returns a predicate about the partition. */
  Optional<String> findProblem() {
    return missingCount == 0
        ? Optional.empty()
        : Optional.of(
            "deletes no objects, because its directory in the archive lacks %d that are needed"
                .formatted(missingCount));
  }
}
