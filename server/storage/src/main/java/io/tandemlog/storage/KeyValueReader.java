package io.tandemlog.storage;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The read operations of a {@link KeyValueStore}. */
public interface KeyValueReader {
  byte @Nullable [] get(byte[] key);

  /**
   * Passes the entries from {@code startKey} (inclusive) to {@code endKey} (exclusive) to {@code
   * visitor} in order, until it returns false.
   */
  void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor);

  /** Returns whether there is an entry from {@code startKey} (inclusive) to {@code endKey}. */
  default boolean containsAny(byte[] startKey, byte[] endKey) {
    boolean[] isFound = {false};
    scan(
        startKey,
        endKey,
        (_, _) -> {
          isFound[0] = true;
          return false;
        });
    return isFound[0];
  }
}
