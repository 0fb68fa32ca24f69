package io.tandemlog.server.messages.operation;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What a write checks and sets, apart from its records.
 *
 * @param expectedOffset the required next offset, or {@link #ANY_OFFSET}
 */
public record WriteConditions(long expectedOffset, List<CursorChange> cursors) {
  public static final long ANY_OFFSET = -1;

  static WriteConditions read(ArrayReader input) {
    long expectedOffset = input.readVarint() - 1;
    List<CursorChange> cursors = new ArrayList<>();
    for (int remaining = input.readVarintAsInt(); remaining > 0; remaining--) {
      cursors.add(CursorChange.read(input));
    }
    return new WriteConditions(expectedOffset, cursors);
  }

  public void write(ArrayWriter output) {
    output.writeVarint(expectedOffset + 1).writeVarint(cursors.size());
    cursors.forEach(cursor -> cursor.write(output));
  }

  public boolean checksOffset() {
    return expectedOffset != ANY_OFFSET;
  }
}
