package io.tandemlog.simulator.cluster;

import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import io.tandemlog.storage.memory.MemoryStorage;
import org.jspecify.annotations.Nullable;

/** A node's storage, and the log's writer thread, which takes virtual time to write and sync. */
public final class SimulatedDisk {
  private static final long IDLE_MARK_DELAY_NANOS = 100 * Scheduler.MILLISECOND;
  private static final long CAPACITY_BYTES = 1L << 40;
  private static final long HUNG_POLL_NANOS = 50 * Scheduler.MILLISECOND;

  private final Scheduler scheduler;
  private final MemoryStorage storage;
  private final long normalSyncDelayNanos;
  private final long reserveBytes;
  private long extraSyncDelayNanos;
  private boolean isHung;
  private @Nullable Writer writer;

  SimulatedDisk(Scheduler scheduler, ClusterSettings settings) {
    this.scheduler = scheduler;
    storage = new MemoryStorage(settings.storage(), scheduler.getRandom().nextLong());
    reserveBytes = settings.storage().reserveBytes();
    normalSyncDelayNanos = settings.syncDelayNanos();
  }

  /** Returns the contents, which outlive the node's processes, and their fault methods. */
  public MemoryStorage getStorage() {
    return storage;
  }

  public void setExtraSyncDelayNanos(long extraSyncDelayNanos) {
    this.extraSyncDelayNanos = extraSyncDelayNanos;
  }

  /** Stops or resumes syncs and blocking jobs. */
  public void setHung(boolean isHung) {
    this.isHung = isHung;
    if (writer != null) {
      writer.process.setWorkersBlocked(isHung);
    }
  }

  /**
   * Fills the disk with other files until the log has only part of its reserve left, or frees it.
   */
  public void setNearlyFull(boolean isNearlyFull) {
    if (isNearlyFull) {
      limitFreeBytes(reserveBytes - 1);
    } else {
      storage.setCapacityBytes(CAPACITY_BYTES);
    }
  }

  /** Fills the disk with other files until {@code maxFreeBytes} are left. */
  public void limitFreeBytes(long maxFreeBytes) {
    storage.setCapacityBytes(CAPACITY_BYTES);
    long freeBytes = storage.getDiskUsage().freeBytes();
    if (freeBytes > 0) {
      storage.setCapacityBytes(CAPACITY_BYTES - freeBytes - reserveBytes + maxFreeBytes);
    }
  }

  void attach(SimulatedProcess process) {
    writer = new Writer(process);
    storage.setSyncRequestListener(writer::requestCommit);
    process.setWorkersBlocked(isHung);
    if (storage.isStoreOnDisk()) {
      samplePeriodically(process);
    }
  }

  private void samplePeriodically(SimulatedProcess process) {
    process.schedule(
        Scheduler.SECOND,
        () -> {
          storage.sampleSpace();
          samplePeriodically(process);
        });
  }

  private final class Writer {
    final SimulatedProcess process;
    private boolean isBusy;
    private boolean isRequested;
    private boolean isMarkScheduled;

    Writer(SimulatedProcess process) {
      this.process = process;
    }

    void requestCommit() {
      isRequested = true;
      if (!isBusy) {
        isBusy = true;
        process.schedule(scheduler.drawDelay(normalSyncDelayNanos / 8), this::write);
      }
    }

    private void write() {
      isRequested = false;
      if (storage.writeBatch()) {
        scheduleSync();
      } else {
        finishCommit();
      }
    }

    private void scheduleSync() {
      process.schedule(extraSyncDelayNanos + scheduler.drawDelay(normalSyncDelayNanos), this::sync);
    }

    private void sync() {
      if (isHung) {
        process.schedule(HUNG_POLL_NANOS, this::sync);
      } else {
        storage.syncBatches();
        finishCommit();
      }
    }

    private void finishCommit() {
      isBusy = false;
      if (isRequested) {
        requestCommit();
      } else if (!isMarkScheduled && storage.needsMark()) {
        isMarkScheduled = true;
        process.schedule(IDLE_MARK_DELAY_NANOS, this::writeMarkIfIdle);
      }
    }

    private void writeMarkIfIdle() {
      isMarkScheduled = false;
      if (!isBusy && storage.needsMark()) {
        isBusy = true;
        storage.writeMark();
        scheduleSync();
      }
    }
  }
}
