package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.ClusterView;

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

  long takeProposal(long seenTimestamp) {
    micros = Math.max(Math.max(micros, seenTimestamp), cluster.getClusterMicros()) + 1;
    return micros;
  }

  /** Raises the clock to cluster time, and returns the ceiling for an entry that is sealed now. */
  long takeCeiling() {
    long nowMicros = cluster.getClusterMicros();
    raiseTo(nowMicros);
    return Math.max(micros, nowMicros + ClusterTime.MAX_TIMESTAMP_LEAD_MICROS);
  }
}
