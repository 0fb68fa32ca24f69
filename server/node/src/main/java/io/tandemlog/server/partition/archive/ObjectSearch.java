package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which of a leader's objects are missing, and uploads their records again from objects
 * that its index does not refer to. A history that was lost may have moved them there, or a {@link
 * SubstituteWriter} has stored them. It works in steps, which take turns with the passes. One
 * instance lives for one term.
 */
final class ObjectSearch {
  private static final int MAX_CANDIDATES_PER_STEP = 64;

  private final ArchiveService service;
  private final LoopContext context;
  private final ObjectUploader uploader;
  private final UploadIndexer indexer;
  private final int partitionId;
  private final Runnable onForeignObjectsFound;
  private final ArrayDeque<Map.Entry<String, Long>> candidates = new ArrayDeque<>();

  /** The candidates that have no further record of {@link #missingObjects}. */
  private final Set<String> examinedNames = new HashSet<>();

  /** The examined candidates that seemed missing or damaged, which one response does not prove. */
  private Set<String> unreadableNames = new HashSet<>();

  /** The {@link #unreadableNames} of the previous inventory. */
  private Set<String> earlierUnreadableNames = Set.of();

  /** The substitutes that sweeps have listed since the last inventory began. */
  private Set<Long> newSubstituteIds = new HashSet<>();

  /** Those that they had listed before it began. */
  private Set<Long> examinedSubstituteIds = Set.of();

  /** Those of {@link #examinedSubstituteIds} that no missing object needs. */
  private final Set<Long> obsoleteSubstituteIds = new HashSet<>();

  private Set<ArchivedObject> missingObjects = Set.of();
  private @Nullable String problem;

  /**
   * The {@link #problem} once all candidates are examined, if {@link #isConclusive} still holds.
   */
  private @Nullable String finalProblem;

  /** Whether nothing suggests that a record that the last inventory misses is in another object. */
  private boolean isConclusive;

  private boolean isRequested;
  private long nextInventoryNanos;

  ObjectSearch(
      ArchiveService service,
      ReplicaArchive owner,
      ObjectUploader uploader,
      Runnable onForeignObjectsFound) {
    this.onForeignObjectsFound = onForeignObjectsFound;
    this.service = service;
    this.uploader = uploader;
    indexer = owner.indexer;
    partitionId = owner.partitionId;
    context = service.context;
    nextInventoryNanos = context.loop().getNanos();
    // Only a later timeline can have returned to an earlier state.
    isRequested = owner.state.getTimelines().id() != 0;
    if (context.cluster().getCluster().incarnationId() != ClusterIdentity.FIRST_INCARNATION) {
      problem = ObjectInventory.UNKNOWN_NEED_PROBLEM;
    }
  }

  void requestInventory() {
    isRequested = true;
  }

  /**
   * Returns whether an inventory has shown that no record needs the listed substitute, and
   * otherwise requests one.
   */
  boolean isSubstituteObsolete(long id) {
    // The index may refer to the unreadable object by the next sweep.
    boolean isObsolete = obsoleteSubstituteIds.remove(id);
    if (!isObsolete) {
      newSubstituteIds.add(id);
      isRequested = true;
    }
    return isObsolete;
  }

  boolean isDue() {
    return !candidates.isEmpty()
        || ((isRequested || problem != null)
            && context.loop().getNanos() - nextInventoryNanos >= 0);
  }

  /** Returns a predicate about the partition. */
  Optional<String> findProblem() {
    return Optional.ofNullable(problem);
  }

  /** Runs {@code onFinished} after the step, unless the term ends first. */
  void runStep(Runnable onFinished) {
    if (candidates.isEmpty()) {
      // The index may still lack the copies of an earlier step.
      isConclusive = !indexer.isRunning();
      examinedSubstituteIds = newSubstituteIds;
      newSubstituteIds = new HashSet<>();
      scanIndex(
          new ObjectInventory(
              context.store(),
              partitionId,
              context.cluster().getCluster(),
              context.cluster().getPartitions().getRange(partitionId)),
          onFinished);
    } else {
      examineCandidates(MAX_CANDIDATES_PER_STEP, onFinished);
    }
  }

  private void scanIndex(ObjectInventory inventory, Runnable onFinished) {
    readTables(
        inventory::scanPage,
        hasMore -> {
          if (hasMore) {
            scanIndex(inventory, onFinished);
          } else if (!inventory.hasReferences()) {
            acceptInventory(inventory, onFinished);
          } else {
            service.callArchive(
                inventory::compareWith,
                _ -> acceptInventory(inventory, onFinished),
                _ -> {
                  postponeInventory(inventory, /* minPauseNanos= */ 0);
                  onFinished.run();
                });
          }
        });
  }

