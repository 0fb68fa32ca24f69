package io.tandemlog.server.partition.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * In order of name, at least the streams whose state in the store was out of date when this view
 * was created. It stays valid across checkpoints: a stream that has been evicted since has the
 * state of its eviction.
 */
public final class ChangedStreamView {
  private final ChangedStreams older;
  private final ChangedStreams newer;
  private final int olderCount;
  private final int newerCount;

  /** {@code older} is the list of the running checkpoint, or else the same as {@code newer}. */
  ChangedStreamView(ChangedStreams older, ChangedStreams newer) {
    this.older = older;
    this.newer = newer;
    olderCount = older.getStreams().size();
    newerCount = newer.getStreams().size();
  }

  /**
   * Indexes up to {@code maxCount} streams per list that no earlier view has indexed. Returns true
   * once all are indexed, which {@link #findCeiling} requires.
   */
  public boolean indexStreams(int maxCount) {
    return older.indexNames(olderCount, maxCount) && newer.indexNames(newerCount, maxCount);
  }

  /** Returns the stream with the lowest name at or above {@code name}. */
  public @Nullable Stream findCeiling(byte[] name) {
    Stream olderStream = older.findCeiling(name);
    Stream newerStream = newer.findCeiling(name);
    if (olderStream == null || newerStream == null) {
      return olderStream == null ? newerStream : olderStream;
    }
    boolean isOlderLower =
        Arrays.compareUnsigned(olderStream.getBytes(), newerStream.getBytes()) < 0;
    return isOlderLower ? olderStream : newerStream;
  }
}
