package io.tandemlog.backup;

import io.tandemlog.archive.schema.BackupManifest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Deletes old backups, while other commands may create and prune. The order of its requests is what
 * makes that safe; see docs/internals/backup.md. All methods block.
 */
final class BackupPruner {
  private final BackupTarget target;

  /** The backups from this number on are kept. */
  private int minKeptNumber;

  /** An object with a higher number is kept even if no manifest refers to it. */
  private int maxFinishedNumber;

  BackupPruner(BackupTarget target) {
    this.target = target;
  }

  /** Returns the freed bytes. */
  long pruneBackups(int keptCount) {
    List<Integer> numbers = target.listBackups();
    if (numbers.isEmpty()) {
      target.store().deleteAbandonedWrites(BackupTarget.OBJECTS);
      return 0;
    }
    SortedMap<String, Long> garbage = target.listObjects();
    Set<String> damagedNames = target.listDamagedObjects();
    maxFinishedNumber = numbers.getLast();
    minKeptNumber = findMinKeptNumber(numbers, keptCount, garbage, damagedNames);
    applyClaims();
    garbage.keySet().removeIf(name -> BackupTarget.getNumber(name) > maxFinishedNumber);
    // This listing has every backup that ended before its claim could be listed or deleted.
    Map<String, Long> oldManifests = new TreeMap<>();
    BackupManifest oldestKeptManifest = null;
    for (Map.Entry<String, Long> each :
        target.listNames(BackupTarget.MANIFESTS).reversed().entrySet()) {
      if (BackupTarget.getNumber(each.getKey()) < minKeptNumber) {
        oldManifests.put(each.getKey(), each.getValue());
      } else {
        oldestKeptManifest = target.readManifest(each.getKey(), each.getValue());
        BackupTarget.listReferences(oldestKeptManifest)
            .forEach(object -> garbage.remove(object.getName()));
      }
    }
    if (oldestKeptManifest != null) {
      keepNeededManifests(oldManifests, oldestKeptManifest);
    }
    // The manifests go first, so an interruption leaves no backup with missing objects.
    long freedBytes = deleteObjects(oldManifests) + deleteObjects(garbage);
    target.deleteUnusedDamageMarks();
    target.store().deleteAbandonedWrites(BackupTarget.OBJECTS);
    return freedBytes;
  }

  /** A backup with a missing or damaged object does not count, so it displaces no intact one. */
  private int findMinKeptNumber(
      List<Integer> numbers, int keptCount, Map<String, Long> sizes, Set<String> damagedNames) {
    int remainingCount = keptCount;
    for (int number : numbers.reversed()) {
      BackupManifest manifest = target.readManifest(number);
      boolean isComplete =
          BackupTarget.listReferences(manifest)
              .allMatch(
                  object ->
                      BackupTarget.hasSize(object, sizes)
                          && !damagedNames.contains(object.getName()));
      if (isComplete && --remainingCount == 0) {
        return number;
      }
    }
    return numbers.getFirst();
  }

  /** Keeps what a running backup may reuse, unless that backup would be pruned itself. */
  private void applyClaims() {
    int minClaimedNumber = minKeptNumber;
    for (BackupClaim claim : BackupClaim.listClaims(target)) {
      if (claim.number() < minClaimedNumber) {
        target.store().deleteObject(claim.getName());
      } else {
        minKeptNumber = Math.min(minKeptNumber, claim.baseNumber());
        maxFinishedNumber = Math.min(maxFinishedNumber, claim.baseNumber());
      }
    }
  }

  /** Keeps a copy of each of {@code oldManifests} for as long as {@link LostKeyCheck} needs it. */
  private void keepNeededManifests(
      Map<String, Long> oldManifests, BackupManifest oldestKeptManifest) {
    Predicate<Map.Entry<String, Long>> isNeeded =
        each ->
            LostKeyCheck.isNeededManifest(
                target, each.getKey(), each.getValue(), oldestKeptManifest);
    Map<String, Long> unneededCopies = target.listNames(BackupTarget.PRUNED_MANIFESTS);
    unneededCopies.entrySet().removeIf(isNeeded);
    deleteObjects(unneededCopies);
    oldManifests.entrySet().stream()
        .filter(isNeeded)
        .forEach(each -> target.copyPrunedManifest(each.getKey(), each.getValue()));
  }

  private long deleteObjects(Map<String, Long> sizes) {
    sizes.keySet().forEach(target.store()::deleteObject);
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }
}
