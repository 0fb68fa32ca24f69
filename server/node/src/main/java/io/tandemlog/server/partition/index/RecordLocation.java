package io.tandemlog.server.partition.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.storage.SharedLog;

/**
 * The index entry of the record at {@code offset} of some stream. Every read from disk is verified
 * here. The record's own checksum is not enough, because a misdirected or lost write leaves another
 * intact record at {@code position}. So it must equal {@code checksum}, which has come from the
 * gateway through the rows and the store. If that is unknown, the log's frame has to be intact.
 */
public record RecordLocation(long offset, long position, int length, int checksum) {
  /** The records of two log frames are separated by at least a frame header and a type byte. */
  private static final int MIN_FRAME_GAP_BYTES = 13;

  /** Appends the bytes at {@code position}, and returns whether they are this record. Blocks. */
  public boolean readRecord(SharedLog log, ByteBuf output) {
    return readRecord(log, output, /* isUncached= */ false);
  }

  /** Like {@link #readRecord}, but from disk even if the synced record is in memory. */
  public boolean readRecordUncached(SharedLog log, ByteBuf output) {
    return readRecord(log, output, /* isUncached= */ true);
  }

  /**
   * Appends a record whose entry has no checksum, if it has the checksum of another replica's copy.
   * Two disks do not go wrong alike, so that verifies it although its frame is damaged. Blocks.
   */
  public boolean readRecordIfEqual(SharedLog log, int otherChecksum, ByteBuf output) {
    if (hasChecksum() || otherChecksum == StoredRecord.UNKNOWN_CHECKSUM) {
      return false;
    }
    int index = output.writerIndex();
    boolean isEqual =
        new RecordLocation(offset, position, length, otherChecksum).readRecord(log, output);
    output.writerIndex(isEqual ? index + length : index);
    return isEqual;
  }

  /** Returns the unverified checksum at {@code position}, or the unknown one. Blocks. */
  public int readStoredChecksum(SharedLog log) {
    ByteBuf bytes = Unpooled.buffer(StoredRecord.CHECKSUM_BYTES);
    return log.read(position, StoredRecord.CHECKSUM_BYTES, bytes)
        ? bytes.readInt()
        : StoredRecord.UNKNOWN_CHECKSUM;
  }

  /** Returns whether {@code bytes} are intact, and agree with all that this entry stores. */
  public boolean matchesRecord(ByteBuf bytes) {
    return bytes.readableBytes() == length
        && StoredRecord.isIntact(bytes, bytes.readerIndex(), length)
        && (!hasChecksum() || checksum == bytes.getInt(bytes.readerIndex()));
  }

  /** Returns whether this record follows {@code previous} in one frame that verifies them both. */
  public boolean isVerifiedWith(RecordLocation previous) {
    long gapBytes = position - (previous.position + previous.length);
    return !hasChecksum()
        && !previous.hasChecksum()
        && gapBytes >= 0
        && gapBytes < MIN_FRAME_GAP_BYTES;
  }

  public boolean isArchived() {
    return position < 0;
  }

  public boolean hasChecksum() {
    return checksum != StoredRecord.UNKNOWN_CHECKSUM;
  }

  private boolean readRecord(SharedLog log, ByteBuf output, boolean isUncached) {
    if (isArchived()) {
      return false;
    } else if (!hasChecksum()) {
      return log.readVerified(position, length, output, isUncached, this::matchesRecord);
    }
    int index = output.writerIndex();
    return (isUncached
            ? log.readUncached(position, length, output)
            : log.read(position, length, output))
        && matchesRecord(output.slice(index, length));
  }
}
