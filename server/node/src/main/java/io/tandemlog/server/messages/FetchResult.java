package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * A stream's offsets and the fetched records.
 *
 * @param records {@code timestamp:i64 length stored_record} for each. The record that would exceed
 *     the request's {@code maxBytes} ends the result after its length.
 */
public record FetchResult(
    long firstOffset,
    long nextOffset,
    boolean isDeleted,
    int epoch,
    long timelineId,
    ByteBuf records) {
  /** Iterates over a result's records, and consumes them. */
  public static final class RecordCursor {
    private final ByteBuf input;
    private int nextIndex;
    private long timestamp;
    private int length;
    private boolean hasRecord;

    private RecordCursor(ByteBuf input) {
      this.input = input;
      nextIndex = input.readerIndex();
    }

    /**
     * Moves the result's reader index to the next stored record, and returns whether one is listed.
     */
    public boolean advance() {
      if (!input.readerIndex(nextIndex).isReadable()) {
        return false;
      }
      timestamp = input.readLong();
      length = Wire.readVarintAsInt(input);
      hasRecord = input.isReadable();
      nextIndex = input.readerIndex() + (hasRecord ? length : 0);
      return true;
    }

    public long getTimestamp() {
      return timestamp;
    }

    public int getLength() {
      return length;
    }

    /** Returns false for the record that exceeded {@code maxBytes}. */
    public boolean hasRecord() {
      return hasRecord;
    }
  }

  /** Starts a result. The caller appends the records, each after {@link #writeRecordHeader}. */
  public static void writeHeader(
      ByteBuf output,
      long firstOffset,
      long nextOffset,
      boolean isDeleted,
      int epoch,
      long timelineId) {
    Wire.writeVarint(output, firstOffset);
    Wire.writeVarint(output, nextOffset);
    Wire.writeVarint(output.writeBoolean(isDeleted), epoch);
    Wire.writeVarint(output, timelineId);
  }

  public static void writeRecordHeader(ByteBuf output, long timestamp, int length) {
    Wire.writeVarint(output.writeLong(timestamp), length);
  }

  public RecordCursor openCursor() {
    return new RecordCursor(records);
  }

  static FetchResult read(ByteBuf input) {
    FetchResult result =
        new FetchResult(
            Wire.readVarint(input),
            Wire.readVarint(input),
            input.readBoolean(),
            Wire.readVarintAsInt(input),
            Wire.readVarint(input),
            input);
    int recordsIndex = input.readerIndex();
    RecordCursor cursor = result.openCursor();
    while (cursor.advance() && cursor.hasRecord) {
      StoredRecord.checkLayout(input, cursor.length);
    }
    input.readerIndex(recordsIndex);
    return result;
  }

  void write(ByteBuf output) {
    writeHeader(output, firstOffset, nextOffset, isDeleted, epoch, timelineId);
    output.writeBytes(records);
  }
}
