package io.tandemlog.server.partition.snapshot;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.DamageListener;
import io.tandemlog.server.partition.index.LocationRefresher;
import io.tandemlog.server.partition.index.RecordBatch;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.replication.api.LogReleasedException;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.SharedLog;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records that an old view of a partition's store refers to.
 *
 * @param currentStore has the positions of the records that the cleaner or a repair has moved since
 */
public record ExportReader(
    int partitionId, KeyValueReader currentStore, SharedLog log, DamageListener damageListener) {
  /**
   * Adds a record to {@code batch}. Its job throws {@link LogReleasedException} if the record has
   * been trimmed and released. {@code handler} gets null if it is damaged.
   */
  public void addRecord(
      RecordBatch batch,
      StreamName name,
      RecordLocation location,
      long timestamp,
      RecordBatch.RecordHandler handler) {
    batch.addRecord(
        location,
        record ->
            handler.handleRecord(
                record != null ? record : readMovedRecord(name, location, timestamp)));
  }

  void checkNotReleased(long position) {
    if (log.isReleased(position)) {
      throw new LogReleasedException(position);
    }
  }

  /** Otherwise the cleaner of a full disk would end every export that takes longer than a run. */
  private @Nullable ByteBuf readMovedRecord(
      StreamName name, RecordLocation location, long timestamp) {
    RecordLocation current =
        new LocationRefresher(currentStore, log, partitionId)
            .refreshLocation(name, location, timestamp);
    ByteBuf record = Unpooled.buffer(location.length());
    if (current != null
        && current.position() != location.position()
        && current.readRecord(log, record)
        && location.matchesRecord(record)) {
      return record;
    }
    checkNotReleased(location.position());
    damageListener.onDamagedRecord(partitionId, name, location);
    return null;
  }
}
