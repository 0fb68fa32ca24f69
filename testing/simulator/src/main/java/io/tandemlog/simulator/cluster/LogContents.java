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

/** The intact records in a node's log, for faults that aim at some of them. */
public record LogContents(List<LogRecord> records) {
  private static final int FRAME_HEADER_BYTES = 12;
  private static final int BLOCK_BYTES = 256;
  private static final int COMMAND_TYPE = 1;
  private static final int LAST_ENTRY_TYPE = 3;
  private static final int AGE_MARK_TYPE = 16;
  private static final int LAST_HARD_STATE_TYPE = 6;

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
      ByteBuf input = skipFields(4);
      long term =
          type == COMMAND_TYPE || type == AGE_MARK_TYPE
              ? readField(2)
              : Wire.readVarint(input.skipBytes(Wire.readLength(input)));
      return new EntryId(term, getIndex() - 1);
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

  public List<LogRecord> listRecordsInBlock(long position) {
    long blockStart = position & -BLOCK_BYTES;
    return records.stream()
        .filter(record -> record.end > blockStart && record.start < blockStart + BLOCK_BYTES)
        .toList();
  }
}
