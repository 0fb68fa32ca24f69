package io.tandemlog.raft;

import org.jspecify.annotations.Nullable;

/** A cursor over the consecutive entries that arrived with an append. */
public interface EntryBatch {
  /** Moves to the next entry. Returns false after the last one. */
  boolean advance();

  EntryDigest getDigest();

  /** Returns the hash of the entry that precedes the current one in the leader's log. */
  long getPreviousHash();

  /** Returns the current entry's configuration, or null if it is another kind of entry. */
  @Nullable Configuration getConfiguration();

  /**
   * Writes the current entry to storage, where it replaces any entries at or after its index.
   * Returns false if storage is full; {@link Raft#onStorageReady} must then follow.
   */
  boolean store();
}
