package io.tandemlog.bench.command;

import io.tandemlog.bench.follows.FollowBenchmark;
import io.tandemlog.bench.follows.FollowBenchmark.Scenario;
import io.tandemlog.cli.admin.ByteSizes;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench follows} command. */
@Command(
    name = "follows",
    description =
        "Start 3 nodes, and measure the memory of follows and the time to open and resume them. Prints one JSON line per result.",
    footer =
        "%nExample:%n  tandem bench follows --follows 40000 --scenarios stalled --backlog 10GB")
final class FollowsCommand implements Callable<Integer> {
  private static final int MAX_FOLLOW_COUNT = 50_000_000;

  private final Console console;

  @Option(
      names = "--follows",
      paramLabel = "N",
      split = ",",
      description = "Follow counts, one stream each. Default: 40000,400000.")
  private List<Integer> followCounts = List.of(40_000, 400_000);

  @Option(
      names = "--scenarios",
      paramLabel = "NAME",
      split = ",",
      description = "Any of live, stalled, cancelled and timing. Default: all.")
  private List<Scenario> scenarios = List.of(Scenario.values());

  @Option(
      names = "--backlog",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description =
          "Records to add behind the stalled follows. Each node stores them. Default: none.")
  private long backlogBytes;

  @Mixin private final ThreeNodeOptions clusterOptions = new ThreeNodeOptions();

  FollowsCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    for (int followCount : followCounts) {
      if (followCount < 1 || followCount > MAX_FOLLOW_COUNT) {
        throw new BadInputException(
            "--follows is " + followCount + "; expected 1 to " + MAX_FOLLOW_COUNT);
      }
    }
    FollowBenchmark.runOnNewCluster(
        new FollowBenchmark.Settings(followCounts, scenarios, backlogBytes),
        clusterOptions.createSettings(),
        result -> console.printResult(result.toString()),
        console::printNotice);
    return ExitCode.OK;
  }
}
