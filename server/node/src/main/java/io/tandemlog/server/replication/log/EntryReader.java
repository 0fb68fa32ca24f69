package io.tandemlog.server.replication.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads entries back from the log. It blocks, so it runs on workers. */
public final class EntryReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryReader.class);
  private static final int MAX_LENGTH_BYTES = 5;

  private static final int MAX_CONTIGUOUS_BYTES = 2 << 20;
  private static final int PIECE_BYTES = 256 << 10;

  private EntryReader() {}

  /**
   * Returns the entries, each as a varint length and a record, up to the first one that was
   * released or is damaged.
   */
  public static ByteBuf readEntries(SharedLog log, int groupId, EntryLocations locations) {
    long firstIndex = locations.getFirstIndex();
    long endIndex = locations.getEndIndex();
    ByteBuf output =
        allocateBuffer(
            Math.toIntExact(locations.sumLengths() + MAX_LENGTH_BYTES * (endIndex - firstIndex)));
    for (long index = firstIndex; index < endIndex; index++) {
      int validBytes = output.writerIndex();
      Wire.writeVarint(output, locations.getLength(index));
      try {
        if (!log.readRecord(locations.getPosition(index), locations.getLength(index), output)) {
          return output.writerIndex(validBytes);
        }
      } catch (CorruptionException e) {
        LOGGER.warn("An entry of group {} is damaged: {}", groupId, e.getMessage());
        return output.writerIndex(validBytes);
      }
    }
    return output;
  }

  /**
   * Returns the entries' operations, up to the first entry that was released or is damaged. It
   * keeps no payload, and ends before an entry that would raise its heap above {@code
   * maxHeapBytes}.
   */
  public static List<Operations> readOperations(
      SharedLog log, int groupId, EntryLocations locations, long maxHeapBytes) {
    List<Operations> result = new ArrayList<>();
    long heapBytes = 0;
    for (long index = locations.getFirstIndex(); index < locations.getEndIndex(); index++) {
      if (!result.isEmpty() && heapBytes + locations.getLength(index) > maxHeapBytes) {
        break;
      }
      ByteBuf entry = readEntries(log, groupId, locations.copyRange(index, index + 1));
      if (!entry.isReadable()) {
        break;
      }
      result.add(EntryRecord.parse(entry.readSlice(Wire.readLength(entry))).copyOperations());
      heapBytes += result.getLast().getHeapBytes();
    }
    return result;
  }

  /** One array for the largest entry can exceed each generation of a small heap. */
  private static ByteBuf allocateBuffer(int capacity) {
    if (capacity <= MAX_CONTIGUOUS_BYTES) {
      return Unpooled.buffer(capacity);
    }
    byte[][] pieces = new byte[Math.ceilDiv(capacity, PIECE_BYTES)][PIECE_BYTES];
    return Unpooled.wrappedBuffer(pieces.length, pieces).clear();
  }

  public static int countEntries(ByteBuf entries) {
    int count = 0;
    for (ByteBuf input = entries.duplicate(); input.isReadable(); Wire.skipBytes(input)) {
      count++;
    }
    return count;
  }
}
