package io.tandemlog.server.partition;

import java.time.Duration;

/**
 * The settings of partitions and gateways. Budgets are for the whole node.
 *
 * @param retryWindow how long a transaction id can be sent again
 * @param keyWindow how long an idempotency key is remembered
 * @param admissionBytes the budget for transactions that the node's gateway has in flight
 * @param clientBufferBytes the budget for each kind of buffer that clients make the node hold
 * @param followBytes the budget for the estimated memory of the follows of the node's clients
 * @param memory the budgets for cached streams and for changes that are not in the store
 * @param keyFilterBytes the budget for the filters of stored idempotency keys
 * @param maintenanceInterval how often retention and the cleaner check for work
 */
public record DataSettings(
    Duration retryWindow,
    Duration keyWindow,
    long admissionBytes,
    long clientBufferBytes,
    long followBytes,
    MemorySettings memory,
    long keyFilterBytes,
    Duration maintenanceInterval) {

  /** The heap that a node needs whatever its number of follows. */
  private static final long BASE_HEAP_BYTES = 32 << 20;

  /** Returns the defaults for a node whose maximum heap size is {@code heapBytes}. */
  public static DataSettings createDefault(long heapBytes) {
    return new DataSettings(
        Duration.ofHours(1),
        Duration.ofHours(24),
        Math.min(heapBytes / 16, 32 << 20),
        heapBytes / 8,
        Math.max(heapBytes / 8, (heapBytes - BASE_HEAP_BYTES) / 8 * 5),
        MemorySettings.createDefault(heapBytes),
        heapBytes / 8,
        Duration.ofSeconds(2));
  }

  /**
   * Returns how long after its commit call a keyed transaction can still commit. Keys are stored
   * for that long beyond {@code keyWindow}. See {@code journal/decisions/key-grace-period.md}.
   */
  public Duration getKeyGracePeriod() {
    Duration period = retryWindow.toHours() >= 1 ? retryWindow : Duration.ofHours(1);
    return period.compareTo(keyWindow) < 0 ? period : keyWindow;
  }
}
