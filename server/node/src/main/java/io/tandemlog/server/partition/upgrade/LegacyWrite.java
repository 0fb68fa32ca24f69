package io.tandemlog.server.partition.upgrade;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.WriteConditions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What one transaction does to one stream. Its records are consecutive in the payload. */
@SuppressWarnings("ArrayRecordComponent")
record LegacyWrite(
    int streamIndex, StreamName name, WriteConditions conditions, int[] recordLengths) {
  private static final WriteConditions NO_CONDITIONS =
      new WriteConditions(WriteConditions.ANY_OFFSET, List.of());

  static LegacyWrite read(ByteBuf input) {
    int indexAndFlag = Wire.readVarintAsInt(input);
    StreamName name = StreamName.read(input);
    WriteConditions conditions = (indexAndFlag & 1) == 0 ? NO_CONDITIONS : readConditions(input);
    int[] recordLengths = new int[Wire.readLength(input)];
    Arrays.setAll(recordLengths, _ -> Wire.readVarintAsInt(input));
    return new LegacyWrite(indexAndFlag >> 1, name, conditions, recordLengths);
  }

  private static WriteConditions readConditions(ByteBuf input) {
    long expectedOffset = Wire.readVarint(input) - 1;
    List<CursorChange> cursors = new ArrayList<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      cursors.add(
          new CursorChange(
              Wire.readString(input), input.readByte(), input.readLong(), input.readLong()));
    }
    return new WriteConditions(expectedOffset, cursors);
  }

  /** Writes this write as a {@link StreamWrite}. */
  void writeConverted(ArrayWriter output) {
    StreamWrite.writeStart(
        output,
        name.getBytes(),
        streamIndex,
        recordLengths.length,
        hasConditions() ? conditions : null,
        /* hasChecksums= */ false);
    for (int length : recordLengths) {
      output.writeVarint(length);
    }
    if (hasConditions()) {
      conditions.write(output);
    }
  }

  boolean hasConditions() {
    return !conditions.equals(NO_CONDITIONS);
  }

  boolean hasRecords() {
    return recordLengths.length > 0;
  }

  int getPayloadBytes() {
    return Arrays.stream(recordLengths).sum();
  }
}
