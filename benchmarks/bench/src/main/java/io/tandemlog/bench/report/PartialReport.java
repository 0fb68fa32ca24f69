package io.tandemlog.bench.report;

import io.tandemlog.bench.resources.ResourceLog;
import io.tandemlog.bench.workload.Fault;
import io.tandemlog.bench.workload.Workload;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Everything that one load machine contributes to a report. */
public record PartialReport(
    RunIdentity run,
    int shardIndex,
    List<WindowSummary> windows,
    Map<Counter, Long> counts,
    CheckResult check,
    Generator generator,
    List<FaultEvent> faults,
    List<String> errors,
    @Nullable ResourceLog servers,
    @Nullable ClusterState cluster) {

  public PartialReport withoutServers() {
    return new PartialReport(
        run, shardIndex, windows, counts, check, generator, faults, errors, null, cluster);
  }

  /** What all partial reports of one run have in common. */
  public record RunIdentity(
      String workloadName, long seed, String streamPrefix, int shardCount, int streamCount) {}

  /**
   * The violations found locally, and the Base64 digest that is verified after merging.
   *
   * @param isComplete false if the run ended before its streams were compared
   */
  public record CheckResult(
      Map<String, Long> violationCounts,
      List<String> examples,
      int bucketCount,
      String digest,
      boolean isComplete) {}

  /**
   * The metrics of the load process itself.
   *
   * @param startEpochMillis this machine's wall clock at the start of the first phase
   * @param clockErrorMillis the bound of the error of this machine's clock against shard 0's
   */
  public record Generator(
      long startEpochMillis,
      double clockErrorMillis,
      double openFollowsSeconds,
      double drainSeconds,
      int connectionsPerClientMax,
      Map<String, Long> retryCounts,
      ResourceLog resources) {}

  /** The cluster's own view after the run. {@code counters} are summed over the running nodes. */
  public record ClusterState(
      boolean healthy, long inDoubt, List<String> problems, Map<String, Long> counters) {}

  /** A fault as it was applied. {@code targets} are node indexes, or client indexes. */
  public record FaultEvent(
      double atS, double forS, String action, List<Integer> targets, @Nullable String note) {
    public static FaultEvent create(
        Fault fault, double atSeconds, List<Integer> targets, @Nullable String note) {
      return new FaultEvent(
          Report.round(atSeconds),
          Report.round((double) fault.durationMicros() / Workload.MICROS_PER_SECOND),
          fault.action().name().toLowerCase(Locale.ROOT),
          targets,
          note);
    }
  }
}
