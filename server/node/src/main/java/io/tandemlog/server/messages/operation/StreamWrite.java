package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.StreamName;
import java.util.ArrayList;
import java.util.List;

/**
 * What one transaction does to one stream.
 *
 * @param streamIndex the stream's index in the transaction, and so in its result
 * @param expectedOffset the required next offset, or {@link #ANY_OFFSET}
 * @param recordLengths the lengths of the stored records, which are consecutive in the payload
 */
@SuppressWarnings("ArrayRecordComponent")
public record StreamWrite(
    int streamIndex,
    StreamName name,
    long expectedOffset,
    List<CursorChange> cursors,
    int[] recordLengths) {
  public static final long ANY_OFFSET = -1;

  static StreamWrite read(ByteBuf input) {
    int indexAndFlag = Wire.readVarintAsInt(input);
    StreamName name = StreamName.read(input);
    long expectedOffset = ANY_OFFSET;
    List<CursorChange> cursors = List.of();
    if ((indexAndFlag & 1) != 0) {
      expectedOffset = Wire.readVarint(input) - 1;
      cursors = new ArrayList<>();
      for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
        cursors.add(CursorChange.read(input));
      }
    }
    int[] recordLengths = new int[Wire.readLength(input)];
    for (int i = 0; i < recordLengths.length; i++) {
      recordLengths[i] = Wire.readVarintAsInt(input);
    }
    return new StreamWrite(indexAndFlag >> 1, name, expectedOffset, cursors, recordLengths);
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, 2L * streamIndex + (hasConditionsOrCursors() ? 1 : 0));
    name.writeName(output);
    if (hasConditionsOrCursors()) {
      Wire.writeVarint(output, expectedOffset + 1);
      Wire.writeVarint(output, cursors.size());
      cursors.forEach(cursor -> cursor.write(output));
    }
    Wire.writeVarint(output, recordLengths.length);
    for (int length : recordLengths) {
      Wire.writeVarint(output, length);
    }
  }

  public boolean hasConditionsOrCursors() {
    return expectedOffset != ANY_OFFSET || !cursors.isEmpty();
  }

  public boolean hasRecords() {
    return recordLengths.length > 0;
  }

  public int getPayloadBytes() {
    int total = 0;
    for (int length : recordLengths) {
      total += length;
    }
    return total;
  }
}
