package io.tandemlog.storage.disk;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Tracks the disk operations that are running, to find one that makes no progress. Thread-safe. */
final class OperationMonitor {
  /** A longer gap between two polls is a pause of the process, which also stops the operations. */
  static final long MAX_POLL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Set<Operation> operations = ConcurrentHashMap.newKeySet();
  private long lastPollNanos;

  final class Operation implements AutoCloseable {
    private volatile boolean hasProgressed = true;
    private long delayNanos;

    void recordProgress() {
      // A volatile read is cheaper than a write, and a scan calls this for each entry.
      if (!hasProgressed) {
        hasProgressed = true;
      }
    }

    @Override
    public void close() {
      operations.remove(this);
    }
  }

  Operation startOperation() {
    Operation operation = new Operation();
    operations.add(operation);
    return operation;
  }

  /** See {@link io.tandemlog.storage.NodeStorage#getOperationDelayNanos}. */
  synchronized long getDelayNanos(long nowNanos) {
    long elapsedNanos = Math.clamp(nowNanos - lastPollNanos, 0, MAX_POLL_GAP_NANOS);
    lastPollNanos = nowNanos;
    long maxDelayNanos = 0;
    for (Operation operation : operations) {
      if (operation.hasProgressed) {
        operation.hasProgressed = false;
        operation.delayNanos = 0;
      } else {
        operation.delayNanos += elapsedNanos;
      }
      maxDelayNanos = Math.max(maxDelayNanos, operation.delayNanos);
    }
    return maxDelayNanos;
  }
}
