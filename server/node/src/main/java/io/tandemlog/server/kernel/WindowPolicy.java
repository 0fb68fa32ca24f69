package io.tandemlog.server.kernel;

import io.tandemlog.server.kernel.schema.WindowPolicyProto;

/**
 * The cluster's windows, and the progress of their last change. No node accepts an older
 * transaction than every replica can recognize, even if the two have consecutive versions of this
 * policy. See {@code journal/decisions/cluster-windows.md}.
 *
 * @param version rises with each command; 0 until the controller has chosen the first windows
 * @param target the windows that the operator has chosen
 * @param retained how long replicas keep transaction ids and keys
 * @param accepted bounds the age of a keyed transaction that may still commit
 * @param isDistributed whether every member has stored {@code version}
 */
public record WindowPolicy(
    long version, Windows target, Windows retained, Windows accepted, boolean isDistributed) {
  /** The policy of a new cluster, and in data formats up to 5. */
  public static final WindowPolicy UNDECIDED = createUndecided(Windows.DEFAULT);

  /** Returns the policy under which a node with {@code settings} forgets nothing. */
  public static WindowPolicy createUndecided(Windows settings) {
    return new WindowPolicy(
        0, settings, new Windows(Windows.MAX_MICROS, Windows.MAX_MICROS), settings, false);
  }

  public static WindowPolicy createFirst(Windows windows) {
    return new WindowPolicy(1, windows, windows, windows, true);
  }

  public static WindowPolicy fromProto(WindowPolicyProto proto) {
    return proto.getVersion() == 0
        ? UNDECIDED
        : new WindowPolicy(
            proto.getVersion(),
            Windows.fromProto(proto.getTarget()),
            Windows.fromProto(proto.getRetained()),
            Windows.fromProto(proto.getAccepted()),
            proto.getIsDistributed());
  }

  public WindowPolicyProto toProto() {
    return !isDecided()
        ? WindowPolicyProto.getDefaultInstance()
        : WindowPolicyProto.newBuilder()
            .setVersion(version)
            .setTarget(target.toProto())
            .setRetained(retained.toProto())
            .setAccepted(accepted.toProto())
            .setIsDistributed(isDistributed)
            .build();
  }

  public boolean isDecided() {
    return version > 0;
  }

  /** Returns the next version, which retains no less and accepts no more than this one. */
  public WindowPolicy withTarget(Windows newTarget) {
    return new WindowPolicy(
        version + 1,
        newTarget,
        retained.combineWith(newTarget, Math::max),
        accepted.combineWith(newTarget, Math::min),
        false);
  }

  /** Returns this version once every member has stored it. */
  public WindowPolicy toDistributed() {
    return new WindowPolicy(version, target, target, accepted, true);
  }

  /**
   * Returns this distributed policy after it has applied for {@code elapsedMicros}. The oldest
   * retained key has aged by that much, which must cover the growth of both the key window and its
   * grace period.
   */
  public WindowPolicy raiseAccepted(long elapsedMicros) {
    Windows raised =
        accepted.combineWith(
            target, (current, limit) -> Math.min(limit, current + elapsedMicros / 2));
    return new WindowPolicy(version, target, retained, raised, isDistributed);
  }
}
