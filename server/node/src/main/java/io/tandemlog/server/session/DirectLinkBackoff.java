package io.tandemlog.server.session;

import java.util.concurrent.TimeUnit;

/**
 * Keeps a session on its relay for longer each time that the direct link fails soon after a return.
 */
final class DirectLinkBackoff {
  private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long FIRST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(64);

  private boolean wasRelayed;
  private boolean hasReturnFailed;
  private long delayNanos;

  /** Records the end of a direct link that lasted {@code durationNanos}. */
  void recordDirectLink(long durationNanos) {
    if (durationNanos >= STABLE_NANOS) {
      wasRelayed = false;
      delayNanos = 0;
    }
    hasReturnFailed = wasRelayed;
  }

  /** Returns the delay of a new relayed link's first probe of the direct link. */
  long startRelayedLink() {
    if (hasReturnFailed) {
      delayNanos = Math.clamp(2 * delayNanos, FIRST_DELAY_NANOS, MAX_DELAY_NANOS);
    }
    wasRelayed = true;
    hasReturnFailed = false;
    return delayNanos;
  }
}
