package io.tandemlog.server.session;

import io.tandemlog.protocol.transport.EventLoop;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Detects a link that has gone silent. A link in use is probed along with a message, which costs no
 * packet. A quiet link is probed after the keepalive interval.
 */
final class SilenceDetector {
  private static final long NEVER = Long.MIN_VALUE;

  /** A link in use is probed after it has left messages unanswered for this part of the timeout. */
  static final int PROBE_DELAY_DIVISOR = 8;

  /** In a large cluster a link rarely carries an answer, and each PONG is a packet of its own. */
  private static final long PROBE_DELAY_NANOS_PER_SESSION = 5_000_000;

  /** Limits a node to 10 keepalive exchanges a second. Random probes also reach every link. */
  private static final long KEEPALIVE_NANOS_PER_SESSION = 100_000_000;

  private final EventLoop loop;
  private final IntSupplier sessionCount;
  private final LongSupplier timeoutExtensionNanos;
  private final SessionSettings settings;
  private final Runnable sendPing;
  private final Runnable onTimeout;

  /** Written on the link's loop, and also read by the control plane on loop 0. */
  private volatile long lastHeardNanos;

  /** When the link last moved bulk bytes. Read like {@code lastHeardNanos}. */
  private volatile long lastTransferNanos;

  private long firstUnansweredSendNanos = NEVER;
  private long unansweredPingNanos = NEVER;
  private boolean isStopped;

  /** {@code sessionCount} supplies the node's, and may be an estimate. */
  SilenceDetector(
      EventLoop loop,
      IntSupplier sessionCount,
      LongSupplier timeoutExtensionNanos,
      SessionSettings settings,
      Runnable sendPing,
      Runnable onTimeout) {
    this.loop = loop;
    this.sessionCount = sessionCount;
    this.timeoutExtensionNanos = timeoutExtensionNanos;
    this.settings = settings;
    this.sendPing = sendPing;
    this.onTimeout = onTimeout;
  }

  void start() {
    recordTransfer();
    recordReceive();
    checkKeepalive();
  }

  void stop() {
    isStopped = true;
  }

  long getLastHeardNanos() {
    return lastHeardNanos;
  }

  long getLastTransferNanos() {
    return lastTransferNanos;
  }

  /** Records that a large frame has arrived, or that a full socket has taken more bytes. */
  void recordTransfer() {
    lastTransferNanos = loop.getNanos();
  }

  void recordReceive() {
    lastHeardNanos = loop.getNanos();
    firstUnansweredSendNanos = NEVER;
    unansweredPingNanos = NEVER;
  }

  void recordSend() {
    if (firstUnansweredSendNanos == NEVER) {
      firstUnansweredSendNanos = loop.getNanos();
    } else if (loop.getNanos() - firstUnansweredSendNanos
        > Math.max(
            settings.silenceTimeout().toNanos() / PROBE_DELAY_DIVISOR,
            PROBE_DELAY_NANOS_PER_SESSION * sessionCount.getAsInt())) {
      probe();
    }
  }

  private void checkKeepalive() {
    if (isStopped) {
      return;
    }
    long intervalNanos =
        Math.max(
            settings.keepaliveInterval().toNanos(),
            KEEPALIVE_NANOS_PER_SESSION * sessionCount.getAsInt());
    long remainingNanos = lastHeardNanos + intervalNanos - loop.getNanos();
    if (remainingNanos <= 0) {
      probe();
      remainingNanos = intervalNanos;
    }
    // With jitter one side's PING usually arrives before the other side's is due.
    loop.schedule(
        remainingNanos + loop.getRandom().nextLong(intervalNanos / 8 + 1), this::checkKeepalive);
  }

  /** Sends a PING, unless one is unanswered. */
  void probe() {
    if (unansweredPingNanos == NEVER) {
      unansweredPingNanos = loop.getNanos();
      sendPing.run();
      awaitAnswer(unansweredPingNanos, 2);
    }
  }

  /** Waits in steps, so that one long pause of this process cannot use up the whole timeout. */
  private void awaitAnswer(long pingNanos, int remainingStepCount) {
    if (isStopped || unansweredPingNanos != pingNanos) {
      return;
    }
    if (remainingStepCount == 0) {
      onTimeout.run();
    } else {
      loop.schedule(
          (settings.silenceTimeout().toNanos() + timeoutExtensionNanos.getAsLong()) / 2,
          () -> awaitAnswer(pingNanos, remainingStepCount - 1));
    }
  }
}
