package io.tandemlog.bench.workload;

/**
 * One scheduled fault.
 *
 * @param count the number of nodes, or of clients for {@link Action#CRASH_CLIENT}
 * @param delayMicros the delay of {@link Action#DELAY}
 * @param stoppedShare the share of the time for which {@link Action#STARVE} stops a node
 * @param isRandom whether {@link RandomFaults} drew it, so that it may be postponed
 */
public record Fault(
    long startMicros,
    long durationMicros,
    Action action,
    Target target,
    int count,
    long delayMicros,
    double stoppedShare,
    boolean isRandom) {

  /** What happens to the target. */
  public enum Action {
    KILL,
    STOP,
    PAUSE,
    ISOLATE,
    DELAY,
    STARVE,
    WIPE,
    ROLLBACK,
    CORRUPT,
    CRASH_CLIENT;

    public boolean beginsWithExit() {
      return this == KILL || this == STOP || this == WIPE || this == CORRUPT;
    }

    /** Returns whether the target's replicas are unavailable for the fault's duration. */
    public boolean stopsReplicas() {
      return beginsWithExit() || this == PAUSE || this == ISOLATE;
    }

    public boolean destroysData() {
      return this == WIPE || this == ROLLBACK || this == CORRUPT;
    }
  }

  /** How the nodes are chosen. */
  public enum Target {
    RANDOM,
    BUSIEST,
    CONTROLLER,
    /** The replicas of one partition. */
    REPLICA_SET,
    /** Every node in turn, each once the cluster is healthy. */
    EACH
  }

  public long getEndMicros() {
    return startMicros + durationMicros;
  }
}
