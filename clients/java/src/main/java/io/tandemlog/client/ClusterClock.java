package io.tandemlog.client;

import io.tandemlog.protocol.transport.EventLoop;

/** Cluster time: the gateway's last report, plus the monotonic time since. Runs on the loop. */
final class ClusterClock {
  private static final long MAX_ROUND_TRIP_NANOS = 1_000_000_000;

  private final EventLoop loop;
  private long offsetMicros;
  private boolean isSet;
  private int unansweredCount;
  private long oldestRequestNanos;

  ClusterClock(EventLoop loop) {
    this.loop = loop;
  }

  long getMicros() {
    return offsetMicros + loop.getNanos() / 1000;
  }

  /** Records a HELLO, which is the first request of a connection. */
  void onHelloSent() {
    unansweredCount = 0;
    onRequestSent();
  }

  void onRequestSent() {
    if (unansweredCount++ == 0) {
      oldestRequestNanos = loop.getNanos();
    }
  }

  /** A report that was read late, for example after a pause, is only a lower bound. */
  void onReport(long clusterMicros) {
    unansweredCount = Math.max(0, unansweredCount - 1);
    long now = loop.getNanos();
    if (!isSet || clusterMicros > getMicros() || now - oldestRequestNanos < MAX_ROUND_TRIP_NANOS) {
      isSet = true;
      offsetMicros = clusterMicros - now / 1000;
    }
  }
}
