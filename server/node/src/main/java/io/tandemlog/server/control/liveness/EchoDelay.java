package io.tandemlog.server.control.liveness;

import java.util.concurrent.TimeUnit;

/**
 * Derives from the ages of one peer's echoes by how much congestion extends the timeouts. The
 * extension is 0 while a round trip is short, and a failure produces no echo that could raise it.
 * See {@code journal/decisions/repeated-messages.md}.
 */
final class EchoDelay {
  /** An echo waits up to one interval for the peer's next heartbeat. */
  private static final long HEALTHY_AGE_NANOS = 3 * PeerMonitor.INTERVAL_NANOS / 2;

  private static final int DELAY_FACTOR = 2;
  private static final long MAX_EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Each tick takes this part off the extension, which halves it in about 2 s. */
  private static final int DECAY_DIVISOR = 32;

  private static final long MIN_DECAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private long previousAgeNanos;
  private long extensionNanos;

  /** Records an echo that is newer than the previous one. One late echo follows any pause. */
  void recordEcho(long ageNanos) {
    long delayNanos = Math.min(ageNanos, previousAgeNanos) - HEALTHY_AGE_NANOS;
    previousAgeNanos = ageNanos;
    extensionNanos = Math.clamp(DELAY_FACTOR * delayNanos, extensionNanos, MAX_EXTENSION_NANOS);
  }

  /** Called every {@link PeerMonitor#INTERVAL_NANOS}. */
  void decayExtension() {
    long decayNanos = Math.max(MIN_DECAY_NANOS, extensionNanos / DECAY_DIVISOR);
    extensionNanos = Math.max(0, extensionNanos - decayNanos);
  }

  long getExtensionNanos() {
    return extensionNanos;
  }
}
