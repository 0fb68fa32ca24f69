package io.tandemlog.simulator.run;

import io.tandemlog.simulator.runtime.Scheduler;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Collects the results of seeds from several threads, and prints failures as they arrive. */
final class RunReport {
  private static final int PROGRESS_INTERVAL_SEEDS = 5000;
  private static final int MAX_FAILURE_CHARACTERS = 600;

  private final PrintStream output;
  private final boolean isDetailed;
  private final long startNanos = System.nanoTime();
  private final Map<String, Long> totalCounts = new TreeMap<>();
  private final Map<String, Long> seedCountsByCounter = new TreeMap<>();
  private final Map<String, List<Long>> seedsByFailure = new TreeMap<>();
  private long seedCount;
  private long failureCount;
  private long eventCount;
  private long simulatedNanos;

  RunReport(PrintStream output, boolean isDetailed) {
    this.output = output;
    this.isDetailed = isDetailed;
  }

  synchronized void add(SeedResult result) {
    seedCount++;
    eventCount += result.eventCount();
    simulatedNanos += result.simulatedNanos();
    result
        .counts()
        .forEach(
            (name, count) -> {
              totalCounts.merge(name, count, Long::sum);
              seedCountsByCounter.merge(name, 1L, Long::sum);
            });
    Throwable failure = result.failure();
    if (failure != null) {
      addFailure(result.seed(), failure);
    }
    if (isDetailed) {
      output.printf("trace hash %016x%n", result.traceHash());
    } else if (seedCount % PROGRESS_INTERVAL_SEEDS == 0) {
      printTotals();
    }
  }

  synchronized long getSeedCount() {
    return seedCount;
  }

  synchronized long getFailureCount() {
    return failureCount;
  }

  synchronized void printSummary(boolean isReportingCoverage) {
    if (isReportingCoverage) {
      output.printf("%-52s %12s %8s%n", "counter", "events", "seeds");
      totalCounts.forEach(
          (name, count) ->
              output.printf("%-52s %12d %8d%n", name, count, seedCountsByCounter.get(name)));
      printUnreachedCounters();
    }
    seedsByFailure.forEach(
        (signature, seeds) ->
            output.printf(
                "%d x %s%n    seeds %s%n",
                seeds.size(), signature, seeds.stream().sorted().limit(10).toList()));
    printTotals();
  }

  private void printUnreachedCounters() {
    Set<String> names = RecoveryCounters.findNames();
    List<String> unreachedNames =
        names.stream().filter(name -> !totalCounts.containsKey(name)).toList();
    output.printf(
        "reached %d of %d counted paths%n", names.size() - unreachedNames.size(), names.size());
    for (String name : unreachedNames) {
      String test = RecoveryCounters.TESTS_OUTSIDE_SIMULATOR.get(name);
      output.println(
          test == null ? "UNREACHED " + name : "not simulated: " + name + "; see " + test);
    }
  }

  private void addFailure(long seed, Throwable failure) {
    failureCount++;
    List<Long> seeds =
        seedsByFailure.computeIfAbsent(computeSignature(failure), _ -> new ArrayList<>());
    seeds.add(seed);
    if (isDetailed) {
      failure.printStackTrace(output);
    } else if (seeds.size() == 1) {
      String text = String.valueOf(failure.getMessage());
      output.printf(
          "seed %d failed: %s%n",
          seed, text.substring(0, Math.min(text.length(), MAX_FAILURE_CHARACTERS)));
    }
  }

  /** Groups failures by where they were thrown, and by their message up to its first value. */
  private static String computeSignature(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    String location =
        Arrays.stream(cause.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("io.tandemlog."))
            .findFirst()
            .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
            .orElse("");
    String message =
        String.valueOf(cause.getMessage())
            .replaceAll("(?<!P)-?[0-9][0-9a-f.]*", "N")
            .replaceFirst("(?s)[\\[({:\\n].*", "");
    return cause.getClass().getSimpleName() + " " + location + " " + message;
  }

  private void printTotals() {
    output.printf(
        "%d seeds, %d failed; %d commits, %d events and %d simulated seconds in %.1f s%n",
        seedCount,
        failureCount,
        totalCounts.getOrDefault("client.committed", 0L),
        eventCount,
        simulatedNanos / Scheduler.SECOND,
        (System.nanoTime() - startNanos) / 1e9);
  }
}
