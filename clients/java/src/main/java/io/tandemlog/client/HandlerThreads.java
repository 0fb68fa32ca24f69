package io.tandemlog.client;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The default handler executors, which all clients share. Idle threads of the pool exit. */
final class HandlerThreads {
  /** Before this release, a virtual thread that blocks inside a monitor also blocks its carrier. */
  private static final int MIN_VIRTUAL_THREAD_RELEASE = 24;

  static final Executor POOL = Executors.newCachedThreadPool(HandlerThreads::createThread);

  /** Starts the workers that replace many blocked ones: virtual threads, if the JDK has them. */
  static final Executor OVERFLOW = createOverflowExecutor();

  private static final ThreadPoolExecutor RESERVE =
      new ThreadPoolExecutor(
          1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), HandlerThreads::createThread);

  private HandlerThreads() {}

  /** Starts the thread that completes futures when the process cannot create another thread. */
  static void startReserveThread() {
    try {
      RESERVE.prestartCoreThread();
    } catch (OutOfMemoryError e) {
      // The process is at its limit on threads. The next call tries again.
    }
  }

  static void runOnPoolOrReserve(Runnable task) {
    try {
      POOL.execute(task);
    } catch (OutOfMemoryError e) {
      RESERVE.execute(task);
    }
  }

  /** Runs the short {@code task} on the JDK's timer thread, which outlives every client. */
  static void scheduleTask(long delayNanos, Runnable task) {
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(task);
  }

  /** Returns a test of whether the current thread is in {@link System#exit} at that time. */
  static BooleanSupplier createExitCheck() {
    Thread thread = Thread.currentThread();
    return () ->
        Arrays.stream(thread.getStackTrace())
            .anyMatch(
                frame ->
                    frame.getClassName().equals(Runtime.class.getName())
                        && frame.getMethodName().equals("exit"));
  }

  /** Clears the current thread's interrupt flag, and returns whether it was set. */
  static boolean clearInterrupt() {
    return Thread.interrupted();
  }

  static void restoreInterrupt() {
    Thread.currentThread().interrupt();
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "tandem-handler");
    thread.setDaemon(true);
    return thread;
  }

  private static Executor createOverflowExecutor() {
    if (Runtime.version().feature() < MIN_VIRTUAL_THREAD_RELEASE) {
      return POOL;
    }
    try {
      return (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Java " + Runtime.version() + " has no virtual threads", e);
    }
  }
}
