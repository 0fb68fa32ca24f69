package io.tandemlog.bench.report;

import io.tandemlog.bench.resources.ResourceLog;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.checker.digest.RunDigest;
import io.tandemlog.checker.digest.Violations;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Merges partial reports and server logs into the report that docs/reference/benchmark.md
 * describes.
 */
public final class Report {
  private final List<PartialReport> parts;
  private final PartialReport first;
  private final List<Window> windows = new ArrayList<>();
  private final Window scoredTotal;
  private final double scoredSeconds;
  private final Violations violations = new Violations();
  private final List<String> errors;
  private final ObjectNode json = Json.MAPPER.createObjectNode();

  /**
   * Merges the parts of one run.
   *
   * @param serverLogs the logs of server machines, in addition to those in the parts
   * @throws IllegalArgumentException unless there is exactly one part for each shard of one run, or
   *     the run ended early
   */
  public Report(List<PartialReport> unsortedParts, List<ResourceLog> serverLogs) {
    parts =
        unsortedParts.stream().sorted(Comparator.comparingInt(PartialReport::shardIndex)).toList();
    checkParts(parts);
    first = parts.getFirst();
    errors = parts.stream().flatMap(part -> part.errors().stream()).distinct().toList();
    scoredTotal = new Window(0, 0, false);
    int windowCount = parts.stream().mapToInt(part -> part.windows().size()).min().orElseThrow();
    for (int i = 0; i < windowCount; i++) {
      WindowSummary bounds = first.windows().get(i);
      windows.add(new Window(bounds.startMicros(), bounds.endMicros(), bounds.isWarmup()));
      for (PartialReport part : parts) {
        windows.get(i).addSummary(part.windows().get(i));
        if (!bounds.isWarmup()) {
          scoredTotal.addSummary(part.windows().get(i));
        }
      }
    }
    scoredSeconds = getScoredWindows().stream().mapToDouble(Window::getDurationSeconds).sum();
    RunDigest digest = verifyDigests();
    List<ResourceLog> logs = new ArrayList<>(serverLogs);
    parts.stream().map(PartialReport::servers).filter(Objects::nonNull).forEach(logs::add);
    ServerMetrics servers = new ServerMetrics(logs, first.generator().startEpochMillis());

    putSummary();
    putWindows(json.putArray("windows"), false, servers);
    servers.putTotals(json, getScoredWindows(), scoredTotal.acknowledgementCount.sum());
    json.put(
        "connections_per_client_max",
        (int) getMax(PartialReport.Generator::connectionsPerClientMax));
    servers.putNodesByMinute(json, getScoredWindows());
    putCheck(digest);
    putGenerator();
    putWindows(json.putArray("warmup_windows"), true, servers);
    json.putPOJO("faults", parts.stream().flatMap(part -> part.faults().stream()).toList());
    json.putPOJO("cluster_after_run", first.cluster());
    json.putPOJO("errors", errors);
  }

  private static void checkParts(List<PartialReport> parts) {
    List<Integer> shardIndexes = parts.stream().map(PartialReport::shardIndex).toList();
    if (parts.stream().map(PartialReport::run).distinct().count() != 1) {
      throw new IllegalArgumentException("expected the partial reports of exactly one run");
    }
    int shardCount = parts.getFirst().run().shardCount();
    boolean isComplete = parts.stream().allMatch(part -> part.check().isComplete());
    if (isComplete && !shardIndexes.equals(IntStream.range(0, shardCount).boxed().toList())) {
      throw new IllegalArgumentException(
          "got the shards "
              + shardIndexes
              + "; expected each of 0 to "
              + (shardCount - 1)
              + " once");
    }
  }

  private RunDigest verifyDigests() {
    RunDigest digest = new RunDigest(first.run().streamCount(), first.check().bucketCount());
    for (PartialReport part : parts) {
      violations.addAll(part.check().violationCounts(), part.check().examples());
      digest.addEncoded(Base64.getDecoder().decode(part.check().digest()));
    }
    digest.verify(violations);
    return digest;
  }

  private void putSummary() {
    json.put("workload", first.run().workloadName());
    json.put("seed", first.run().seed());
    json.put("offered_per_s", getRate(scoredTotal.offeredCount, scoredSeconds));
    // By arrival time: a backlog that commits only after the last phase is not throughput.
    json.put("committed_per_s", getRate(scoredTotal.acknowledgementCount, scoredSeconds));
    json.put("refused", scoredTotal.refusedCount.sum());
    json.put("unfinished", getUnfinishedCount());
    json.put("violations", violations.getTotalCount());
    putPercentiles(json, "ack_ms", Latency.ACK);
    putPercentiles(json, "delivery_ms", Latency.DELIVERY);
    putPercentiles(json, "observer_delivery_ms", Latency.OBSERVER_DELIVERY);
  }

  private void putPercentiles(ObjectNode parent, String name, Latency latency) {
    Histogram histogram = scoredTotal.getHistogram(latency);
    parent
        .putObject(name)
        .put("p50", getMillis(histogram, 50))
        .put("p99", getMillis(histogram, 99))
        .put("p999", getMillis(histogram, 99.9))
        .put("max", getMillis(histogram, 100))
        .put("count", histogram.getTotalCount());
  }

