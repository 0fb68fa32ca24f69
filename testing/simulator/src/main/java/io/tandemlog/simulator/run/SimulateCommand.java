package io.tandemlog.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.simulator.runtime.Scheduler;
import java.io.PrintStream;
import java.util.EnumSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The command behind {@code bin/simulate}. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Runs whole clusters under seeded faults. Exits 1 if a seed fails.")
public final class SimulateCommand implements Callable<Integer> {
  private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");

  @Option(
      names = "--seeds",
      paramLabel = "A[..B]",
      description = "Inclusive range (${DEFAULT-VALUE}).")
  private String seeds = "1..1000";

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Seeds to run at once (one per core).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop after N (${DEFAULT-VALUE}).")
  private int maxFailureCount = 20;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Use N nodes, at least 3, in every seed.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--without-faults",
      paramLabel = "FAULT",
      split = ",",
      description = "Leave out these faults: ${COMPLETION-CANDIDATES}.")
  private Set<Fault> excludedFaults = EnumSet.noneOf(Fault.class);

  @Option(
      names = "--rollouts",
      description = "Run an operator who stops and replaces nodes whenever one signal approves.")
  private boolean isRollout;

  @Option(
      names = "--trace",
      description = "Print faults, calls, counters and node logs as they happen.")
  private boolean isTracing;

  @Option(
      names = "--coverage",
      description = "Print how often each counted path ran, and list those that never did.")
  private boolean isReportingCoverage;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    Matcher range = SEED_RANGE.matcher(seeds);
    if (!range.matches()) {
      throw createUsageError("--seeds is \"" + seeds + "\"; expected A or A..B");
    }
    long firstSeed = Long.parseLong(range.group(1));
    long lastSeed = range.group(2) == null ? firstSeed : Long.parseLong(range.group(2));
    if (lastSeed < firstSeed || threadCount < 1 || maxFailureCount < 1) {
      throw createUsageError(
          "expected A <= B in --seeds, and positive --threads and --max-failures");
    }
    if (nodeCount != null && nodeCount < 3) {
      throw createUsageError("--nodes is " + nodeCount + "; expected at least 3");
    }
    if (isTracing && lastSeed > firstSeed) {
      throw createUsageError("--trace needs a single seed, but --seeds is " + seeds);
    }

    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", isTracing ? "debug" : "off");
    System.setProperty("org.slf4j.simpleLogger.log.io.netty", "warn");
    System.setProperty("org.slf4j.simpleLogger.showThreadName", "false");
    System.setProperty("org.slf4j.simpleLogger.showShortLogName", "true");
    // The example agent logs through the JDK.
    Logger.getLogger("").setLevel(isTracing ? Level.INFO : Level.OFF);

    RunReport report = new RunReport(System.out, firstSeed == lastSeed);
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int i = 0; i < threadCount; i++) {
        executor.execute(
            () -> {
              for (long seed = nextSeed.getAndIncrement();
                  seed <= lastSeed && report.getFailureCount() < maxFailureCount;
                  seed = nextSeed.getAndIncrement()) {
                report.add(runSeed(seed));
              }
            });
      }
    }
    report.printSummary(isReportingCoverage);
    return report.getFailureCount() == 0 && report.getSeedCount() > lastSeed - firstSeed ? 0 : 1;
  }

  private SeedResult runSeed(long seed) {
    Scheduler scheduler = new Scheduler(seed);
    if (isTracing) {
      scheduler.setTraceOutput(System.out::println);
      System.setErr(
          new PrintStream(System.out, true, UTF_8) {
            @Override
            public void println(@Nullable String line) {
              scheduler.trace(() -> scheduler.getActiveHostName() + " " + line);
            }
          });
    }
    OptionalInt fixedNodeCount =
        nodeCount == null ? OptionalInt.empty() : OptionalInt.of(nodeCount);
    if (isRollout) {
      return RolloutRun.runSeed(seed, scheduler, fixedNodeCount);
    }
    Set<Fault> allowedFaults = EnumSet.allOf(Fault.class);
    allowedFaults.removeAll(excludedFaults);
    return SeedRun.runSeed(seed, scheduler, allowedFaults, fixedNodeCount);
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(new CommandLine(this), message);
  }
}
