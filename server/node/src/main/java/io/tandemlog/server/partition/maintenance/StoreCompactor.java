package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.storage.SpaceLedger;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts the store while the {@link SpaceLedger} is short of space. The store by itself compacts
 * only after further writes, which a full disk refuses. Runs on loop 0.
 */
final class StoreCompactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreCompactor.class);
  private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Deleted tables of this size start a compaction at once. */
  private static final long MIN_GARBAGE_BYTES = 1 << 20;

  /** No estimate shows overwritten values, so a lasting shortage compacts for 5% of the time. */
  private static final int PAUSE_NANOS_PER_COMPACTION_NANO = 20;

  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LoopContext context;
  private final NodeLoop loop;
  private final SpaceLedger ledger;
  private long pauseEndNanos;

  /** The garbage that compactions have failed to free, because an open snapshot shows it. */
  private long retainedGarbageBytes;

  StoreCompactor(LoopContext context) {
    this.context = context;
    loop = context.loop();
    ledger = context.log().getSpaceLedger();
    pauseEndNanos = loop.getNanos();
  }

  void start() {
    loop.schedule(CHECK_NANOS, this::compactIfDue);
  }

  /** Compacts the store if its output fits, and tells {@code onDone} whether that has succeeded. */
  void compactStore(Consumer<Boolean> onDone) {
    measureStore(usage -> startCompaction(usage, onDone));
  }

  private void compactIfDue() {
    if (!ledger.pollShortage() || ledger.getCompactionBytes() == 0) {
      start();
      return;
    }
    long startNanos = loop.getNanos();
    measureStore(
        usage -> {
          retainedGarbageBytes = Math.min(retainedGarbageBytes, usage.garbageBytes());
          if (usage.garbageBytes() - retainedGarbageBytes >= MIN_GARBAGE_BYTES
              || startNanos - pauseEndNanos >= 0) {
            startCompaction(usage, _ -> startPause(startNanos, usage));
          } else {
            loop.schedule(loop.getNanos() - startNanos, this::start);
          }
        });
  }

  private void startPause(long startNanos, StoreUsage earlierUsage) {
    long pauseNanos = PAUSE_NANOS_PER_COMPACTION_NANO * (loop.getNanos() - startNanos);
    pauseEndNanos = loop.getNanos() + Math.max(MIN_PAUSE_NANOS, pauseNanos);
    measureStore(
        usage -> {
          // Otherwise the garbage may be from after the compaction's start.
          boolean isUnchanged =
              Math.abs(usage.garbageBytes() - earlierUsage.garbageBytes()) < MIN_GARBAGE_BYTES
                  && Math.abs(usage.liveBytes() - earlierUsage.liveBytes()) < MIN_GARBAGE_BYTES;
          retainedGarbageBytes = isUnchanged ? usage.garbageBytes() : 0;
          start();
        });
  }

  private void measureStore(Consumer<StoreUsage> onMeasured) {
    loop.runBlocking(
        Cleaner.selectPriority(context.log()),
        () -> {
          ledger.sampleSpace();
          return StoreUsage.measureStore(context.store());
        },
        onMeasured);
  }

  private void startCompaction(StoreUsage usage, Consumer<Boolean> onDone) {
    SpaceLedger.Reservation reservation =
        ledger.tryReserve(SpaceLedger.Job.CLEANUP, usage.liveBytes());
    if (reservation != null) {
      context.counters().increment("store.compaction_started");
      loop.runBlocking(
          Priority.MAINTENANCE,
          context.store()::startCompaction,
          compaction ->
              awaitCompaction(
                  compaction,
                  hasSucceeded -> {
                    reservation.close();
                    onDone.accept(hasSucceeded);
                  }));
    } else {
      context.counters().increment("store.compaction_lacked_space");
      onDone.accept(false);
    }
  }

  private void awaitCompaction(Future<?> compaction, Consumer<Boolean> onDone) {
    if (!compaction.isDone()) {
      loop.schedule(POLL_NANOS, () -> awaitCompaction(compaction, onDone));
      return;
    }
    boolean hasFailed = compaction.state() == Future.State.FAILED;
    if (hasFailed) {
      LOGGER.warn("Cannot compact the store: {}", compaction.exceptionNow().toString());
    }
    onDone.accept(!hasFailed);
  }
}
