package io.tandemlog.server.partition;

import io.tandemlog.server.kernel.MemoryPlan;
import io.tandemlog.server.kernel.Windows;
import java.time.Duration;

/**
 * The settings of partitions and gateways. Budgets are for the whole node.
 *
 * @param retryWindow with {@code keyWindow}, counts only when a cluster chooses its first {@link
 *     Windows}
 * @param admissionBytes the budget for transactions that the node's gateway has in flight
 * @param clientBufferBytes the budget for each kind of buffer that clients make the node hold
 * @param followBytes the budget for the estimated memory of the follows of the node's clients
 * @param memory the budgets for cached streams and for changes that are not in the store
 * @param keyFilterBytes the budget for the filters of stored idempotency keys
 * @param maintenanceInterval how often retention and the cleaner check for work
 * @param eraseDeadline the longest time from the deletion of a record until its bytes leave the
 *     disk
 */
public record DataSettings(
    Duration retryWindow,
    Duration keyWindow,
    long admissionBytes,
    long clientBufferBytes,
    long followBytes,
    MemorySettings memory,
    long keyFilterBytes,
    Duration maintenanceInterval,
    Duration eraseDeadline) {

  /** Returns the defaults for a node whose maximum heap size is {@code heapBytes}. */
  public static DataSettings createDefault(long heapBytes) {
    MemoryPlan plan = new MemoryPlan(heapBytes);
    return new DataSettings(
        Windows.DEFAULT.getRetryWindow(),
        Windows.DEFAULT.getKeyWindow(),
        plan.getAdmissionBytes(),
        plan.getClientBufferBytes(),
        plan.getFollowBytes(),
        MemorySettings.createDefault(heapBytes),
        plan.getKeyFilterBytes(),
        Duration.ofSeconds(2),
        Duration.ofHours(24));
  }

  public DataSettings withWindows(Windows windows) {
    return new DataSettings(
        windows.getRetryWindow(),
        windows.getKeyWindow(),
        admissionBytes,
        clientBufferBytes,
        followBytes,
        memory,
        keyFilterBytes,
        maintenanceInterval,
        eraseDeadline);
  }

  public DataSettings withMemory(MemorySettings newMemory) {
    return new DataSettings(
        retryWindow,
        keyWindow,
        admissionBytes,
        clientBufferBytes,
        followBytes,
        newMemory,
        keyFilterBytes,
        maintenanceInterval,
        eraseDeadline);
  }

  public DataSettings withEraseDeadline(Duration deadline) {
    return new DataSettings(
        retryWindow,
        keyWindow,
        admissionBytes,
        clientBufferBytes,
        followBytes,
        memory,
        keyFilterBytes,
        maintenanceInterval,
        deadline);
  }

  public DataSettings withMaintenanceInterval(Duration interval) {
    return new DataSettings(
        retryWindow,
        keyWindow,
        admissionBytes,
        clientBufferBytes,
        followBytes,
        memory,
        keyFilterBytes,
        interval,
        eraseDeadline);
  }

  public Windows getWindows() {
    return Windows.of(retryWindow, keyWindow);
  }
}
