package io.tandemlog.server.replication;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The damage that one replica's snapshot exports have met. An export normally fails at a damaged
 * record, because a finished rebuild lets the cluster drop an absent replica that may have the last
 * copy. Everything here, the operator's consent included, lapses once the exports have ceased.
 */
final class ExportDamage {
  /** Each failure has made the record's repair ask another replica. */
  private static final int BLOCKING_FAILURE_COUNT = 3;

  private static final int MAX_CAUSE_COUNT = 64;
  private static final long IDLE_TIMEOUT_NANOS = 15_000_000_000L;

  private final LongSupplier clock;
  private final Map<String, Integer> failureCounts = new HashMap<>();
  private long lastActivityNanos;
  private int lastFailureChunkCount;
  private boolean isAccepted;

  ExportDamage(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Counts an export that has failed after {@code chunkCount} chunks, at the record {@code cause}.
   */
  void recordFailure(String cause, int chunkCount) {
    recordActivity();
    lastFailureChunkCount = chunkCount;
    if (failureCounts.size() == MAX_CAUSE_COUNT) {
      failureCounts.clear();
    }
    failureCounts.merge(cause, 1, Integer::sum);
  }

  /** Forgets the failures once a transfer is past every chunk that the last one had read. */
  void recordProgress(int acknowledgedCount) {
    if (acknowledgedCount > lastFailureChunkCount + 2 * SnapshotSender.WINDOW_CHUNK_COUNT) {
      failureCounts.clear();
    }
  }

  void recordActivity() {
    expireIfIdle();
    lastActivityNanos = clock.getAsLong();
  }

  /** Lets exports pass their damaged records on as damaged, on an operator's word. */
  void acceptDamage() {
    recordActivity();
    isAccepted = true;
  }

  boolean isAccepted() {
    expireIfIdle();
    return isAccepted;
  }

  /** Returns whether exports keep failing at one record. */
  boolean isBlocking() {
    return !isAccepted()
        && !failureCounts.isEmpty()
        && failureCounts.values().stream().anyMatch(count -> count >= BLOCKING_FAILURE_COUNT);
  }

  private void expireIfIdle() {
    if (clock.getAsLong() - lastActivityNanos > IDLE_TIMEOUT_NANOS) {
      failureCounts.clear();
      isAccepted = false;
    }
  }
}
