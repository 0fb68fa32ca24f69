package io.tandemlog.storage.disk;

import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.log.SegmentedLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link SegmentedLog} on real threads. The writer thread writes and syncs one batch after
 * another. A maintenance thread allocates segments ahead and samples the free space.
 */
public final class LogDriver implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogDriver.class);

  /** How long the last batch of an idle log stays without a mark. */
  private static final long MARK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Smaller rings belong to small nodes, where an idle node's resident memory matters more. */
  private static final int MIN_POPULATED_RING_BYTES = 128 << 20;

  private final SegmentedLog log;

  private final Consumer<Throwable> failureHandler;

  private final List<Thread> threads = new ArrayList<>();
  private final Thread maintenanceThread;

  /** The writer while it waits for a request. Otherwise null, which saves a useless wake-up. */
  private volatile @Nullable Thread idleWriter;

  private volatile boolean isStopped;

  /**
   * Opens the log in {@code directory} and starts the threads.
   *
   * @param compactionSampler see {@link io.tandemlog.storage.SpaceLedger#setCompactionSampler}
   * @param threadStarter starts the threads, which inherit the scheduling priority of its thread
   * @param failureHandler gets the error after which the log syncs nothing more
   */
  public LogDriver(
      BlockDirectory directory,
      StorageSettings settings,
      LongSupplier compactionSampler,
      Executor threadStarter,
      Consumer<Throwable> failureHandler) {
    ByteBuffer ringMemory = directory.allocateBuffer(settings.ringBytes());
    this.log =
        new SegmentedLog(directory, settings, ringMemory, () -> LockSupport.unpark(idleWriter));

    log.getSpaceLedger().setCompactionSampler(compactionSampler);
    this.failureHandler = failureHandler;
    this.maintenanceThread = addThread("log-maintenance", this::runMaintenance);
    if (ringMemory.capacity() >= MIN_POPULATED_RING_BYTES) {
      // Takes the first lap's page faults off the event loops.
      addThread("ring-populator", () -> Libc.populateMemory(ringMemory));
    }
    addThread("log-writer", this::runWriter);
    CompletableFuture.runAsync(() -> threads.forEach(Thread::start), threadStarter).join();
  }

  public SegmentedLog getLog() {
    return log;
  }

  /** Stops the threads, marks the last synced batch and closes the log. */
  @Override
  public void close() {
    boolean hasFailed = !stopThreads();
    for (Thread thread : threads) {
      joinUninterruptibly(thread);
    }
    try (log) {
      if (!hasFailed && log.writeMark()) {
        log.syncBatches();
      }
    }
  }

  private void runWriter() {
    while (!isStopped) {
      if (writeNextBatch()) {
        if (log.needsSegment()) {
          LockSupport.unpark(maintenanceThread);
        }
        log.syncBatches();
      }
    }
  }

  private boolean writeNextBatch() {
    if (!awaitRequest(MARK_DELAY_NANOS)) {
      // Records that nobody asked to sync are written too, because their batch carries the mark.
      if (!isStopped && (log.writeMark() || log.writeBatch())) {
        return true;
      }
      if (!awaitRequest(Long.MAX_VALUE)) {
        return false;
      }
    }

    return log.writeBatch();
  }

  /** Returns whether a sync was requested before the timeout. */
  private boolean awaitRequest(long timeoutNanos) {
    long startNanos = System.nanoTime();
    // Published before the check: a requester sets its flag first and reads this field second.
    idleWriter = Thread.currentThread();
    for (long remaining = timeoutNanos; remaining > 0 && !log.isSyncRequested() && !isStopped; ) {
      LockSupport.parkNanos(remaining);
      remaining = timeoutNanos - (System.nanoTime() - startNanos);
    }
    idleWriter = null;
    return log.isSyncRequested() && !isStopped;
  }

  private void runMaintenance() {
    while (!isStopped) {
      log.getSpaceLedger().sampleSpace();
      log.refreshFreeSpace();
      log.prepareSegment();
      LockSupport.parkNanos(MAINTENANCE_INTERVAL_NANOS);
    }
  }

  private Thread addThread(String name, Runnable task) {
    Thread thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler(
                (_, failure) -> {
                  if (stopThreads()) {
                    failureHandler.accept(failure);
                  } else {
                    LOGGER.warn("Thread {} failed while the log was stopping", name, failure);
                  }
                })
            .unstarted(task);
    threads.add(thread);
    return thread;
  }

  /** Returns false if the threads had already been told to stop. */
  private synchronized boolean stopThreads() {
    boolean wasRunning = !isStopped;
    isStopped = true;
    log.cancelSpaceWaits();
    threads.forEach(LockSupport::unpark);
    return wasRunning;
  }

  private static void joinUninterruptibly(Thread thread) {
    boolean isInterrupted = false;
    // The failure handler may close the log from one of these threads.
    while (thread.isAlive() && !thread.equals(Thread.currentThread())) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
