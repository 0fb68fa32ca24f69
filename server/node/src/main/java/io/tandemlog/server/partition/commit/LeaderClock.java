package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.ClusterView;
import org.jspecify.annotations.Nullable;

/**
 * A leader's hybrid logical clock: at or above every proposal and commit timestamp that it knows.
 */
public final class LeaderClock {
  private final ClusterView cluster;
  private long micros;

  /**
   * An earlier leader may have published, or answered a snapshot, up to {@code inheritedCeiling}.
   */
  public LeaderClock(ClusterView cluster, long inheritedCeiling) {
    this.cluster = cluster;
    micros = inheritedCeiling;
  }

  public long getMicros() {
    return micros;
  }

  public void raiseTo(long timestamp) {
    micros = Math.max(micros, timestamp);
  }

  /** Returns why a client's {@code seenTimestamp} must not raise this clock yet, or null. */
  public @Nullable String checkSeenTimestamp(long seenTimestamp) {
    return seenTimestamp > micros && seenTimestamp > computeCeiling()
        ? "the client's timestamp " + seenTimestamp + " is far ahead of cluster time"
        : null;
  }

  long takeProposal(long seenTimestamp) {
    micros = Math.max(Math.max(micros, seenTimestamp), cluster.getClusterMicros()) + 1;
    return micros;
  }

  void raiseToClusterTime() {
    raiseTo(cluster.getClusterMicros());
  }

  /** Returns the ceiling for an entry that is sealed now. */
  long computeCeiling() {
    return Math.max(micros, cluster.getClusterMicros() + ClusterTime.MAX_TIMESTAMP_LEAD_MICROS);
  }
}
