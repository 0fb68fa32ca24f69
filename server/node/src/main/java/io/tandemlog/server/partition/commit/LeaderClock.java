package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.ClusterView;
import org.jspecify.annotations.Nullable;

/**
 * A leader's hybrid logical clock: at or above every commit timestamp that it knows, and every
 * proposal except those of {@link #takeLateProposal}.
 */
public final class LeaderClock {
  /** Well below the lead of a ceiling, which must also cover the differences in cluster time. */
  private static final long MAX_LEAD_MICROS = ClusterTime.MAX_TIMESTAMP_LEAD_MICROS / 4;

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

  /**
   * Returns a proposal up to {@code leadMicros} after cluster time. The clock does not reach it.
   */
  long takeLateProposal(long seenTimestamp, long leadMicros) {
    return Math.max(
        takeProposal(seenTimestamp),
        cluster.getClusterMicros() + Math.min(leadMicros, MAX_LEAD_MICROS));
  }

  void raiseToClusterTime() {
    raiseTo(cluster.getClusterMicros());
  }

  /** Returns the ceiling for an entry that is sealed now. */
  long computeCeiling() {
    return Math.max(micros, cluster.getClusterMicros() + ClusterTime.MAX_TIMESTAMP_LEAD_MICROS);
  }
}
