package io.tandemlog.server.control.liveness;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;

/** What this node knows of whether another node answers probes. */
public final class ProbeState {

  private static final int UNPROBED_ROUND_COUNT = 8;

  public final int nodeId;

  /** Whether an answer is outstanding, since {@link #awaitedSinceNanos}. */
  boolean isAwaited;

  long awaitedSinceNanos;
  long lastProbeNanos;

  /** The number of the latest sample of {@link MinorityDetector} that included the node. */
  long lastSampleNumber;

  /** The probes sent since the last answer. */
  int attemptCount;

  /** A factor on the delay of the next retry, which spreads the retries of a large cut. */
  double retryJitter;

  /** Whether messages were lost since the last probe, so that both sides must repeat claims. */
  boolean needsProbe;

  /** Whether an answer is overdue, or none has come since this node started. */
  boolean isDown;

  /** Whether it has answered, or a session to it has failed, since this node started. */
  boolean isResolved;

  /** Since when it has been down or has reported itself unhealthy, if its last probe said so. */
  @Nullable Long unhealthySinceNanos;

  boolean isDiskNearlyFull;
  boolean isAvoided;
  boolean isQueued;
  boolean isAnswerRequested;

  ProbeState(int nodeId) {
    this.nodeId = nodeId;
  }

  public boolean isDown() {
    return isDown;
  }

  public boolean isResolved() {
    return isResolved;
  }

  /** Returns since when the node has been down or unhealthy, or null if it is neither. */
  public @Nullable Long getFaultySinceNanos() {
    if (unhealthySinceNanos != null) {
      return unhealthySinceNanos;
    }
    return isDown && isAwaited ? awaitedSinceNanos : null;
  }

  void recordCondition(Probe probe, long nowNanos) {
    isDiskNearlyFull = probe.hasFlag(Probe.IS_DISK_NEARLY_FULL);
    isAvoided = probe.hasFlag(Probe.IS_AVOIDED);
    unhealthySinceNanos =
        probe.hasFlag(Probe.IS_UNHEALTHY)
            ? requireNonNullElse(getFaultySinceNanos(), nowNanos)
            : null;
  }

  /** Counts the node as down, and schedules its first probe several retry rounds from now. */
  void markUnprobed(long nowNanos, double jitter) {
    isDown = true;
    needsProbe = true;
    lastProbeNanos = nowNanos;
    retryJitter = UNPROBED_ROUND_COUNT * jitter;
    awaitAnswer(nowNanos);
  }

  void awaitAnswer(long nowNanos) {
    if (!isAwaited) {
      isAwaited = true;
      awaitedSinceNanos = nowNanos;
    }
  }
}
