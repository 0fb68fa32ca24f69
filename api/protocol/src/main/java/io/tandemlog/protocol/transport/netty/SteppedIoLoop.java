package io.tandemlog.protocol.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The {@link IoLoop} for Netty 4.2. Unlike Netty's own event loops, it can move to another thread
 * between two polls.
 */
final class SteppedIoLoop extends AbstractScheduledEventExecutor implements IoLoop, IoEventLoop {

  private static final long NO_DEADLINE = -1;

  private final NettyEventLoop owner;
  private final IoHandler handler;
  private final Wait wait = new Wait();

  /** Netty's own tasks. Those of the owner have a separate queue, which stops at an exception. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private final Promise<Void> termination = new DefaultPromise<>(GlobalEventExecutor.INSTANCE);
  private volatile Thread thread;
  private volatile boolean isClosed;
  private boolean isInitialized;

  /** Tells the handler how long it may wait for socket events. */
  private final class Wait implements IoHandlerContext {
    long maxNanos;

    @Override
    public boolean canBlock() {
      return maxNanos != NettyEventLoop.NO_WAIT
          && tasks.isEmpty()
          && !hasScheduledTasks()
          && owner.canBlock();
    }

    @Override
    public long delayNanos(long nowNanos) {
      long nextDeadlineNanos = deadlineNanos();
      return nextDeadlineNanos == NO_DEADLINE
          ? Long.MAX_VALUE
          : Math.max(0, nextDeadlineNanos - ticker().nanoTime());
    }

    @Override
    public long deadlineNanos() {
      long taskNanos = nextScheduledTaskDeadlineNanos();
      if (maxNanos <= 0) {
        return taskNanos;
      }
      long ownerNanos = ticker().nanoTime() + maxNanos;
      return taskNanos == NO_DEADLINE ? ownerNanos : Math.min(taskNanos, ownerNanos);
    }
  }

  SteppedIoLoop(NettyEventLoop owner, Thread thread) {
    this.owner = owner;
    this.thread = thread;
    handler = Sockets.createIoHandlerFactory().newHandler(this);
  }

  @Override
  public void runIterations() {
    try {
      while (owner.isRunning()) {
        pollSockets(owner.beginIteration());
        owner.finishIteration();
      }
    } catch (Throwable e) {
      owner.fail(e);
    } finally {
      closeChannels();
    }
  }

  /** Handles socket events. {@code maxWaitNanos} is as in {@link NettyEventLoop#beginIteration}. */
  void pollSockets(long maxWaitNanos) {
    if (!isInitialized) {
      isInitialized = true;
      handler.initialize();
    }
    wait.maxNanos = maxWaitNanos;
    handler.run(wait);
    if (nextScheduledTaskDeadlineNanos() != NO_DEADLINE) {
      fetchFromScheduledTaskQueue(tasks);
    }
    runTasks();
  }

  void moveToThread(Thread newThread) {
    thread = newThread;
  }

  /** Stops the owner, and releases the sockets and the poller. */
  void closeChannels() {
    owner.abort();
    try {
      // A pending registration adds a channel, and closing a channel adds tasks.
      do {
        runTasks();
        handler.prepareToDestroy();
      } while (!tasks.isEmpty());
      isClosed = true;
      runTasks();
      cancelScheduledTasks();
      handler.destroy();
    } finally {
      termination.setSuccess(null);
    }
  }

  @Override
  public void wakeUp() {
    if (!isClosed) {
      handler.wakeup();
    }
  }

  @Override
  public boolean isOwnedByCurrentThread() {
    return inEventLoop();
  }

  @Override
  public ChannelFuture registerChannel(Channel channel) {
    return register(channel);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (isClosed && tasks.remove(task)) {
      throw new RejectedExecutionException("the event loop is closed");
    }
    wakeUp();
  }

  @Override
  public boolean inEventLoop(Thread candidate) {
    return thread.equals(candidate);
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    if (!inEventLoop()) {
      return submit(() -> handler.register(handle));
    }
    try {
      return newSucceededFuture(handler.register(handle));
    } catch (Exception e) {
      return newFailedFuture(e);
    }
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement registers a raw handle, not a pipeline.
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return handler.isCompatible(handleType);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handlerType) {
    return handlerType.isInstance(handler);
  }

  @Override
  public IoEventLoop next() {
    return this;
  }

  @Override
  public @Nullable IoEventLoop parent() {
    return null;
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    owner.abort();
    return termination;
  }

  @Override
  @SuppressWarnings("deprecation")
  public void shutdown() {
    owner.abort();
  }

  @Override
  public Future<?> terminationFuture() {
    return termination;
  }

  @Override
  public boolean isShuttingDown() {
    return isClosed;
  }

  @Override
  public boolean isShutdown() {
    return isClosed;
  }

  @Override
  public boolean isTerminated() {
    return termination.isDone();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return termination.await(timeout, unit);
  }

  private void runTasks() {
    Runnable task;
    while ((task = tasks.poll()) != null) {
      safeExecute(task);
    }
  }
}
