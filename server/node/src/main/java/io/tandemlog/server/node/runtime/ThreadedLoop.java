package io.tandemlog.server.node.runtime;

import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.netty.IoLoop;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import io.tandemlog.protocol.transport.netty.TlsContexts;
import io.tandemlog.server.kernel.LoopScheduler;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Phase;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.SchedulerSettings;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The production {@link NodeLoop}. */
final class ThreadedLoop extends NettyEventLoop implements NodeLoop, LoopScheduler.Runner {
  final IoThreads ioThreads;

  private final LoopScheduler scheduler;
  private final Workers workers;
  private final Executor executor = this::execute;
  private final @Nullable TlsContexts tls;

  ThreadedLoop(
      SchedulerSettings settings,
      int ioThreadCount,
      @Nullable TlsContexts tls,
      Workers workers,
      Consumer<Throwable> failureHandler) {
    super("tandem-protocol", failureHandler);
    scheduler = new LoopScheduler(this, settings);
    ioThreads = new IoThreads(ioThreadCount, this, failureHandler);
    this.workers = workers;
    this.tls = tls;
  }

  @Override
  public LoopScheduler getScheduler() {
    return scheduler;
  }

  @Override
  public void deferWork(Runnable task) {
    scheduler.runInPhase(Phase.HANDLE, task);
  }

  @Override
  public void deferFlush(Runnable task) {
    scheduler.runInPhase(Phase.FLUSH, task);
  }

  @Override
  public long measureCycleNanos() {
    return readClockNanos() - getNanos();
  }

  /** This thread runs code only within a cycle. */
  @Override
  public void requestCycle() {}

  @Override
  protected boolean hasDeferredTasks() {
    return scheduler.hasReadyWork();
  }

  @Override
  protected long runDeferredTasks() {
    long pauseNanos = scheduler.finishCycle();
    ioThreads.onCycleEnded(scheduler.getCycleIntervalNanos());
    return pauseNanos;
  }

  @Override
  public void connect(String address, ConnectionHandler handler) {
    IoLoop ioLoop = ioThreads.selectLoop();
    if (ioLoop == null) {
      connect(address, tls, handler);
    } else {
      ioLoop.connect(address, tls, ioLoop.offload(handler));
    }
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