  private void postponeInventory(ObjectInventory inventory, long minPauseNanos) {
    nextInventoryNanos =
        context.loop().getNanos()
            + minPauseNanos
            + inventory.getChunkCount() * Archiver.PAUSE_NANOS_PER_CHUNK;
  }

  private void acceptInventory(ObjectInventory inventory, Runnable onFinished) {
    isRequested = false;
    problem = inventory.findProblem(/* isSearchComplete= */ false).orElse(null);
    finalProblem = inventory.findProblem(/* isSearchComplete= */ true).orElse(null);
    postponeInventory(inventory, service.getRetryDelayNanos(ArchiveService.MAX_BACKOFF_LEVEL));
    if (inventory.hasForeignObjects()) {
      onForeignObjectsFound.run();
    }
    if (!missingObjects.containsAll(inventory.getMissingObjects())) {
      examinedNames.clear();
    }
    missingObjects = Set.copyOf(inventory.getMissingObjects());
    findObsoleteSubstitutes();
    examinedNames.removeAll(unreadableNames);
    earlierUnreadableNames = unreadableNames;
    unreadableNames = new HashSet<>();
    examinedNames.retainAll(inventory.getCandidateSizes().keySet());
    inventory.getCandidateSizes().entrySet().stream()
        .filter(candidate -> !examinedNames.contains(candidate.getKey()))
        .forEach(candidates::add);
    examineCandidates(MAX_CANDIDATES_PER_STEP, onFinished);
  }

  private void findObsoleteSubstitutes() {
    Set<Long> neededIds =
        missingObjects.stream()
            .map(object -> SubstituteIds.computeFirstPartId(object.getId()))
            .collect(Collectors.toSet());
    obsoleteSubstituteIds.clear();
    examinedSubstituteIds.stream()
        .filter(id -> !neededIds.contains(SubstituteIds.getFirstPartId(id)))
        .forEach(obsoleteSubstituteIds::add);
  }

  private void examineCandidates(int maxCount, Runnable onFinished) {
    if (candidates.isEmpty() && isConclusive) {
      problem = finalProblem;
    }
    if (maxCount == 0 || candidates.isEmpty() || uploader.isClosed()) {
      onFinished.run();
      return;
    }
    Map.Entry<String, Long> candidate = candidates.remove();
    examineCandidate(
        candidate.getKey(),
        candidate.getValue(),
        isExamined -> {
          isConclusive &= isExamined;
          if (isExamined) {
            examinedNames.add(candidate.getKey());
          }
          // After a failure of the store, the next inventory has this candidate again.
          examineCandidates(isExamined ? maxCount - 1 : 0, onFinished);
        });
  }

  private void examineCandidate(String name, long size, Consumer<Boolean> onExamined) {
    SubstituteMatcher matcher = new SubstituteMatcher(context.store(), partitionId, missingObjects);
    service.callStore(
        store -> ArchiveFormat.readIndex(store, name, size),
        index ->
            readTables(
                () -> matcher.matchesIndex(index),
                isMatch -> {
                  if (isMatch) {
                    service.encoder.reserveMemory(
                        release -> copyRecords(matcher, name, (int) size, release, onExamined));
                  } else {
                    onExamined.accept(true);
                  }
                }),
        failure -> skipCandidate(name, failure, onExamined));
  }

  private void skipCandidate(String name, RuntimeException failure, Consumer<Boolean> onExamined) {
    isConclusive &= earlierUnreadableNames.contains(name);
    unreadableNames.add(name);
    onExamined.accept(ArchiveService.concernsObject(failure));
  }

  private void copyRecords(
      SubstituteMatcher matcher,
      String name,
      int size,
      Runnable releaseMemory,
      Consumer<Boolean> onExamined) {
    service.callStore(
        store -> readBlocks(store, name, size),
        blocks ->
            context
                .loop()
                .runBlocking(
                    Priority.MAINTENANCE,
                    () -> matcher.selectRuns(blocks),
                    runs -> {
                      isConclusive &= runs.isEmpty();
                      uploader.uploadRuns(runs, releaseMemory, onExamined);
                    }),
        failure -> {
          releaseMemory.run();
          skipCandidate(name, failure, onExamined);
        });
  }

  private static List<Block> readBlocks(ObjectStore store, String name, int size) {
    return ArchiveFormat.decodeObject(name, ArchiveFormat.readBytes(store, name, 0, size));
  }

  private <T> void readTables(Supplier<T> work, Consumer<T> nextStep) {
    if (!uploader.isClosed()) {
      context.loop().runBlocking(Priority.MAINTENANCE, work, nextStep);
    }
  }
}
