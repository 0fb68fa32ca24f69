package io.tandemlog.client;

import io.tandemlog.protocol.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/** Decides whether the client moves to a node that its gateway names. Runs on the loop. */
final class GatewayMoves {
  /** A client that cannot reach the advertised addresses would lose a second with every move. */
  private static final long MAX_DELAY_NANOS = 600_000_000_000L;

  /** A client with a placement key is slower anywhere else, so it tries again sooner at first. */
  private static final long FIRST_KEYED_DELAY_NANOS = 10_000_000_000L;

  private static final int DELAY_FACTOR = 4;

  private final EventLoop loop;
  private final long firstDelayNanos;

  /** The destination of a move, until its handshake ends. */
  private @Nullable String destination;

  private long delayNanos;
  private long nextMoveNanos;

  GatewayMoves(EventLoop loop, boolean hasPlacementKey) {
    this.loop = loop;
    firstDelayNanos = hasPlacementKey ? FIRST_KEYED_DELAY_NANOS : MAX_DELAY_NANOS;
    delayNanos = firstDelayNanos;
    nextMoveNanos = loop.getNanos();
  }

  /**
   * Returns whether the client moves to {@code address}. It does not during another move, because
   * two nodes can each take the other for the leader of its key.
   */
  boolean tryStartMove(String address) {
    boolean isStarted = destination == null && loop.getNanos() - nextMoveNanos >= 0;
    if (isStarted) {
      destination = address;
    }
    return isStarted;
  }

  void onConnected() {
    if (destination != null) {
      destination = null;
      delayNanos = firstDelayNanos;
    }
  }

  void onConnectionFailed() {
    if (destination != null) {
      destination = null;
      nextMoveNanos = loop.getNanos() + delayNanos;
      delayNanos = Math.min(DELAY_FACTOR * delayNanos, MAX_DELAY_NANOS);
    }
  }

  /** Refuses all moves for the longest delay. */
  void suspendMoves() {
    nextMoveNanos = loop.getNanos() + MAX_DELAY_NANOS;
  }
}
