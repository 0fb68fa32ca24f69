package io.tandemlog.client;

import io.tandemlog.protocol.transport.EventLoop;

/** One moment on both local clocks. The monotonic clock stops while the machine is suspended. */
record ClockReading(long monotonicNanos, long wallMicros) {
  static ClockReading read(EventLoop loop) {
    return new ClockReading(loop.getNanos(), loop.getWallMicros());
  }

  /** Returns the time since {@code earlier}, by the clock that has advanced more. */
  long getMillisSince(ClockReading earlier) {
    long monotonicMicros = Math.max(0, monotonicNanos - earlier.monotonicNanos) / 1000;
    return Math.max(monotonicMicros, wallMicros - earlier.wallMicros) / 1000;
  }
}
