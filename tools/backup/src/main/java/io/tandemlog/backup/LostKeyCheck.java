package io.tandemlog.backup;

import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.PartitionBackup;
import io.tandemlog.archive.store.MissingObjectException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * Detects a backup without the idempotency keys of a restore. Release 0.3.0 wrote those after a
 * backup of the cluster from before that restore, which it took to have all earlier keys.
 */
final class LostKeyCheck {
  private final long expiredKeyTimestamp;

  /** The timestamp of the last empty backup that the checked one continues, or 0. */
  private final long emptyTimestamp;

  private boolean hasRestoredRecord;
  private boolean hasRestoredKey;

  /** Blocks. */
  LostKeyCheck(BackupTarget target, BackupManifest manifest) {
    expiredKeyTimestamp = getExpiredKeyTimestamp(manifest);
    SortedMap<String, Long> sizes = target.listNames(BackupTarget.MANIFESTS);
    // A prune copies a manifest before it deletes it.
    sizes.putAll(target.listNames(BackupTarget.PRUNED_MANIFESTS));
    emptyTimestamp =
        sizes.entrySet().stream()
            .filter(each -> isNeededManifest(target, each.getKey(), each.getValue(), manifest))
            .mapToLong(each -> BackupTarget.getTimestamp(each.getKey()))
            .max()
            .orElse(0);
  }

  /**
   * Returns whether {@code name} is that of an empty backup that {@code manifest} continues.
   * Blocks.
   */
  static boolean isNeededManifest(
      BackupTarget target, String name, long size, BackupManifest manifest) {
    // Only a key above the expiry matters, and a manifest can be large.
    if (BackupTarget.getNumber(name) >= manifest.getNumber()
        || BackupTarget.getTimestamp(name) <= getExpiredKeyTimestamp(manifest)) {
      return false;
    }
    try {
      List<PartitionBackup> earlier = target.readManifest(name, size).getPartitionsList();
      return earlier.stream().allMatch(each -> each.getStreamCount() == 0)
          && earlier.stream().anyMatch(each -> isContinued(each, manifest));
    } catch (DamagedObjectException | MissingObjectException _) {
      // A restore does not need that manifest, and another prune may have deleted it.
      return false;
    }
  }

  synchronized void addBlock(Block block) {
    if (emptyTimestamp > 0) {
      hasRestoredRecord |=
          block.getRecords().getTimestampsList().stream().anyMatch(this::isRestored);
      hasRestoredKey |=
          block.getKeysList().stream().anyMatch(key -> isRestored(key.getTimestamp()));
    }
  }

  synchronized Optional<String> findProblem() {
    return hasRestoredRecord && !hasRestoredKey
        ? Optional.of(
            "the backup lacks any idempotency keys that were restored into its cluster, because release 0.3.0 has omitted them; run \"tandem backup create\"")
        : Optional.empty();
  }

  private boolean isRestored(long timestamp) {
    return timestamp > expiredKeyTimestamp && timestamp <= emptyTimestamp;
  }

  private static long getExpiredKeyTimestamp(BackupManifest manifest) {
    return manifest.getPartitionsList().stream()
        .mapToLong(PartitionBackup::getExpiredKeyTimestamp)
        .max()
        .orElse(0);
  }

  /** In later releases, a restore changes the timeline's id. */
  private static boolean isContinued(PartitionBackup earlier, BackupManifest manifest) {
    return manifest.getPartitionsList().stream()
        .anyMatch(
            later ->
                later.getPartitionId() == earlier.getPartitionId()
                    && Inventory.containsMark(List.of(later.getHistory()), earlier.getHistory()));
  }
}
