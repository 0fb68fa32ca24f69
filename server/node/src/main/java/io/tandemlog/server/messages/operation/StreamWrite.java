package io.tandemlog.server.messages.operation;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StoredRecord;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of what one transaction does to one stream: {@code name:bytes index_and_flags
 * record_count}, then {@code length checksum:u32} of each record, and then the conditions if a flag
 * says so. The records are consecutive in the transaction's payload.
 */
public final class StreamWrite {
  private static final int CONDITIONS_FLAG = 1;

  /** Data formats 1 to 4 have no checksums here. */
  private static final int CHECKSUMS_FLAG = 2;

  /** The conditions end with {@code changes:bytes}. */
  private static final int CHANGES_FLAG = 4;

  private static final int FLAG_BITS = 3;

  private int nameIndex;
  private int nameLength;
  private int streamIndex;
  private int recordCount;
  private int lengthsIndex;
  private long payloadBytes;
  private boolean hasChecksums;
  private @Nullable WriteConditions conditions;

  /**
   * Starts a write. The caller adds each record's length, with its checksum if {@code
   * hasChecksums}, and then any conditions.
   */
  public static void writeStart(
      ArrayWriter output,
      byte[] name,
      int streamIndex,
      int recordCount,
      @Nullable WriteConditions conditions,
      boolean hasChecksums) {
    int flags =
        (conditions != null ? CONDITIONS_FLAG : 0)
            | (conditions != null && !conditions.changes().isEmpty() ? CHANGES_FLAG : 0)
            | (hasChecksums ? CHECKSUMS_FLAG : 0);
    output.writeBytes(name).writeVarint(streamIndex << FLAG_BITS | flags);
    output.writeVarint(recordCount);
  }

  /** Reads what follows a record's length. */
  public static int readChecksum(ArrayReader input, boolean hasChecksums) {
    return hasChecksums ? input.readInt() : StoredRecord.UNKNOWN_CHECKSUM;
  }

  public void read(ArrayReader input) {
    nameLength = input.readVarintAsInt();
    nameIndex = input.skipBytes(nameLength);
    int indexAndFlags = input.readVarintAsInt();

    if ((indexAndFlags & (CHANGES_FLAG | CONDITIONS_FLAG)) == CHANGES_FLAG) {
      throw new IllegalArgumentException("a stream write has changes without conditions");
    }
    streamIndex = indexAndFlags >> FLAG_BITS;
    recordCount = input.readVarintAsInt();
    lengthsIndex = input.getIndex();
    hasChecksums = (indexAndFlags & CHECKSUMS_FLAG) != 0;
    payloadBytes = 0;
    for (int i = 0; i < recordCount; i++) {
      payloadBytes += input.readVarintAsInt();
      readChecksum(input, hasChecksums);
    }
    conditions =
        hasConditions(indexAndFlags)
            ? WriteConditions.read(input, (indexAndFlags & CHANGES_FLAG) != 0)
            : null;
  }

  /** Interprets the field that follows the name. */
  private static boolean hasConditions(int indexAndFlags) {
    return (indexAndFlags & CONDITIONS_FLAG) != 0;
  }

  public int getNameIndex() {
    return nameIndex;
  }

  public int getNameLength() {
    return nameLength;
  }

  /** Returns the stream's index in the transaction, and so in its result. */
  public int getStreamIndex() {
    return streamIndex;
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the index of the first record's length, a varint. */
  public int getLengthsIndex() {
    return lengthsIndex;
  }

  public boolean hasChecksums() {
    return hasChecksums;
  }

  public long getPayloadBytes() {
    return payloadBytes;
  }

  public @Nullable WriteConditions getConditions() {
    return conditions;
  }
}
