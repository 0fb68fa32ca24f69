package io.tandemlog.server.control.liveness;

import io.tandemlog.server.kernel.NodeLoop;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Limits the sessions that probes open at a time. Without it, the nodes of a large cluster that
 * start together all dial each other at once, and the handshakes time out and are repeated.
 *
 * <p>The limit grows with each quick handshake and shrinks with each slow or failed one, so it
 * stays small while most nodes are absent or overloaded. See {@code
 * journal/decisions/bootstrap.md}.
 */
final class DialWindow {
  private static final int MIN_LIMIT = 4;
  private static final int MAX_LIMIT = 64;
  private static final long HANDSHAKE_LATENCY_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A failed dial occupies the window for this long, which bounds the rate of refusals. */
  private static final long FAILURE_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final NodeLoop loop;
  private final IntConsumer dialer;
  private final SequencedSet<Integer> waitingIds = new LinkedHashSet<>();
  private final Map<Integer, Dial> dials = new TreeMap<>();
  private int limit = MIN_LIMIT;

  private record Dial(long startNanos, long releaseNanos) {}

  /** {@code dialer} sends the node's probe, which opens the session. */
  DialWindow(NodeLoop loop, IntConsumer dialer) {
    this.loop = loop;
    this.dialer = dialer;
  }

  void requestDial(int nodeId) {
    waitingIds.add(nodeId);
    startDials();
  }

  /** A session was established, by either side. */
  void onConnected(int nodeId) {
    Dial dial = dials.remove(nodeId);
    if (dial != null) {
      adjustLimit(loop.getNanos() - dial.startNanos() < HANDSHAKE_LATENCY_THRESHOLD_NANOS ? 1 : -1);
    }
    if (waitingIds.remove(nodeId)) {
      dialer.accept(nodeId);
    }
    startDials();
  }

  void onDialFailed(int nodeId) {
    dials.computeIfPresent(
        nodeId, (_, dial) -> new Dial(dial.startNanos(), dial.startNanos() + FAILURE_HOLD_NANOS));
  }

  /** Called periodically. */
  void releaseFailedDials() {
    int oldCount = dials.size();
    dials.values().removeIf(dial -> loop.getNanos() - dial.releaseNanos() >= 0);
    adjustLimit(dials.size() - oldCount);
    startDials();
  }

  private void adjustLimit(int change) {
    limit = Math.clamp((long) limit + change, MIN_LIMIT, MAX_LIMIT);
  }

  private void startDials() {
    while (dials.size() < limit && !waitingIds.isEmpty()) {
      int nodeId = waitingIds.removeFirst();
      dials.putIfAbsent(nodeId, new Dial(loop.getNanos(), loop.getNanos() + EXPIRY_NANOS));
      dialer.accept(nodeId);
    }
  }
}
