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

  /** Tries to commit {@code replacement}, unless the rule differs from {@code expected}. */
  void replaceHashRule(HashRule expected, HashRule replacement);
}
