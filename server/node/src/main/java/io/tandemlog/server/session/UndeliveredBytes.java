package io.tandemlog.server.session;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts message bytes that are neither written to a socket nor handled by a local loop. Only the
 * sending loop adds and reads. Any loop subtracts, because a report by message costs a wake-up.
 */
final class UndeliveredBytes {
  private final AtomicLong deliveredBytes = new AtomicLong();
  private long addedBytes;

  void add(int bytes) {
    addedBytes += bytes;
  }

  void subtract(int bytes) {
    deliveredBytes.addAndGet(bytes);
  }

  long getBytes() {
    return addedBytes - deliveredBytes.get();
  }
}
