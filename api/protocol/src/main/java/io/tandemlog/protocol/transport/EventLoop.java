package io.tandemlog.protocol.transport;

import io.netty.buffer.ByteBufAllocator;
import java.util.random.RandomGenerator;

/**
 * One thread of execution. Only {@link #execute} may be called from another thread.
 *
 * <p>An iteration handles input, tasks and timers, then runs the deferred work until none is left,
 * then runs the deferred flushes. No method runs its task before it returns.
 */
public interface EventLoop {
  /** Returns monotonic time. The value may be cached for one iteration, so the call is cheap. */
  long getNanos();

  /**
   * Returns the time of {@link #getNanos} without its cache, to measure work within an iteration.
   */
  default long readClockNanos() {
    return getNanos();
  }

  /** Returns the wall clock, which can jump, but which also advances during a suspend. */
  default long getWallMicros() {
    return System.currentTimeMillis() * 1000;
  }

  RandomGenerator getRandom();

  ByteBufAllocator getAllocator();

  /**
   * Runs {@code task} on this loop. Tasks from one thread run in submission order, possibly in the
   * current iteration.
   */
  void execute(Runnable task);

  /** Runs {@code task} once, in a later iteration, after at least {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);

  /** Runs {@code task} once, after this iteration's input. State machines seal batches here. */
  void deferWork(Runnable task);

  /** Runs {@code task} once, after this iteration's deferred work. Output is flushed here. */
  void deferFlush(Runnable task);

  /**
   * Opens a connection to {@code address} (HOST:PORT), owned by this loop. The handler gets {@code
   * onOpen} on success, and {@code onClosed} alone on failure or after a connect timeout.
   */
  void connect(String address, ConnectionHandler handler);
}
