package io.tandemlog.simulator.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.EntryId;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.memory.MemoryStorage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The intact records in a node's log, for faults that aim at some of them. */
public record LogContents(List<LogRecord> records) {
  private static final int FRAME_HEADER_BYTES = 12;
  public static final int BLOCK_BYTES = 256;
  private static final int COMMAND_TYPE = 1;
  private static final int LAST_ENTRY_TYPE = 3;
  private static final int AGE_MARK_TYPE = 16;
  private static final int LAST_HARD_STATE_TYPE = 6;
  private static final int HASHES_BYTES = 8;

  /** A record, whose frame takes the positions from {@code start} to {@code end} (exclusive). */
  public record LogRecord(long start, long end, ByteBuf bytes) {
    public boolean isEntry() {
      return bytes.getUnsignedByte(0) <= LAST_ENTRY_TYPE
          || bytes.getUnsignedByte(0) == AGE_MARK_TYPE;
    }

    public boolean isHardState() {
      return !isEntry() && bytes.getUnsignedByte(0) <= LAST_HARD_STATE_TYPE;
    }

    public int getGroupId() {
      return (int) readField(0);
    }

    /** Returns an entry's index. */
    public long getIndex() {
      return readField(1);
    }

    public EntryId getEntryId() {
      return new EntryId(readField(2), getIndex());
    }

    /** Only a no-op or a configuration starts a term. Its payload is the previous entry's term. */
    public EntryId getPreviousEntryId() {
      int type = bytes.getUnsignedByte(0);
      ByteBuf input = skipToOperations();
      long term =
          type == COMMAND_TYPE || type == AGE_MARK_TYPE
              ? readField(2)
              : Wire.readVarint(input.skipBytes(Wire.readLength(input)));
      return new EntryId(term, getIndex() - 1);
    }

    /** Returns the length of the stored records that end a partition's entry, or else 0. */
    public int getPayloadBytes() {
      if (bytes.getUnsignedByte(0) != COMMAND_TYPE) {
        return 0;
      }
      ByteBuf input = skipToOperations();
      return input.skipBytes(Wire.readLength(input)).readableBytes();
    }

    /** Returns the position of the first occurrence of {@code text}, which must exist. */
    public long findText(String text) {
      return start
          + FRAME_HEADER_BYTES
          + ByteBufUtil.indexOf(Unpooled.copiedBuffer(text, StandardCharsets.UTF_8), bytes);
    }

    public boolean containsText(String text) {
      return ByteBufUtil.indexOf(Unpooled.copiedBuffer(text, StandardCharsets.UTF_8), bytes) >= 0;
    }

    @Override
    public String toString() {
      return isEntry()
          ? "entry " + getIndex() + " of group " + getGroupId()
          : "record of type " + bytes.getUnsignedByte(0);
    }

    private long readField(int fieldIndex) {
      return Wire.readVarint(skipFields(fieldIndex));
    }

    private ByteBuf skipToOperations() {
      ByteBuf input = skipFields(3);
      if (Wire.readVarint(input) == 0 && getIndex() > 1) {
        Wire.readVarint(input.skipBytes(HASHES_BYTES));
      }
      return input;
    }

    private ByteBuf skipFields(int fieldCount) {
      ByteBuf input = bytes.duplicate().skipBytes(1);
      for (int skipped = 0; skipped < fieldCount; skipped++) {
        Wire.readVarint(input);
      }
      return input;
    }
  }

  /** Reads a copy of {@code storage}, so the node may be running. */
  public static LogContents read(MemoryStorage storage) {
    List<LogRecord> records = new ArrayList<>();
    storage
        .copy()
        .getLog()
        .recover(
            0,
            new SharedLog.RecordVisitor() {
              @Override
              public void visitRecord(long position, ByteBuf record) {
                long end = position + FRAME_HEADER_BYTES + record.readableBytes();
                records.add(new LogRecord(position, end, Unpooled.copiedBuffer(record)));
              }

              @Override
              public void visitDamage(long start, long end) {}
            });
    return new LogContents(records);
  }

  /**
   * Returns the groups of entries whose payloads have one length, and one index in their blocks.
   */
  public List<List<LogRecord>> groupAlignedPayloads() {
    Map<Long, List<LogRecord>> groups = new TreeMap<>();
    for (LogRecord record : records) {
      if (record.getPayloadBytes() > 0) {
        long key = (long) record.getPayloadBytes() * BLOCK_BYTES + record.end % BLOCK_BYTES;
        groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(record);
      }
    }
    return groups.values().stream().filter(group -> group.size() > 1).toList();
  }

  /** Overwrites the blocks of {@code target}'s payload by those of the aligned {@code source}. */
  public static void misdirectPayload(MemoryStorage storage, LogRecord source, LogRecord target) {
    for (long position = (target.end - target.getPayloadBytes()) & -BLOCK_BYTES;
        position < target.end;
        position += BLOCK_BYTES) {
      storage.copyLogBlock(position + source.end - target.end, position);
    }
  }

  public List<LogRecord> listRecordsInBlock(long position) {
    long blockStart = position & -BLOCK_BYTES;
    return records.stream()
        .filter(record -> record.end > blockStart && record.start < blockStart + BLOCK_BYTES)
        .toList();
  }
}
