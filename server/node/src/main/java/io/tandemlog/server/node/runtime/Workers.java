package io.tandemlog.server.node.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tandemlog.server.kernel.NodeLoop.WorkClass;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A node's thread pools for blocking work. Threads start on demand and end when idle. */
final class Workers {
  private static final long IDLE_SECONDS = 30;
  private static final int BACKGROUND_NICENESS = 8;

  private final Map<WorkClass, ThreadPoolExecutor> pools = new EnumMap<>(WorkClass.class);
  private final Consumer<Throwable> failureHandler;
  private volatile boolean isAborted;

  Workers(int loopCount, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    for (WorkClass workClass : WorkClass.values()) {
      int threadCount =
          switch (workClass) {
            case LOOKUP -> 2 * loopCount;
            // Catch-up makes many small direct reads, so its rate depends on the disk's queue
            // depth.
            case READ -> Math.max(32, 8 * loopCount);
            case SCRUB, MAINTENANCE -> 1;
          };
      String name = "tandem-" + workClass.name().toLowerCase(Locale.ROOT);
      // Callers bound their outstanding jobs, so the queue needs no limit of its own.
      ThreadPoolExecutor pool =
          new ThreadPoolExecutor(
              threadCount,
              threadCount,
              IDLE_SECONDS,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              createThreadFactory(name, workClass),
              new ThreadPoolExecutor.DiscardPolicy());
      pool.allowCoreThreadTimeOut(true);
      pools.put(workClass, pool);
    }
  }

  void submit(WorkClass workClass, Runnable job) {
    requireNonNull(pools.get(workClass)).execute(() -> runJob(job));
  }

  /** Skips all jobs that have not started. Does not block. */
  void abort() {
    isAborted = true;
  }

  /** Waits for the running jobs. It never interrupts one, which would close the files it uses. */
  void close() {
    abort();
    pools.values().forEach(ThreadPoolExecutor::close);
  }

  private void runJob(Runnable job) {
    try {
      if (!isAborted) {
        job.run();
      }
    } catch (Throwable e) {
      failureHandler.accept(e);
    }
  }

  private static ThreadFactory createThreadFactory(String name, WorkClass workClass) {
    ThreadFactory factory = new DefaultThreadFactory(name, true);
    // A checkpoint or a replay keeps a core busy for seconds, and must not take it from a loop.
    return workClass == WorkClass.LOOKUP
        ? factory
        : task ->
            factory.newThread(
                () -> {
                  ThreadNiceness.lowerThreadPriority(BACKGROUND_NICENESS);
                  task.run();
                });
  }
}
