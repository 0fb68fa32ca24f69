package io.tandemlog.server.messages.operation;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of what one transaction does to one stream: {@code name:bytes index_and_flags
 * record_lengths:varints}, and then the conditions if a flag says so. The records are consecutive
 * in the transaction's payload.
 */
public final class StreamWrite {
  private static final int CONDITIONS_FLAG = 1;

  /** Two flags are unused. */
  private static final int FLAG_BITS = 3;

  private int nameIndex;
  private int nameLength;
  private int streamIndex;
  private int recordCount;
  private int lengthsIndex;
  private long payloadBytes;
  private @Nullable WriteConditions conditions;

  /** Starts a write. The caller adds each record's length, and then any {@code conditions}. */
  public static void writeStart(
      ArrayWriter output, byte[] name, int streamIndex, int recordCount, boolean hasConditions) {
    output
        .writeBytes(name)
        .writeVarint(streamIndex << FLAG_BITS | (hasConditions ? CONDITIONS_FLAG : 0));
    output.writeVarint(recordCount);
  }

  public void read(ArrayReader input) {
    nameLength = input.readVarintAsInt();
    nameIndex = input.skipBytes(nameLength);
    int indexAndFlags = input.readVarintAsInt();
    streamIndex = indexAndFlags >> FLAG_BITS;
    recordCount = input.readVarintAsInt();
    lengthsIndex = input.getIndex();
    payloadBytes = 0;
    for (int i = 0; i < recordCount; i++) {
      payloadBytes += input.readVarintAsInt();
    }
    conditions = hasConditions(indexAndFlags) ? WriteConditions.read(input) : null;
  }

  /** Interprets the field that follows the name. */
  public static boolean hasConditions(int indexAndFlags) {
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

  public long getPayloadBytes() {
    return payloadBytes;
  }

  public @Nullable WriteConditions getConditions() {
    return conditions;
  }
}
