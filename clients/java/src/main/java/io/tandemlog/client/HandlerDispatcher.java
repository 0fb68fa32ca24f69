package io.tandemlog.client;

import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs application code off the event loop.
 *
 * <p>Normally one worker drains everything that a loop iteration produced, so a batch costs one
 * thread wake-up. While tasks wait, a check on the loop adds workers: a few if the workers are
 * busy, and a doubling number if they are blocked. Only the workers run on other threads.
 *
 * <p>Handlers may wait for futures, and may occupy every worker or every thread of the executor.
 * Completions that no worker takes therefore move to a second dispatcher, which has no limit.
 */
final class HandlerDispatcher implements Executor {
  private static final Logger LOG = LoggerFactory.getLogger(HandlerDispatcher.class);
  private static final long CHECK_INTERVAL_NANOS = 2_000_000;
  private static final int MAX_BUSY_WORKERS = 4;
  private static final int MAX_WORKERS = 16_384;

  /** From this many new workers per check on, the process may reach its limit on threads. */
  private static final int RESERVE_THREAD_INCREMENT = 16;

  /** Virtual threads do not start while handlers occupy all carriers, so the wait has a limit. */
  private static final int MAX_CHECKS_WHILE_STARTING = 16;

  private final EventLoop loop;
  final Executor executor;
  private final Executor overflowExecutor;
  private final int maxWorkerCount;
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicLong submittedCount = new AtomicLong();
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong completedCount = new AtomicLong();
  private final AtomicInteger workerCount = new AtomicInteger();
  private final AtomicInteger startingWorkerCount = new AtomicInteger();

  /** Counts the workers started since the last time that workers were found blocked. */
  private AtomicInteger responsiveWorkerCount = new AtomicInteger();

  private long submittedAtLastCheck;
  private long completedAtLastCheck;
  private int nextIncrement = 1;
  private int checksWhileStarting;
  private boolean isFlushDeferred;
  private boolean isCheckScheduled;
  private @Nullable Runnable onDrained;
  private @Nullable Runnable firstCompletionAtLastCheck;
  private @Nullable HandlerDispatcher fallback;

  /** A null {@code executor} selects the shared {@link HandlerThreads}. */
  HandlerDispatcher(EventLoop loop, @Nullable Executor executor) {
    this(
        loop,
        executor != null ? executor : HandlerThreads.POOL,
        executor != null ? executor : HandlerThreads.OVERFLOW,
        MAX_WORKERS);
  }

  private HandlerDispatcher(
      EventLoop loop, Executor executor, Executor overflowExecutor, int maxWorkerCount) {
    this.loop = loop;
    this.executor = executor;
    this.overflowExecutor = overflowExecutor;
    this.maxWorkerCount = maxWorkerCount;
  }

  /** Queues a task on which a future depends, ahead of the follows. Called on the loop. */
  void submitCompletion(Runnable task) {
    submittedCount.incrementAndGet();
    completions.add(task);
    deferFlush();
  }

  /** Queues {@code task}. Called on the loop. */
  @Override
  public void execute(Runnable task) {
    requeue(task);
    deferFlush();
  }

  private void deferFlush() {
    if (!isFlushDeferred) {
      isFlushDeferred = true;
      loop.deferFlush(this::flush);
    }
  }

  /** Queues {@code task} from a running task, whose worker then finds it. */
  void requeue(Runnable task) {
    submittedCount.incrementAndGet();
    tasks.add(task);
  }

  /** Runs {@code task} on the loop once every queued task has a worker. */
  void runWhenDrained(Runnable task) {
    onDrained = task;
    scheduleCheck();
  }

  void flush() {
    isFlushDeferred = false;
    if (responsiveWorkerCount.get() == 0) {
      addWorker();
    }
    if (hasTasks()) {
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      submittedAtLastCheck = submittedCount.get();
      completedAtLastCheck = completedCount.get();
      loop.schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
    }
  }

