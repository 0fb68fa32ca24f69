package io.tandemlog.server.partition.retention;

import io.tandemlog.server.messages.StreamName;
import java.util.Arrays;
import java.util.Comparator;

/** The timestamp and the offset of a stream's oldest record. */
record ExpiryEntry(long timestamp, StreamName name, long firstOffset) {
  static final Comparator<ExpiryEntry> NAME_ORDER =
      (left, right) -> Arrays.compareUnsigned(left.name.getBytes(), right.name.getBytes());
}
