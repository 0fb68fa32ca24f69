package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.SharedLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads and verifies the records of one {@link CleanerRun}, and notes the damage that it meets. */
final class CleanerReader {
  private final SharedLog log;
  private final Map<Long, RecordMove> damagedRecords = new TreeMap<>();
  private long damageStartPosition = Long.MAX_VALUE;
  private long damageEndPosition;

  CleanerReader(SharedLog log) {
    this.log = log;
  }

  /** Replaces the contents of {@code record}, or returns false if the record must stay. Blocks. */
  boolean readRecord(RecordMove move, ByteBuf record) {
    RecordLocation location = move.source();
    long segment = location.position() / log.getSegmentBytes();
    // Without a checksum, each failure reads the whole frame, which may hold thousands of records.
    // The segment stays anyway, and the repair verifies the skipped records on other workers.
    if (location.hasChecksum() || !damagedRecords.containsKey(segment)) {
      // The log's cache may hold the result of a faulty read.
      if (location.readRecord(log, record.clear())
          || location.readRecordUncached(log, record.clear())) {
        return true;
      }
      damagedRecords.put(segment, move);
    }
    damageStartPosition = Math.min(damageStartPosition, location.position());
    damageEndPosition = Math.max(damageEndPosition, location.position() + location.length());
    return false;
  }

  /** Returns one record of each segment in which a verification has failed. */
  List<RecordMove> listDamagedRecords() {
    return List.copyOf(damagedRecords.values());
  }

  /** Returns the range around all records that must stay. There must be at least one. */
  LogRange getDamagedRange() {
    return new LogRange(damageStartPosition, damageEndPosition);
  }
}
