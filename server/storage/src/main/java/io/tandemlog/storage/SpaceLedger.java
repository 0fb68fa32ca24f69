package io.tandemlog.storage;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the disk space that jobs take. A job either reserves its bytes in advance, or writes
 * through an {@link Account}, which refuses a batch that does not fit. The log's quota does not
 * apply. Thread-safe; only the samples, an account and {@link Reservation#confirmBytes} block.
 */
public final class SpaceLedger {
  private final long reserveBytes;
  private final LongSupplier freeSpaceSampler;
  private final AtomicBoolean hasRefusedJob = new AtomicBoolean();
  private final AtomicInteger waitingJobCount = new AtomicInteger();
  private volatile LongSupplier compactionSampler = () -> 0;
  private volatile long compactionBytes;

  /** The last sample, less the charges since then. It changes only under this ledger's lock. */
  private volatile long freeBytes;

  /** By job, the open reservations in bytes of the disk. Guarded by this ledger's lock. */
  private final Map<Job, Long> reservedBytes = new EnumMap<>(Job.class);

  /**
   * The kinds of jobs, from the least to the most urgent. Each leaves a part of the disk reserve to
   * the later ones, and may take what the earlier ones have reserved.
   */
  public enum Job {
    /** The copy of an index before its partition is sealed. It never uses the reserve. */
    SPLIT_PREPARATION(8, /* addsTables= */ true),

    /** The import of a snapshot, or the copy of an index whose partition is sealed. */
    REPLICA_CREATION(4, /* addsTables= */ true),

    /** The move of an imported index, which is garbage-free again after a compaction. */
    SNAPSHOT_INSTALLATION(2, /* addsTables= */ true),

    /** A compaction on request, the index of a retention rule, or the repair of a record. */
    CLEANUP(1, /* addsTables= */ false),

    /**
     * A checkpoint, or a step of the cleaner that fits the log's free space. No log is released
     * without them, so they are never refused, and only keep the other jobs from their space.
     */
    LOG_RELEASE(0, /* addsTables= */ false);

    private final int unusedReserveEighths;

    /**
     * If true, each byte counts twice and the job stays out of {@link #getCompactionBytes}, because
     * a compaction writes its output before it deletes its input.
     */
    private final boolean addsTables;

    Job(int unusedReserveEighths, boolean addsTables) {
      this.unusedReserveEighths = unusedReserveEighths;
      this.addsTables = addsTables;
    }

    private long toDiskBytes(long byteCount) {
      return addsTables ? 2 * byteCount : byteCount;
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

  /** Measures the disk and the store. */
  public void sampleSpace() {
    compactionBytes = compactionSampler.getAsLong();
    sampleFreeSpace();
  }

  /** Measures only the disk. */
  public void sampleFreeSpace() {
    long sampledBytes = freeSpaceSampler.getAsLong();
    synchronized (this) {
      freeBytes = sampledBytes;
    }
  }

  /** Returns the space that a compaction of the whole store may still need. */
  public long getCompactionBytes() {
    return compactionBytes;
  }

  /** Returns the disk's free bytes at the last sample, less the charges since then. */
  public long getFreeBytes() {
    return freeBytes;
  }

  public Account getAccount(Job job) {
    return new Account(job);
  }

  /** Reserves space for {@code byteCount} as of the last sample, or returns null. */
  public synchronized @Nullable Reservation tryReserve(Job job, long byteCount) {
    return admitBytes(job, job.toDiskBytes(byteCount)) ? new Reservation(job, byteCount) : null;
  }

  /** Reserves space for {@link Job#LOG_RELEASE}. */
  public synchronized Reservation reserveForLogRelease(long byteCount) {
    return new Reservation(Job.LOG_RELEASE, byteCount);
  }

  /**
   * Announces a job that waits for the cleaner, until the returned task runs. That must run only
   * once.
   */
  public Runnable addWaitingJob() {
    waitingJobCount.incrementAndGet();
    return waitingJobCount::decrementAndGet;
  }

  public boolean hasWaitingJob() {
    return waitingJobCount.get() > 0;
  }

  /**
   * Returns whether the disk is inside its reserve, or a job was refused since the last call. The
   * one caller frees the store's garbage.
   */
  public synchronized boolean pollShortage() {
    return hasRefusedJob.getAndSet(false) || freeBytes - compactionBytes < reserveBytes;
  }

  private synchronized void takeFreeBytes(long diskBytes) {
    freeBytes -= diskBytes;
  }

  private synchronized boolean admitBytes(Job job, long diskBytes) {
    long availableBytes =
        freeBytes
            - (job.addsTables ? compactionBytes : 0)
            - reserveBytes / 8 * job.unusedReserveEighths;
    for (Map.Entry<Job, Long> entry : reservedBytes.entrySet()) {
      availableBytes -= entry.getKey().compareTo(job) >= 0 ? entry.getValue() : 0;
    }
    boolean isAdmitted = job == Job.LOG_RELEASE || diskBytes <= availableBytes;
    if (!isAdmitted) {
      hasRefusedJob.set(true);
    }
    return isAdmitted;
  }

  /** Admits each write of a job by its exact size. A write that only deletes is never refused. */
  public final class Account implements SpaceCharge {
    private final Job job;

    private Account(Job job) {
      this.job = job;
    }

    @Override
    public void chargeBytes(long storeBytes) {
      if (job != Job.LOG_RELEASE) {
        sampleSpace();
      }
      synchronized (SpaceLedger.this) {
        if (storeBytes > 0 && !admitBytes(job, job.toDiskBytes(storeBytes))) {
          throw new SpaceRefusedException(job, storeBytes);
        }
        takeFreeBytes(job.toDiskBytes(storeBytes));
      }
    }
  }

  /**
   * Space that only more urgent jobs, commits and other programs can take. The owner of a long job
   * therefore confirms it after each page. Its writes are never refused.
   */
  public final class Reservation implements SpaceCharge, AutoCloseable {
    private final Job job;
    private long remainingBytes;

    /** The caller holds the ledger's lock. */
    private Reservation(Job job, long byteCount) {
      this.job = job;
      remainingBytes = job.toDiskBytes(byteCount);
      reservedBytes.merge(job, remainingBytes, Long::sum);
    }

    @Override
    public void chargeBytes(long storeBytes) {
      synchronized (SpaceLedger.this) {
        releaseBytes(job.toDiskBytes(storeBytes));
        takeFreeBytes(job.toDiskBytes(storeBytes));
      }
    }

    /** Measures the disk, and returns whether the rest of the reservation still fits. */
    public boolean confirmBytes() {
      sampleSpace();
      return admitBytes(job, 0);
    }

    @Override
    public void close() {
      releaseBytes(Long.MAX_VALUE);
    }

    private void releaseBytes(long diskBytes) {
      synchronized (SpaceLedger.this) {
        long releasedBytes = Math.min(diskBytes, remainingBytes);
        remainingBytes -= releasedBytes;
        reservedBytes.merge(job, -releasedBytes, Long::sum);
      }
    }
  }
}
