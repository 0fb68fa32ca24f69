package io.tandemlog.server.partition.state;

import io.tandemlog.server.messages.operation.CursorChange;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A stream's cursors, with an estimate of their heap use. Only {@link #setCursor} changes it. */
@SuppressWarnings("serial")
final class CursorMap extends TreeMap<String, Long> {
  private static final int MAP_BYTES = 64;

  /** A tree entry, a boxed value, a string and the header of its array. */
  private static final int CURSOR_BYTES = 96;

  private int heapBytes = MAP_BYTES;

  /** The length of the stored state if this is a placeholder for its cursors, and otherwise 0. */
  private int omittedBytes;

  CursorMap() {}

  CursorMap(CursorMap source) {
    super(source);
    heapBytes = source.heapBytes;
  }

  /** Returns a placeholder for cursors that are only in the store, in about {@code storedBytes}. */
  static CursorMap createPlaceholder(int storedBytes) {
    CursorMap placeholder = new CursorMap();
    placeholder.omittedBytes = storedBytes;
    return placeholder;
  }

  /**
   * Returns a copy of {@code source} with the sets among {@code changes}, or else {@code source}.
   */
  static @Nullable CursorMap applyChanges(@Nullable CursorMap source, List<CursorChange> changes) {
    CursorMap changed = null;
    for (CursorChange change : changes) {
      if (change.isSet()) {
        if (changed == null) {
          changed = source == null ? new CursorMap() : new CursorMap(source);
        }
        changed.setCursor(change.name(), change.newValue());
      }
    }
    return changed != null ? changed : source;
  }

  boolean isPlaceholder() {
    return omittedBytes > 0;
  }

  /** Returns the heap during a checkpoint, which reads the omitted cursors to write them again. */
  int getCheckpointBytes() {
    return heapBytes + omittedBytes;
  }

  void setCursor(String name, Long value) {
    if (put(name, value) == null) {
      boolean isLatin1 = name.chars().allMatch(character -> character <= 0xFF);
      heapBytes += CURSOR_BYTES + (isLatin1 ? 1 : 2) * name.length();
    }
  }

  int getHeapBytes() {
    return heapBytes;
  }
}
