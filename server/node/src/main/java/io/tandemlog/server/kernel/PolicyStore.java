package io.tandemlog.server.kernel;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The controller's replica on this node, as the data plane sees it. Called on loop 0. */
public interface PolicyStore {
  /** Returns the committed policy if this node leads the controller, and otherwise null. */
  @Nullable RetentionPolicy getLeaderPolicy();

  /**
   * Passes a policy that includes every change committed before this call to {@code consumer}, if
   * this node leads the controller until a majority has confirmed that.
   */
  void readPolicy(Consumer<RetentionPolicy> consumer);

  /** Tries to commit {@code replacement}, unless the policy differs from {@code expected}. */
  void replacePolicy(RetentionPolicy expected, RetentionPolicy replacement);

  /**
   * Called before the partitions measure the stored bytes of the quotas of {@code policy}. Returns
   * the receiver of the totals.
   */
  StoredBytesListener startMeasurement(RetentionPolicy policy);

  /** Receives the result of one measurement. */
  interface StoredBytesListener {
    /** {@code totalBytes} is by quota. Unless {@code isComplete}, it lacks some partitions. */
    void onMeasured(long[] totalBytes, boolean isComplete);
  }

  /** Tries to commit {@code replacement}, unless the rule differs from {@code expected}. */
  void replaceHashRule(HashRule expected, HashRule replacement);

  /** Tries to commit {@code id}, unless its cluster has committed another. Needs format level 2. */
  void commitArchiveId(ArchiveId id);
}
