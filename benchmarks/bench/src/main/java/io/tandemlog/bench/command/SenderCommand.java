package io.tandemlog.bench.command;

import io.tandemlog.bench.fault.DisposableCluster;
import io.tandemlog.bench.report.Json;
import io.tandemlog.bench.sender.AgentScenario;
import io.tandemlog.bench.sender.ContentionScenario;
import io.tandemlog.bench.sender.FailureScenario;
import io.tandemlog.bench.sender.SenderRun;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The {@code bench sender} command. */
@Command(
    name = "sender",
    description =
        "Start 3 nodes, and measure one sender with failures or conditions. Prints one JSON line, and exits 1 if a result is wrong.",
    footer = "%nExample:%n  tandem bench sender --scenario agent --rate 10000")
final class SenderCommand implements Callable<Integer> {
  private enum Scenario {
    FAILURES,
    AGENT,
    CONTENTION
  }

  private final Console console;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "One of failures, agent and contention. Default: failures.")
  private Scenario scenario = Scenario.FAILURES;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Exchanges or inputs offered per second. Default: 20000.")
  private int offeredPerSecond = 20_000;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Unmeasured time. Default: 10.")
  private int warmupSeconds = 10;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Measured time. Default: 10.")
  private int durationSeconds = 10;

  @Mixin private final ThreeNodeOptions clusterOptions = new ThreeNodeOptions();

  SenderCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (offeredPerSecond < 1 || durationSeconds < 1 || warmupSeconds < 0) {
      throw new BadInputException(
          "--rate and --duration must be positive, and --warmup must not be negative");
    }
    try (DisposableCluster cluster =
        new DisposableCluster(
            clusterOptions.createSettings(),
            DisposableCluster.ProxyMode.NONE,
            console::printNotice)) {
      cluster.getNodes().start();
      ObjectNode report =
          Json.MAPPER.createObjectNode().put("scenario", scenario.name().toLowerCase(Locale.ROOT));
      SenderRun run =
          new SenderRun(
              cluster.getNodes().getAddresses(),
              offeredPerSecond,
              Duration.ofSeconds(warmupSeconds),
              Duration.ofSeconds(durationSeconds));
      switch (scenario) {
        case FAILURES -> FailureScenario.runScenario(run);
        case AGENT -> AgentScenario.runScenario(run);
        case CONTENTION -> ContentionScenario.runScenario(run, report);
      }
      String violation = run.getViolation();
      report.put("violation", violation).put("committed_per_s", run.getSuccessesPerSecond());
      console.printResult(report.toString());
      return violation == null ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
