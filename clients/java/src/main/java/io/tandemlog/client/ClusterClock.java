package io.tandemlog.client;

import io.tandemlog.protocol.transport.EventLoop;

/** Cluster time: the gateway's last report, plus the monotonic time since. Runs on the loop. */
final class ClusterClock {
  private static final long MAX_ROUND_TRIP_NANOS = 1_000_000_000;

  private static final long MAX_IDLE_MILLIS = 1000;

  private final EventLoop loop;
  private long offsetMicros;
  private boolean isSet;
  private int unansweredCount;
  private long oldestRequestNanos;

  /** When commits were last sent, or the time was last confirmed for them. */
  private ClockReading lastUseTime;

  /** The number of reports that must arrive before a commit is sent. */
  private int awaitedReportCount;

  ClusterClock(EventLoop loop) {
    this.loop = loop;
    lastUseTime = ClockReading.read(loop);
  }

  long getMicros() {
    return offsetMicros + loop.getNanos() / 1000;
  }

  /** Records a HELLO, which is the first request of a connection. */
  void onHelloSent() {
    unansweredCount = 0;
    onRequestSent();
    awaitedReportCount = 1;
  }

  /**
   * Returns whether commits may be sent now. After an idle period, it first runs {@code pingSender}
   * and waits for that report. The machine may have been suspended, and a stale submit time that is
   * written to a dead connection could never be resolved.
   */
  boolean confirmTime(Runnable pingSender) {
    ClockReading now = ClockReading.read(loop);
    if (awaitedReportCount == 0 && now.getMillisSince(lastUseTime) > MAX_IDLE_MILLIS) {
      pingSender.run();
      awaitedReportCount = unansweredCount;
    }
    lastUseTime = now;
    return awaitedReportCount == 0;
  }

  void onRequestSent() {
    if (unansweredCount++ == 0) {
      oldestRequestNanos = loop.getNanos();
    }
  }

  /** A report that was read late, for example after a pause, is only a lower bound. */
  void onReport(long clusterMicros) {
    unansweredCount = Math.max(0, unansweredCount - 1);
    if (awaitedReportCount > 0) {
      awaitedReportCount--;
      lastUseTime = ClockReading.read(loop);
    }
    long now = loop.getNanos();
    if (!isSet || clusterMicros > getMicros() || now - oldestRequestNanos < MAX_ROUND_TRIP_NANOS) {
      isSet = true;
      offsetMicros = clusterMicros - now / 1000;
    }
  }
}
