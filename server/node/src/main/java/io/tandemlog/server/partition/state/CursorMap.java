package io.tandemlog.server.partition.state;

import java.util.TreeMap;

/** A stream's cursors, with an estimate of their heap use. Only {@link #setCursor} changes it. */
@SuppressWarnings("serial")
final class CursorMap extends TreeMap<String, Long> {
  private static final int MAP_BYTES = 64;

  /** A tree entry, a boxed value, a string and the header of its array. */
  private static final int CURSOR_BYTES = 96;

  private int heapBytes = MAP_BYTES;

  CursorMap() {}

  CursorMap(CursorMap source) {
    super(source);
    heapBytes = source.heapBytes;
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
