package io.tandemlog.server.partition;

import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.MemoryPool.Level;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * One loop's limits for the cached streams and the unstored changes of its replicas. Both fall
 * while the node's pool is short. The replicas count their own bytes, and this class samples them.
 */
final class ReplicaMemory {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long SHORTAGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LoopContext context;
  private final int loopCount;
  private final Collection<PartitionMachine> machines;
  private final long unstoredTargetBytes;
  private final SampledBudget cache;
  private final SampledBudget unstored;
  private final Timer shortageTimer;
  private long nextSampleNanos;
  private long cacheLimitBytes;
  private long checkpointBytes;

  private final class SampledBudget {
    final long maxLimitBytes;
    final MemoryPool.Share share;
    long usedBytes;

    SampledBudget(long nodeBytes) {
      maxLimitBytes = nodeBytes / loopCount;
      share = context.memory().createShare(maxLimitBytes, 1);
    }

    void setUsedBytes(long bytes) {
      share.recordChange(usedBytes, bytes);
      usedBytes = bytes;
    }

    /** Every loop sees the same free bytes, or the same excess. */
    long getLimitBytes(Level level) {
      return Math.min(maxLimitBytes, usedBytes + share.getFreeAmount(usedBytes, level) / loopCount);
    }
  }

  /** {@code machines} is a live view of the loop's replicas. */
  ReplicaMemory(
      LoopContext context,
      int loopCount,
      MemorySettings settings,
      Collection<PartitionMachine> machines) {
    this.context = context;
    this.loopCount = loopCount;
    this.machines = machines;
    unstoredTargetBytes = settings.unstoredBytes() / loopCount;
    cache = new SampledBudget(settings.streamCacheBytes());
    unstored = new SampledBudget(settings.maxUnstoredBytes());
    sampleUse();
    shortageTimer = new Timer(context.loop(), this::releaseMemory);
    context
        .memory()
        .addShortageListener(
            () ->
                context.loop().execute(() -> shortageTimer.scheduleWithin(SAMPLE_INTERVAL_NANOS)));
  }

  /** Returns one replica's limit for cached streams. */
  long getCacheShareBytes() {
    return cacheLimitBytes / Math.max(1, machines.size());
  }

  /** A replica may use twice its share, since load is uneven and they take turns to checkpoint. */
  long getCheckpointThresholdBytes() {
    return 2 * (checkpointBytes / Math.max(1, machines.size()));
  }

  boolean isUnstoredLimitExceeded() {
    sampleUse();
    return unstored.usedBytes > unstored.getLimitBytes(Level.RESERVED);
  }

  void onEntryApplied() {
    if (context.loop().getNanos() - nextSampleNanos >= 0) {
      sampleUse();
      if (context.memory().isShort()) {
        shortageTimer.scheduleWithin(SHORTAGE_INTERVAL_NANOS);
      }
    }
  }

  private void sampleUse() {
    nextSampleNanos = context.loop().getNanos() + SAMPLE_INTERVAL_NANOS;
    long cachedBytes = 0;
    long unstoredBytes = 0;
    for (PartitionMachine machine : machines) {
      cachedBytes += machine.state.getStreams().getCachedBytes();
      unstoredBytes += machine.state.getUnstoredBytes();
    }
    unstored.setUsedBytes(unstoredBytes);
    cache.setUsedBytes(cachedBytes);
    cacheLimitBytes = cache.getLimitBytes(Level.CACHE);
    // A checkpoint releases the changes, so they too give way to other uses.
    checkpointBytes = Math.min(unstoredTargetBytes, unstored.getLimitBytes(Level.CACHE) / 2);
  }

  /** An idle replica applies no entry, so nothing else would shrink it. */
  private void releaseMemory() {
    sampleUse();
    machines.forEach(PartitionMachine::releaseExcessMemory);
    if (context.memory().isShort()) {
      shortageTimer.scheduleWithin(SHORTAGE_INTERVAL_NANOS);
    }
  }
}
