package io.tandemlog.server.replication.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The log positions that one loop's transfers need. */
public final class LogPins {
  private final LongArrayList positions = new LongArrayList();
  private volatile long lowestPosition = Long.MAX_VALUE;

  /** Keeps the log from {@code position} until the returned task runs. It must run only once. */
  public Runnable pinPosition(long position) {
    positions.add(position);
    updateLowestPosition();
    return () -> {
      positions.rem(position);
      updateLowestPosition();
    };
  }

  /** Returns the lowest pinned position, or {@link Long#MAX_VALUE}. Thread-safe. */
  public long getLowestPosition() {
    return lowestPosition;
  }

  private void updateLowestPosition() {
    lowestPosition = positions.longStream().min().orElse(Long.MAX_VALUE);
  }
}
