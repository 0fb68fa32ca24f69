package io.tandemlog.http.bridge;

import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.netty.Sockets;
import java.security.SecureRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one client on an HTTP thread, and connects it to the node of this process. */
record BridgeLoop(ScheduledExecutorService executor, Consumer<ConnectionHandler> connector)
    implements EventLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(BridgeLoop.class);

  /** The source of client identities, which are secrets. */
  private static final RandomGenerator RANDOM = new SecureRandom();

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return RANDOM;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return Sockets.ALLOCATOR;
  }

  /** Never throws, because an exception on the calling loop would stop the node. */
  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("the HTTP server has stopped", e);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void deferWork(Runnable task) {
    execute(task);
  }

  @Override
  public void deferFlush(Runnable task) {
    execute(task);
  }

  @Override
  public void connect(String address, ConnectionHandler handler) {
    connector.accept(handler);
  }
}