  private void putWindows(ArrayNode array, boolean isWarmup, ServerMetrics servers) {
    for (Window window : windows.stream().filter(each -> each.isWarmup == isWarmup).toList()) {
      ObjectNode row = array.addObject();
      if (window.startMicros % Workload.MICROS_PER_SECOND == 0) {
        row.put("start_s", window.startMicros / Workload.MICROS_PER_SECOND);
      } else {
        row.put("start_s", (double) window.startMicros / Workload.MICROS_PER_SECOND);
      }
      double seconds = window.getDurationSeconds();
      Histogram delivery = window.getHistogram(Latency.DELIVERY);
      Histogram unaffected = window.getDeliveriesExcept(Latency.AFFECTED_DELIVERY);
      row.put("committed_per_s", getRate(window.committedCount, seconds))
          .put("delivery_p99_ms", getMillis(delivery, 99))
          .put("delivery_max_ms", getMillis(delivery, 100))
          .put("delivery_p50_ms", getMillis(delivery, 50))
          .put("ack_p99_ms", getMillis(window.getHistogram(Latency.ACK), 99))
          .put("observer_p99_ms", getMillis(window.getHistogram(Latency.OBSERVER_DELIVERY), 99))
          .put("offered_per_s", getRate(window.offeredCount, seconds))
          .put("acknowledged_per_s", getRate(window.acknowledgementCount, seconds))
          .put("refused", window.refusedCount.sum())
          .put(
              "unaffected_offered_per_s",
              getRate(window.offeredCount.sum() - window.affectedOfferedCount.sum(), seconds))
          .put(
              "unaffected_committed_per_s",
              getRate(window.committedCount.sum() - window.affectedCommittedCount.sum(), seconds))
          .put("unaffected_delivery_p99_ms", getMillis(unaffected, 99))
          .put("unaffected_within_100_ms_percent", getPercentWithin(unaffected, 100_000))
          .put(
              "small_delivery_p99_ms",
              getMillis(window.getDeliveriesExcept(Latency.LARGE_DELIVERY), 99))
          .put("generator_lag_max_ms", getMillis(window.getHistogram(Latency.GENERATOR_LAG), 100));
      servers.putWindow(row, window);
    }
  }

  private void putCheck(RunDigest digest) {
    ObjectNode counts = json.putObject("counts");
    for (Counter counter : Counter.values()) {
      counts.put(counter.name().toLowerCase(Locale.ROOT), getCount(counter));
    }
    json.putObject("check")
        .put("digest_buckets", first.check().bucketCount())
        .put("buckets_not_compared", digest.getExcludedDeliveredCount())
        .put("observer_buckets_not_compared", digest.getExcludedObservedCount())
        .put(
            "is_reread_complete",
            getCount(Counter.RECORDS_REREAD) == getCount(Counter.RECORDS_STORED))
        .putPOJO("violations_by_kind", violations.getCountsByKind())
        .putPOJO("violation_examples", violations.getExamples());
  }

  private void putGenerator() {
    double cpuSeconds = 0;
    for (PartialReport part : parts) {
      PartialReport.Generator generator = part.generator();
      cpuSeconds +=
          new ServerMetrics(List.of(generator.resources()), generator.startEpochMillis())
              .getCpuSeconds(getScoredWindows());
    }
    ObjectNode generator =
        json.putObject("generator")
            .put("shards", parts.size())
            .put("stream_prefix", first.run().streamPrefix())
            .put("cpu_s", round(cpuSeconds))
            .put("open_follows_s", round(getMax(PartialReport.Generator::openFollowsSeconds)))
            .put("drain_s", round(getMax(PartialReport.Generator::drainSeconds)))
            .put("clock_error_ms", round(getMax(PartialReport.Generator::clockErrorMillis)));
    putPercentiles(generator, "lag_ms", Latency.GENERATOR_LAG);
    Map<String, Long> retryCounts = new TreeMap<>();
    for (PartialReport part : parts) {
      part.generator()
          .retryCounts()
          .forEach((name, count) -> retryCounts.merge(name, count, Long::sum));
    }
    json.putPOJO("client_retries", retryCounts);
  }

  private double getMax(ToDoubleFunction<PartialReport.Generator> figure) {
    return parts.stream().map(PartialReport::generator).mapToDouble(figure).max().orElseThrow();
  }

  private List<Window> getScoredWindows() {
    return windows.stream().filter(window -> !window.isWarmup).toList();
  }

  private static long getRate(LongAdder count, double seconds) {
    return getRate(count.sum(), seconds);
  }

  private static long getRate(long count, double seconds) {
    return Math.round((double) count / seconds);
  }

  private static double getPercentWithin(Histogram histogram, long maxMicros) {
    return round(
        100.0
            * (double) histogram.getCountBetweenValues(0, maxMicros)
            / (double) Math.max(1, histogram.getTotalCount()));
  }

  private static double getMillis(Histogram histogram, double percentile) {
    return round((double) histogram.getValueAtPercentile(percentile) / 1000);
  }

  static double round(double value) {
    return (double) Math.round(value * 100) / 100;
  }

  public long getCount(Counter counter) {
    return parts.stream().mapToLong(part -> part.counts().getOrDefault(counter, 0L)).sum();
  }

  public long getUnfinishedCount() {
    return getCount(Counter.OFFERED)
        - getCount(Counter.ACKNOWLEDGED)
        + getCount(Counter.UNDELIVERED_RECORDS);
  }

  /** Returns the violation examples and the errors. The run has passed if there is none. */
  public List<String> getProblems() {
    return Stream.concat(violations.getExamples().stream(), errors.stream()).toList();
  }

  /** Returns a percentile of the scored phases, in milliseconds. */
  public double getLatencyMillis(Latency latency, double percentile) {
    return getMillis(scoredTotal.getHistogram(latency), percentile);
  }

  public String formatJson() {
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(json);
  }
}