  private void checkProgress() {
    isCheckScheduled = false;
    long overdueCount = submittedAtLastCheck - startedCount.get();
    boolean isStartingWorkers = startingWorkerCount.get() > 0;
    checksWhileStarting = isStartingWorkers ? checksWhileStarting + 1 : 0;
    if (overdueCount <= 0) {
      nextIncrement = 1;
    } else if (checksWhileStarting % MAX_CHECKS_WHILE_STARTING == 0) {
      if (2 * (completedCount.get() - completedAtLastCheck) < workerCount.get()) {
        responsiveWorkerCount = new AtomicInteger();
        addWorker();
        if (!isStartingWorkers) {
          int extraCount = (int) Math.min(nextIncrement, overdueCount) - 1;
          if (nextIncrement >= RESERVE_THREAD_INCREMENT && loop instanceof NettyEventLoop) {
            HandlerThreads.startReserveThread();
          }
          addWorkers(overflowExecutor, new AtomicInteger(), extraCount);
          nextIncrement = Math.min(2 * nextIncrement, MAX_WORKERS);
        }
      } else if (responsiveWorkerCount.get() < MAX_BUSY_WORKERS) {
        addWorker();
      }
    }
    // A simulated loop must start no threads.
    if (loop instanceof NettyEventLoop) {
      moveOverdueCompletions();
    }
    if (hasTasks()) {
      scheduleCheck();
    } else if (onDrained != null) {
      Runnable task = onDrained;
      onDrained = null;
      if (fallback == null) {
        task.run();
      } else {
        fallback.runWhenDrained(task);
      }
    }
  }

  /** Moves all completions to {@link #fallback} if the first has waited since the last check. */
  private void moveOverdueCompletions() {
    if (firstCompletionAtLastCheck != null
        && firstCompletionAtLastCheck.equals(completions.peek())) {
      if (fallback == null) {
        fallback =
            new HandlerDispatcher(
                loop,
                HandlerThreads::runOnPoolOrReserve,
                HandlerThreads.OVERFLOW,
                Integer.MAX_VALUE);
      }
      for (Runnable task = completions.poll(); task != null; task = completions.poll()) {
        startedCount.incrementAndGet();
        fallback.execute(task);
      }
    }
    firstCompletionAtLastCheck = isFlushDeferred ? null : completions.peek();
  }

  private boolean hasTasks() {
    return !completions.isEmpty() || !tasks.isEmpty();
  }

  private @Nullable Runnable pollTask() {
    Runnable task = completions.poll();
    return task != null ? task : tasks.poll();
  }

  private void addWorker() {
    addWorkers(executor, responsiveWorkerCount, 1);
  }

  private void addWorkers(Executor target, AtomicInteger group, int requestedCount) {
    int count = Math.min(requestedCount, maxWorkerCount - workerCount.get());
    if (count > 0) {
      adjustCounts(group, count);
      startWorkers(target, group, count);
    }
  }

  private void adjustCounts(AtomicInteger group, int startingCount) {
    workerCount.addAndGet(startingCount);
    startingWorkerCount.addAndGet(startingCount);
    group.addAndGet(startingCount);
  }

  /** Starts one worker, which starts the others, so that the loop does not create them all. */
  private void startWorkers(Executor target, AtomicInteger group, int count) {
    if (count == 0) {
      return;
    }
    try {
      target.execute(
          () -> {
            startWorkers(target, group, count / 2);
            startWorkers(target, group, count - 1 - count / 2);
            startingWorkerCount.decrementAndGet();
            runWorker(group);
          });
    } catch (RejectedExecutionException | OutOfMemoryError e) {
      // The tasks stay queued, and the next check tries again.
      adjustCounts(group, -count);
      LOG.debug("the handler executor did not accept a worker", e);
    }
  }

  private void runWorker(AtomicInteger group) {
    boolean wasInterrupted = false;
    while (true) {
      for (Runnable task = pollTask(); task != null; task = pollTask()) {
        startedCount.incrementAndGet();
        // An interrupt concerns the previous task or the executor, and must not fail this task.
        wasInterrupted |= HandlerThreads.clearInterrupt();
        try {
          task.run();
        } catch (RuntimeException | Error e) {
          LOG.error("a handler threw while it was handling the end of its follow", e);
        }
        completedCount.incrementAndGet();
      }
      // A flush that still counted this worker has queued its tasks before this second look.
      group.decrementAndGet();
      if (!hasTasks()) {
        workerCount.decrementAndGet();
        if (wasInterrupted) {
          HandlerThreads.restoreInterrupt();
        }
        return;
      }
      group.incrementAndGet();
    }
  }
}
