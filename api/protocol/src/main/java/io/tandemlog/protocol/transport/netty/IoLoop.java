package io.tandemlog.protocol.transport.netty;

import io.tandemlog.protocol.transport.ConnectionHandler;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * A thread that does the system calls and the TLS of another loop's connections. While that loop
 * runs at an interval, this one runs once after each of its cycles, instead of once per packet. See
 * {@code journal/duty-cycle.md}.
 */
public final class IoLoop extends NettyEventLoop {
  /** Reading stops while the owner has not handled this much of all connections' input. */
  private static final long MAX_UNHANDLED_BYTES =
      Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final long FULL_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  final NettyEventLoop owner;

  private final AtomicLong unhandledBytes = new AtomicLong();
  private volatile long ownerIntervalNanos;

  public IoLoop(String threadName, NettyEventLoop owner, Consumer<Throwable> failureHandler) {
    super(threadName, failureHandler);
    this.owner = owner;
  }

  /** Returns the handler for a connection of this loop whose {@code handler} runs on the owner. */
  public ConnectionHandler offload(ConnectionHandler handler) {
    return new OffloadedConnection(this, handler).socketHandler;
  }

  /** Called by the owner after each cycle, with the present interval between its cycles. */
  public void onOwnerCycleEnded(long intervalNanos) {
    long previousIntervalNanos = ownerIntervalNanos;
    ownerIntervalNanos = intervalNanos;
    if (previousIntervalNanos > 0) {
      endPause();
    }
  }

  @Override
  protected long runDeferredTasks() {
    super.runDeferredTasks();
    return ownerIntervalNanos;
  }

  /** Counts input that was passed to the owner, and blocks while the owner is too far behind. */
  void chargeInput(int byteCount) {
    unhandledBytes.addAndGet(byteCount);
    while (unhandledBytes.get() > MAX_UNHANDLED_BYTES && owner.isRunning() && isRunning()) {
      LockSupport.parkNanos(FULL_PAUSE_NANOS);
    }
  }

  void releaseInput(int byteCount) {
    unhandledBytes.addAndGet(-byteCount);
  }
}
