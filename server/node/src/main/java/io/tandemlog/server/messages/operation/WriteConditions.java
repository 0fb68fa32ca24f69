package io.tandemlog.server.messages.operation;

import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.StreamChanges;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a write checks and sets, apart from its records.
 *
 * @param expectedOffset the required next offset, or {@link #ANY_OFFSET}
 */
public record WriteConditions(
    long expectedOffset, List<CursorChange> cursors, StreamChanges changes) {
  public static final long ANY_OFFSET = -1;

  public WriteConditions(long expectedOffset, List<CursorChange> cursors) {
    this(expectedOffset, cursors, StreamChanges.NONE);
  }

  static WriteConditions read(ArrayReader input, boolean hasChanges) {
    long expectedOffset = input.readVarint() - 1;
    List<CursorChange> cursors = new ArrayList<>();
    for (int remaining = input.readVarintAsInt(); remaining > 0; remaining--) {
      cursors.add(CursorChange.read(input));
    }
    return new WriteConditions(
        expectedOffset, cursors, hasChanges ? readChanges(input) : StreamChanges.NONE);
  }

  private static StreamChanges readChanges(ArrayReader input) {
    byte[] encoded = input.readBytes();
    StreamChanges changes =
        StreamChanges.fromFields(TaggedFields.read(Unpooled.wrappedBuffer(encoded)));
    if (!Arrays.equals(changes.encode(), encoded)) {
      throw new IllegalArgumentException("a stream write has an unknown change");
    }
    return changes;
  }

  public void write(ArrayWriter output) {
    output.writeVarint(expectedOffset + 1).writeVarint(cursors.size());
    cursors.forEach(cursor -> cursor.write(output));
    if (!changes.isEmpty()) {
      output.writeBytes(changes.encode());
    }
  }

  public boolean checksOffset() {
    return expectedOffset != ANY_OFFSET;
  }

  /** Returns whether it must follow every earlier append, and precede every later one. */
  public boolean clashesWithAppends() {
    return checksOffset() || changes.isClose();
  }

  /** Returns false if it only checks. */
  public boolean changesState() {
    for (CursorChange cursor : cursors) {
      if (cursor.isSet()) {
        return true;
      }
    }
    return !changes.isEmpty();
  }
}
