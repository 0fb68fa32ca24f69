package io.tandemlog.server.node.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.WorkQueue;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's threads for work outside its loops. They start on demand and end when idle. */
final class Workers {
  private static final long IDLE_SECONDS = 30;

  /** One for a plan and one for a status round. */
  private static final int COMPUTATION_THREAD_COUNT = 2;

  /** The store that transfers may use. */
  final @Nullable ObjectStore archive;

  /** Guarded by itself. Limits the jobs in {@link #foregroundPool} and {@link #backgroundPool}. */
  private final WorkQueue<Job> queue;

  // A thread cannot lower its niceness again, so the disk workers are in two pools.
  private final ThreadPoolExecutor foregroundPool =
      createElasticPool(new DefaultThreadFactory("tandem-disk-high", true));
  private final ThreadPoolExecutor backgroundPool =
      createElasticPool(createBackgroundFactory("tandem-disk-low"));
  private final ThreadPoolExecutor orderedPool = createFixedPool("tandem-store", 1);
  private final ThreadPoolExecutor computationPool =
      createFixedPool("tandem-compute", COMPUTATION_THREAD_COUNT);

  private final ThreadPoolExecutor transferPool =
      createElasticPool(createBackgroundFactory("tandem-transfer"));
  private final Consumer<Throwable> failureHandler;
  private volatile boolean isAborted;

  private record Job(Priority priority, Runnable task, Executor loop) {}

  Workers(int loopCount, @Nullable ObjectStore archive, Consumer<Throwable> failureHandler) {
    this.archive = archive;
    this.failureHandler = failureHandler;
    queue = new WorkQueue<>(loopCount);
  }

  /** {@code loop} is the caller's loop. */
  void submit(Priority priority, Runnable task, Executor loop) {
    Job job = new Job(priority, task, loop);
    boolean shouldStart;
    synchronized (queue) {
      shouldStart = queue.submitJob(priority, job);
    }
    if (shouldStart) {
      startJob(job);
    }
  }

  void submitOrdered(Runnable task) {
    orderedPool.execute(() -> runTask(task));
  }

  void submitComputation(Runnable task) {
    computationPool.execute(() -> runTask(task));
  }

  void submitTransfer(Runnable task) {
    transferPool.execute(() -> runTask(task));
  }

  /** Skips all jobs that have not started. Does not block. */
  void abort() {
    isAborted = true;
  }

  /** Waits for the running jobs. It never interrupts one, which would close the files it uses. */
  void close() {
    abort();
    // A transfer uses no file, and an object store must not delay the stop.
    transferPool.shutdown();
    List.of(foregroundPool, backgroundPool, orderedPool, computationPool)
        .forEach(ThreadPoolExecutor::close);
  }

  private void startJob(Job job) {
    (isForeground(job) ? foregroundPool : backgroundPool).execute(() -> runJobs(job));
  }

  /** Runs {@code firstJob}, and then queued jobs for as long as they belong to the same pool. */
  private void runJobs(Job firstJob) {
    Job job = firstJob;
    while (job != null && isForeground(job) == isForeground(firstJob)) {
      runTask(job.task());
      synchronized (queue) {
        job = queue.finishJob(job.priority());
      }
    }
    if (job != null) {
      // A thread that this one created would inherit its niceness.
      Job otherJob = job;
      otherJob.loop().execute(() -> startJob(otherJob));
    }
  }

  private void runTask(Runnable task) {
    try {
      if (!isAborted) {
        task.run();
      }
    } catch (Throwable e) {
      failureHandler.accept(e);
    }
  }

  private static boolean isForeground(Job job) {
    return job.priority().compareTo(Priority.COMMIT) <= 0;
  }

  private static ThreadPoolExecutor createElasticPool(ThreadFactory factory) {
    return createPool(0, Integer.MAX_VALUE, new SynchronousQueue<>(), factory);
  }

  private static ThreadPoolExecutor createFixedPool(String name, int threadCount) {
    return createPool(
        threadCount, threadCount, new LinkedBlockingQueue<>(), createBackgroundFactory(name));
  }

  private static ThreadPoolExecutor createPool(
      int coreCount, int maxCount, BlockingQueue<Runnable> tasks, ThreadFactory factory) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            coreCount,
            maxCount,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            tasks,
            factory,
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** A checkpoint, a replay or a plan keeps a core busy, and must not take it from a loop. */
  private static ThreadFactory createBackgroundFactory(String name) {
    ThreadFactory factory = new DefaultThreadFactory(name, true);
    return task ->
        factory.newThread(
            () -> {
              ThreadNiceness.raiseForBackgroundWork();
              task.run();
            });
  }
}
