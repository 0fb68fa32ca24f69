package io.tandemlog.protocol.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EventLoop} on a daemon thread of its own. The first exception that escapes a task or a
 * handler stops it: nothing else runs, not even the flushes that were deferred before.
 */
public class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final int MAX_TASKS_PER_ITERATION = 16_384;
  static final long NO_WAIT = -1;
  static final long UNLIMITED_WAIT = 0;

  /**
   * The open connections of this loop, those with peers too, for the listener's choice of a loop.
   */
  final AtomicInteger connectionCount = new AtomicInteger();

  final Thread homeThread;
  final IoLoop ioLoop;
  private final Consumer<Throwable> failureHandler;

  private final RandomGenerator random = new SecureRandom();
  private final Queue<Runnable> submittedTasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> readyTasks = new ArrayDeque<>();
  private final Queue<Runnable> deferredWork = new ArrayDeque<>();
  private final Queue<Runnable> deferredFlushes = new ArrayDeque<>();
  private final Queue<ScheduledTask> timers = new PriorityQueue<>();
  private long timerCount;
  private long cachedNanos;
  private boolean isClockCached;
  private boolean isCloseRequested;
  private volatile boolean isStopped;

  /**
   * Creates a loop that runs once {@link #startThread} is called.
   *
   * @param failureHandler receives the exception that stopped the loop, on its thread
   */
  public NettyEventLoop(String threadName, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    this.homeThread = new FastThreadLocalThread(this::runThread, threadName);
    this.ioLoop = hasIoHandlers() ? new SteppedIoLoop(this, homeThread) : new LegacyIoLoop(this);
    homeThread.setDaemon(true);
  }

  public static NettyEventLoop start(String threadName, Consumer<Throwable> failureHandler) {
    NettyEventLoop loop = new NettyEventLoop(threadName, failureHandler);
    loop.startThread();
    return loop;
  }

  public final void startThread() {
    homeThread.start();
  }

  public final boolean inEventLoop() {
    return ioLoop.isOwnedByCurrentThread();
  }

  @Override
  public final long getNanos() {
    if (!isClockCached) {
      cachedNanos = System.nanoTime();
      isClockCached = true;
    }
    return cachedNanos;
  }

  @Override
  public final long readClockNanos() {
    return System.nanoTime();
  }

  @Override
  public final RandomGenerator getRandom() {
    return random;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return Sockets.ALLOCATOR;
  }

  /** A task that is submitted after the loop has stopped is dropped. */
  @Override
  public final void execute(Runnable task) {
    if (!isStopped) {
      submittedTasks.add(task);
      ioLoop.wakeUp();
    }
  }

  @Override
  public final void schedule(long delayNanos, Runnable task) {
    long boundedDelayNanos = Math.max(0, Math.min(delayNanos, Long.MAX_VALUE / 4));
    // The extra nanosecond defers a timer that reschedules itself to the next iteration.
    timers.add(new ScheduledTask(getNanos() + boundedDelayNanos + 1, timerCount++, task));
  }

  @Override
  public final void deferWork(Runnable task) {
    deferredWork.add(task);
  }

  @Override
  public final void deferFlush(Runnable task) {
    deferredFlushes.add(task);
  }

  @Override
  public void connect(String address, ConnectionHandler handler) {
    connect(address, null, handler);
  }

  /** Opens a connection with TLS, unless {@code tls} is null. */
  public final void connect(String address, @Nullable TlsContexts tls, ConnectionHandler handler) {
    new Connector(this, tls, handler).connect(address);
  }

  /**
   * Runs the tasks submitted so far, then closes all connections without notifying their handlers.
   * On another thread it waits until the loop's thread has ended.
   */
  @Override
  public final void close() {
    execute(() -> isCloseRequested = true);
    if (!inEventLoop()) {
      try {
        homeThread.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Stops the loop after its running task, without a flush. May be called on any thread. */
  public final void abort() {
    isStopped = true;
    ioLoop.wakeUp();
  }

  /** Returns whether the loop runs no further task. May be called on any thread. */
  public final boolean isStopped() {
    return isStopped || !homeThread.isAlive();
  }

  /** Starts a socket callback, and returns false if it must do nothing. */
  final boolean beginCallback() {
    // The first callback after a wait starts the iteration's clock, so the wait is not work.
    getNanos();
    return !isStopped;
  }

  final void fail(Throwable cause) {
    if (!isStopped) {
      isStopped = true;
      failureHandler.accept(cause);
    }
  }

  final ChannelFuture register(Channel channel) {
    return ioLoop.registerChannel(channel);
  }

  final boolean isRunning() {
    return !isStopped && !isCloseRequested;
  }

  protected boolean canBlock() {
    return submittedTasks.isEmpty() && deferredWork.isEmpty() && !isStopped;
  }

  /** Returns how long the iteration may wait for socket events. */
  final long beginIteration() {
    isClockCached = false;
    return computeWaitNanos();
  }

  /** Runs the part of an iteration that follows its socket events. */
  final void finishIteration() {
    collectSubmittedTasks();
    collectDueTimers(getNanos());
    runTasksAndWork();
    // What other threads have submitted meanwhile joins this flush.
    runTasksAndWork();
    runDeferredFlushes();
  }

  final boolean runTasksAndWork() {
    collectSubmittedTasks();
    boolean hasRunTasks = runAll(readyTasks);
    return runAll(deferredWork) || hasRunTasks;
  }

  final boolean runDeferredFlushes() {
    return runAll(deferredFlushes);
  }

  /** The body of the loop's thread. */
  protected void runThread() {
    ioLoop.runIterations();
  }

  private static boolean hasIoHandlers() {
    return Channel.class.getResource("IoHandler.class") != null;
  }

  private long computeWaitNanos() {
    ScheduledTask timer = timers.peek();
    if (timer == null) {
      return UNLIMITED_WAIT;
    }
    long remainingNanos = timer.deadlineNanos - System.nanoTime();
    return remainingNanos > 0 ? remainingNanos : NO_WAIT;
  }

  final void collectSubmittedTasks() {
    Runnable task;
    while (readyTasks.size() < MAX_TASKS_PER_ITERATION && (task = submittedTasks.poll()) != null) {
      readyTasks.add(task);
    }
  }

  final void collectDueTimers(long nowNanos) {
    while (!timers.isEmpty() && timers.element().deadlineNanos - nowNanos <= 0) {
      readyTasks.add(timers.remove().task);
    }
  }

  final boolean runAll(Queue<Runnable> tasks) {
    boolean hasRun = false;
    Runnable task;
    while (!isStopped && (task = tasks.poll()) != null) {
      hasRun = true;
      task.run();
    }
    return hasRun;
  }

  private record ScheduledTask(long deadlineNanos, long sequence, Runnable task)
      implements Comparable<ScheduledTask> {
    @Override
    public int compareTo(ScheduledTask other) {
      int order = Long.signum(deadlineNanos - other.deadlineNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }
}
