package io.tandemlog.backup;

import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.PartitionBackup;
import java.util.List;
import java.util.Optional;

/**
 * Detects a backup without the idempotency keys of a restore. Release 0.3.0 wrote those after a
 * backup of the cluster from before that restore, which it took to have all earlier keys.
 */
final class LostKeyCheck {
  private final long expiredKeyTimestamp;

  /** The timestamp of the last empty backup that the checked one continues, or 0. */
  private long emptyTimestamp;

  private boolean hasRestoredRecord;
  private boolean hasRestoredKey;

  /** Blocks. */
  LostKeyCheck(BackupTarget target, BackupManifest manifest) {
    expiredKeyTimestamp =
        manifest.getPartitionsList().stream()
            .mapToLong(PartitionBackup::getExpiredKeyTimestamp)
            .max()
            .orElse(0);
    target
        .listNames(BackupTarget.MANIFESTS)
        .headMap(BackupTarget.getManifestName(manifest))
        .forEach(
            (name, size) -> {
              // Only a key above the expiry matters, and a manifest can be large.
              if (BackupTarget.getTimestamp(name) > expiredKeyTimestamp) {
                readEarlierBackup(target, name, size, manifest);
              }
            });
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

  private void readEarlierBackup(
      BackupTarget target, String name, long size, BackupManifest manifest) {
    try {
      BackupManifest earlier = target.readManifest(name, size);
      if (earlier.getPartitionsList().stream().allMatch(each -> each.getStreamCount() == 0)
          && earlier.getPartitionsList().stream().anyMatch(each -> isContinued(each, manifest))) {
        emptyTimestamp = earlier.getTimestamp();
      }
    } catch (DamagedObjectException _) {
      // The checked backup does not need that manifest.
    }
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
