package io.tandemlog.server.kernel;

/**
 * Derives a node's default memory budgets from its heap size. Each limit lets one kind of load use
 * the node well, so together they exceed the heap. The budgets in the heap therefore also draw on
 * one {@link MemoryPool}, which bounds their sum. See {@code journal/decisions/memory-plan.md}.
 */
public record MemoryPlan(long heapBytes) {
  /** The heap that a node needs without any load, with a margin. */
  private static final long BASE_HEAP_BYTES = 24 << 20;

  /** The heap that a node needs to serve its follows. */
  private static final long FOLLOW_BASE_HEAP_BYTES = 32 << 20;

  /** Returns the capacity of the pool. The rest is for uncounted objects and for garbage. */
  public long getPoolBytes() {
    return Math.max(heapBytes / 4, heapBytes - Math.max(BASE_HEAP_BYTES, heapBytes / 8));
  }

  public long getFollowBytes() {
    return Math.max(heapBytes / 8, (heapBytes - FOLLOW_BASE_HEAP_BYTES) / 8 * 5);
  }

  /** Returns the limit for each kind of buffer that clients make the node hold. */
  public long getClientBufferBytes() {
    return heapBytes / 8;
  }

  /** A node that takes over all its partitions inherits the transactions of two other nodes. */
  public long getTransactionBytes() {
    return Math.max((heapBytes - BASE_HEAP_BYTES) / 7, heapBytes / 16);
  }

  /** Each object prolongs the collector's pauses, so fewer stay if evicted streams are cached. */
  public long getCachedStreamCount() {
    return Math.min(heapBytes / (getEvictedStreamBytes() > 0 ? 4096 : 1024), 4_000_000);
  }

  public long getRecentRecordCount() {
    return Math.min(heapBytes / 256, 8_000_000);
  }

  public long getMaxUnstoredBytes() {
    return (heapBytes - BASE_HEAP_BYTES) / 8 * 3;
  }

  /** Returns the limit for unapplied operations, and for each kind of transfer. */
  public long getReplicationBytes() {
    return heapBytes / 8;
  }

  /** Returns the limit for HTTP requests, and again for their commits. */
  public long getHttpRequestBytes() {
    return heapBytes / 8;
  }

  public long getHttpFollowCount() {
    return heapBytes / 2048;
  }

  // The remaining budgets are for direct memory.

  public long getAdmissionBytes() {
    return Math.min(heapBytes / 16, 32 << 20);
  }

  public long getReusedBufferBytes() {
    return Math.min(heapBytes / 128, 36 << 20);
  }

  public long getKeyFilterBytes() {
    return heapBytes / 8;
  }

  /** A node with a smaller heap needs all of its other memory for buffers. */
  public long getEvictedStreamBytes() {
    return heapBytes < (512 << 20) ? 0 : heapBytes / 8 * 3;
  }

  public long getHttpLargeRecordBytes() {
    return heapBytes / 4;
  }

  public long getLaneWindowBytes() {
    return heapBytes / 128;
  }

  public long getLaneHardLimitBytes() {
    return heapBytes / 4;
  }
}
