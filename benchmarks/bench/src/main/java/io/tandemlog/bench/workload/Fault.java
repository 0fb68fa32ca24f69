package io.tandemlog.bench.workload;

/**
 * One scheduled fault.
 *
 * @param count the number of nodes, or of clients for {@link Action#CRASH_CLIENT}
 * @param isRandom whether {@link RandomFaults} drew it, so that it may be postponed
 */
public record Fault(
    long startMicros,
    long durationMicros,
    Action action,
    Target target,
    int count,
    boolean isRandom) {

  /** What happens to the target. */
  public enum Action {
    KILL,
    STOP,
    PAUSE,
    ISOLATE,
    WIPE,
    ROLLBACK,
    CORRUPT,
    CRASH_CLIENT;

    public boolean beginsWithExit() {
      return this == KILL || this == STOP || this == WIPE || this == CORRUPT;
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
    /** Every node in turn, each once the cluster is healthy. */
    EACH
  }

  public long getEndMicros() {
    return startMicros + durationMicros;
  }
}
