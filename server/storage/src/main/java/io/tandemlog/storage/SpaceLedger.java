package io.tandemlog.storage;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the disk space that bulk jobs take in the store. A byte of the store counts twice,
 * because a compaction writes its output before it deletes its input. The log's quota does not
 * apply. Thread-safe; only the samples and {@link Reservation#confirmBytes} block.
 */
public final class SpaceLedger {
  private static final int DISK_BYTES_PER_STORE_BYTE = 2;

  private final long reserveBytes;
  private final LongSupplier freeSpaceSampler;
  private final AtomicBoolean hasRefusedJob = new AtomicBoolean();
  private volatile LongSupplier compactionSampler = () -> 0;
  private volatile long freeBytes;
  private volatile long compactionBytes;

  /** The sum of the open reservations, in bytes of the disk. Guarded by this ledger's lock. */
  private long reservedBytes;

  /** The kinds of bulk jobs. Each leaves space to the later ones, and all leave some to trims. */
  public enum Job {
    /** The copy of an index before its partition is sealed. It never uses the reserve. */
    SPLIT_PREPARATION(4),

    /** The import of a snapshot, or the copy of an index whose partition is sealed. */
    REPLICA_CREATION(2),

    /** The move of an imported index, which is garbage-free again after a compaction. */
    SNAPSHOT_INSTALLATION(1);

    private final int unusedReserveQuarters;

    Job(int unusedReserveQuarters) {
      this.unusedReserveQuarters = unusedReserveQuarters;
    }
  }

  /**
   * Creates a ledger that has no space until its first sample.
   *
   * @param freeSpaceSampler returns the disk's free bytes, including the files that the log can
   *     delete at any time
   */
  public SpaceLedger(long reserveBytes, LongSupplier freeSpaceSampler) {
    this.reserveBytes = reserveBytes;
    this.freeSpaceSampler = freeSpaceSampler;
  }

  /** Sets the source of {@link #getCompactionBytes}, from the next sample on. */
  public void setCompactionSampler(LongSupplier sampler) {
    compactionSampler = sampler;
  }

  /** Measures the disk and the store. A bulk job calls this after each page that it has written. */
  public void sampleSpace() {
    compactionBytes = compactionSampler.getAsLong();
    sampleFreeSpace();
  }

  /** Measures only the disk. */
  public void sampleFreeSpace() {
    freeBytes = freeSpaceSampler.getAsLong();
  }

  /** Returns the space that a compaction of the whole store may still need. */
  public long getCompactionBytes() {
    return compactionBytes;
  }

  /** Returns whether {@code job} may write its next page, as of the last sample. */
  public boolean admitPage(Job job) {
    return recordDecision(getAvailableBytes(job) > 0);
  }

  /** Reserves space for {@code storeBytes} outside the disk reserve, or returns null. */
  public synchronized @Nullable Reservation tryReserve(long storeBytes) {
    long diskBytes = DISK_BYTES_PER_STORE_BYTE * storeBytes;
    if (!recordDecision(fitsBesideReservations(diskBytes))) {
      return null;
    }
    reservedBytes += diskBytes;
    return new Reservation(diskBytes);
  }

  /**
   * Returns whether a job that frees space, such as a compaction, can write {@code diskBytes} and
   * leave some for trims. It may use the space of {@link #getCompactionBytes}.
   */
  public boolean admitCleanup(long diskBytes) {
    return diskBytes + reserveBytes / 8 <= freeBytes;
  }

  /**
   * Returns whether the disk is inside its reserve, or a job was refused since the last call. The
   * one caller frees the store's garbage.
   */
  public boolean pollShortage() {
    return hasRefusedJob.getAndSet(false) || getAvailableBytes(Job.SPLIT_PREPARATION) < 0;
  }

  private synchronized boolean fitsBesideReservations(long diskBytes) {
    return reservedBytes + diskBytes <= getAvailableBytes(Job.SPLIT_PREPARATION);
  }

  private long getAvailableBytes(Job job) {
    return freeBytes - compactionBytes - reserveBytes / 4 * job.unusedReserveQuarters;
  }

  private boolean recordDecision(boolean isAdmitted) {
    if (!isAdmitted) {
      hasRefusedJob.set(true);
    }
    return isAdmitted;
  }

  /**
   * Space that no other reservation can take. Commits, more urgent jobs and other programs still
   * can, so its owner confirms it after each page.
   */
  public final class Reservation implements AutoCloseable {
    private long remainingBytes;

    private Reservation(long diskBytes) {
      remainingBytes = diskBytes;
    }

    /** Notes that {@code storeBytes} were written, and returns whether the rest still fits. */
    public boolean confirmBytes(long storeBytes) {
      sampleSpace();
      releaseBytes(DISK_BYTES_PER_STORE_BYTE * storeBytes);
      return recordDecision(fitsBesideReservations(0));
    }

    @Override
    public void close() {
      releaseBytes(Long.MAX_VALUE);
    }

    private void releaseBytes(long diskBytes) {
      synchronized (SpaceLedger.this) {
        long releasedBytes = Math.min(diskBytes, remainingBytes);
        remainingBytes -= releasedBytes;
        reservedBytes -= releasedBytes;
      }
    }
  }
}
