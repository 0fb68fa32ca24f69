package io.tandemlog.http.bridge;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Counts a connection's output that another thread has not taken yet. */
public final class OutputMeter {
  private static final int MAX_OUTPUT_BYTES = 512 << 10;

  private final AtomicLong outputBytes = new AtomicLong();
  private final AtomicBoolean isAwaitingRoom = new AtomicBoolean();

  public void addBytes(int byteCount) {
    outputBytes.addAndGet(byteCount);
  }

  /** Returns whether a writer that has found no room must now be notified. */
  public boolean removeBytes(int byteCount) {
    return outputBytes.addAndGet(-byteCount) <= MAX_OUTPUT_BYTES / 2
        && isAwaitingRoom.getAndSet(false);
  }

  public long getBytes() {
    return outputBytes.get();
  }

  public boolean hasRoom() {
    if (outputBytes.get() < MAX_OUTPUT_BYTES) {
      return true;
    }
    // The flag is set before the second read, so that a concurrent drain is not missed.
    isAwaitingRoom.set(true);
    return outputBytes.get() < MAX_OUTPUT_BYTES;
  }
}
