package io.tandemlog.server.partition.index;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.SharedLog;
import org.jspecify.annotations.Nullable;

/**
 * Looks a record up again after a failed read. Between a lookup and its read, the cleaner can move
 * the record or free it, so a read proves damage only if the index still has the same position.
 *
 * @param store the current store, and not a view of it
 */
public record LocationRefresher(KeyValueReader store, SharedLog log, int partitionId) {
  /**
   * Returns the current location of the record that was at {@code location}, or null if the cleaner
   * has freed it. Blocks.
   */
  public @Nullable RecordLocation refreshLocation(
      StreamName name, RecordLocation location, long timestamp) {
    long offset = location.offset();
    IndexChunk chunk = PartitionKeys.findChunk(store, partitionId, name, offset);
    if (chunk == null
        || chunk.isArchived()
        || chunk.getTimestamp(offset) != timestamp
        || chunk.getLength(offset) != location.length()
        || (location.hasChecksum() && chunk.getChecksum(offset) != location.checksum())) {
      return log.isReleased(location.position()) ? null : location;
    }
    boolean isFreed =
        log.isReleased(chunk.getPosition(offset))
            && offset < PartitionKeys.readFirstOffset(store, partitionId, name);
    return isFreed ? null : chunk.getLocation(offset);
  }
}
