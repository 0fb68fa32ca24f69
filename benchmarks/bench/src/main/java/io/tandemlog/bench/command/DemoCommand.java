package io.tandemlog.bench.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.bench.fault.DisposableCluster;
import io.tandemlog.bench.report.Counter;
import io.tandemlog.bench.report.Latency;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.report.Report;
import io.tandemlog.bench.run.Benchmark;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.bench.workload.WorkloadParser;
import io.tandemlog.cli.io.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** The {@code demo} command. */
@Command(
    name = "demo",
    description =
        "Start 3 nodes, run agents, kill a node under load, check every record, and clean up.")
public final class DemoCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final int RATE_PER_CORE = 250;
  private static final int MAX_RATE = 5000;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REREAD_DURATION = Duration.ofSeconds(10);

  private final Console console;

  @Mixin private final BasePortOption portOption = new BasePortOption();

  DemoCommand(Console console) {
    this.console = console;
  }

  private static Workload createWorkload(int rate) {
    String json =
        """
      {"name": "demo", "seed": 1, "agents": 2000, "clients": 4,
       "sender": {"distribution": "zipf", "exponent": 0.5},
       "receiver": {"distribution": "zipf", "exponent": 0.9},
       "duplicate_submit_share": 0.01,
       "observers": [{"follows": 500, "selection": "hottest"}],
       "phases": [{"duration_s": 3, "rate_per_s": %d, "warmup": true},
                  {"duration_s": 15, "rate_per_s": %d}],
       "faults": [{"at_s": 7, "action": "kill", "target": "busiest", "for_s": 4}]}
      """
            .formatted(rate / 2, rate);
    return WorkloadParser.parseWorkload(json.getBytes(UTF_8));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    int rate = Math.min(MAX_RATE, RATE_PER_CORE * Runtime.getRuntime().availableProcessors());
    Workload workload = createWorkload(rate);
    console.printNotice(
        "%d agents will make %d exchanges a second on %d nodes, and one node will be killed"
            .formatted(workload.agents().count(), rate, NODE_COUNT));
    PartialReport part =
        new Benchmark(
                workload, DRAIN_TIMEOUT, REREAD_DURATION, builder -> builder, console::printNotice)
            .runOnNewCluster(
                new DisposableCluster.Settings(
                    NODE_COUNT, null, null, 0, portOption.getBasePort(NODE_COUNT), false, false),
                0);
    Report report = new Report(List.of(part), List.of());
    report.getProblems().forEach(console::printNotice);
    boolean hasPassed = report.getProblems().isEmpty() && report.getUnfinishedCount() == 0;
    console.printResult(
        String.format(
            Locale.ROOT,
            """
            Exchanges  %,d committed, %,d unfinished, %,d submitted twice on purpose
            Records    %,d deliveries checked, %,d of %,d stored records read again
            Delivery   p50 %.1f ms, p99 %.1f ms, max %.1f ms, the node's failure included
            %s""",
            report.getCount(Counter.ACKNOWLEDGED),
            report.getUnfinishedCount(),
            report.getCount(Counter.RESUBMISSIONS),
            report.getCount(Counter.CHECKED_RECORDS),
            report.getCount(Counter.RECORDS_REREAD),
            report.getCount(Counter.RECORDS_STORED),
            report.getLatencyMillis(Latency.DELIVERY, 50),
            report.getLatencyMillis(Latency.DELIVERY, 99),
            report.getLatencyMillis(Latency.DELIVERY, 100),
            hasPassed
                ? "PASSED: no record was lost, duplicated, half visible, reordered or corrupted"
                : "FAILED"));
    return hasPassed ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
