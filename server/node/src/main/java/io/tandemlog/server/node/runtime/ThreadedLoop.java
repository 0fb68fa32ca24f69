package io.tandemlog.server.node.runtime;

import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import io.tandemlog.protocol.transport.netty.TlsContexts;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The production {@link NodeLoop}. */
final class ThreadedLoop extends NettyEventLoop implements NodeLoop {
  private final int index;
  private final Workers workers;
  private final Executor executor = this::execute;
  private final @Nullable TlsContexts tls;

  ThreadedLoop(
      int index,
      Duration cadence,
      @Nullable TlsContexts tls,
      Workers workers,
      Consumer<Throwable> failureHandler) {
    super("tandem-loop-" + index, cadence.toNanos(), failureHandler);
    this.index = index;
    this.workers = workers;
    this.tls = tls;
  }

  @Override
  public int getIndex() {
    return index;
  }

  @Override
  public void connect(String address, ConnectionHandler handler) {
    connect(address, tls, handler);
  }

  @Override
  public long getWallMicros() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + now.getNano() / 1000;
  }

  @Override
  public <T> void runBlocking(Priority priority, Supplier<T> work, Consumer<T> completion) {
    workers.submit(priority, createTask(work, completion), executor);
  }

  @Override
  public <T> void runInStoreOrder(Supplier<T> work, Consumer<T> completion) {
    workers.submitOrdered(createTask(work, completion));
  }

  @Override
  public <T> void runComputation(Supplier<T> work, Consumer<T> completion) {
    workers.submitComputation(createTask(work, completion));
  }

  private <T> Runnable createTask(Supplier<T> work, Consumer<T> completion) {
    return () -> {
      T result = work.get();
      execute(() -> completion.accept(result));
    };
  }
}
