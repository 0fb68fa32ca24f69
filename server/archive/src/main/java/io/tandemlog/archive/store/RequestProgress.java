package io.tandemlog.archive.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongSupplier;

/** The time of a request's last step, from which its timeout counts. Thread-safe. */
final class RequestProgress {
  /** Fewer bytes are no step, so a request whose bytes arrive one by one still times out. */
  static final int STEP_BYTES = 16 << 10;

  private final LongSupplier clock;
  private volatile long lastStepNanos;

  RequestProgress() {
    this(System::nanoTime);
  }

  RequestProgress(LongSupplier clock) {
    this.clock = clock;
    lastStepNanos = clock.getAsLong();
  }

  void recordStep() {
    lastStepNanos = clock.getAsLong();
  }

  long getIdleNanos() {
    return clock.getAsLong() - lastStepNanos;
  }

  /** Returns a view of {@code input} that records a step for each {@link #STEP_BYTES}. */
  InputStream trackInput(InputStream input) {
    return new FilterInputStream(input) {
      private int pendingBytes;

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int readCount = super.read(buffer, offset, length);
        pendingBytes += Math.max(0, readCount);
        if (pendingBytes >= STEP_BYTES) {
          pendingBytes = 0;
          recordStep();
        }
        return readCount;
      }
    };
  }
}
