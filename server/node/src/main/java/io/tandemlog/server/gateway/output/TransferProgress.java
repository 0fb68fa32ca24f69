package io.tandemlog.server.gateway.output;

import java.util.concurrent.TimeUnit;

/** Detects a transfer that holds a buffer and has moved less than 64 KiB in the last second. */
public final class TransferProgress {
  private static final int MIN_PROGRESS_BYTES = 64 << 10;
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long progressPosition;
  private long progressNanos;

  public void restartTimeout(long position, long nowNanos) {
    progressPosition = position;
    progressNanos = nowNanos;
  }

  public void recordPosition(long position, long nowNanos) {
    if (position - progressPosition >= MIN_PROGRESS_BYTES) {
      restartTimeout(position, nowNanos);
    }
  }

  public boolean isStalled(long nowNanos) {
    return nowNanos - progressNanos >= STALL_TIMEOUT_NANOS;
  }
}
