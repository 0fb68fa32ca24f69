package io.tandemlog.server.node.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.archive.store.HttpUrlClient;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.UrlClient;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.netty.MovableEventLoop;
import io.tandemlog.protocol.transport.netty.Sockets;
import io.tandemlog.protocol.transport.netty.TlsContexts;
import io.tandemlog.server.kernel.Cycle;
import io.tandemlog.server.kernel.Iteration;
import io.tandemlog.server.kernel.MemoryPlan;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The production {@link NodeLoop}. */
final class ThreadedLoop extends MovableEventLoop implements NodeLoop, Iteration.Phases {
  private static final ByteBufAllocator ALLOCATOR =
      new StackAllocator(
          Sockets.ALLOCATOR,
          new MemoryPlan(Runtime.getRuntime().maxMemory()).getReusedBufferBytes());

  private final int index;
  private final Workers workers;
  private final LoopScheduler scheduler;
  private final Queue<Runnable> deferredHandOvers = new ArrayDeque<>();
  private final Queue<Runnable> deferredSeals = new ArrayDeque<>();
  private final Queue<Runnable> deferredSends = new ArrayDeque<>();
  private final Executor executor = this::execute;
  private final @Nullable TlsContexts tls;

  ThreadedLoop(
      int index,
      LoopScheduler scheduler,
      @Nullable TlsContexts tls,
      Workers workers,
      Consumer<Throwable> failureHandler) {
    super("tandem-loop-" + index, failureHandler);
    this.scheduler = scheduler;
    this.index = index;
    this.workers = workers;
    this.tls = tls;
  }

  @Override
  public boolean hasDirectMemoryFor(long bytes) {
    return DirectMemory.hasRoomFor(bytes);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return ALLOCATOR;
  }

  @Override
  public int getIndex() {
    return index;
  }

  @Override
  public Cycle getCycle() {
    return scheduler.getCycle();
  }

  @Override
  public double getUtilization() {
    return scheduler.getUtilization(index);
  }

  @Override
  public void deferHandOver(Runnable task) {
    deferredHandOvers.add(task);
  }

  @Override
  public void deferSeal(Runnable task) {
    deferredSeals.add(task);
  }

  @Override
  public void deferSend(Runnable task) {
    deferredSends.add(task);
  }

  @Override
  public boolean runHandOvers() {
    return runQueue(deferredHandOvers);
  }

  @Override
  public boolean runSeals() {
    return runQueue(deferredSeals);
  }

  @Override
  public boolean runSends() {
    return runQueue(deferredSends);
  }

  @Override
  protected boolean canBlock() {
    return super.canBlock() && deferredSeals.isEmpty();
  }

  @Override
  protected void runThread() {
    scheduler.runThread(index);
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

  @Override
  public <T> void runTransfer(Function<UrlClient, T> work, Consumer<T> completion) {
    workers.submitTransfer(createTask(() -> work.apply(new HttpUrlClient()), completion));
  }

  @Override
  public @Nullable ObjectStore getArchive() {
    return workers.archive;
  }

  private <T> Runnable createTask(Supplier<T> work, Consumer<T> completion) {
    return () -> {
      T result = work.get();
      execute(() -> completion.accept(result));
    };
  }
}
