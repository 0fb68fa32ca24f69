package io.tandemlog.bench.command;

import io.tandemlog.bench.report.Json;
import io.tandemlog.bench.resources.ServerFinder;
import io.tandemlog.bench.resources.ServerMonitor;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.DurationConverter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The {@code bench sample} command. */
@Command(
    name = "sample",
    description = {
      "Sample this machine's nodes once a second, for 'bench merge'.",
      "The file is complete after each sample, so the command can be ended at any time."
    })
final class SampleCommand implements Callable<Integer> {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Console console;

  @Option(
      names = "--ports",
      paramLabel = "PORT",
      split = ",",
      description = "The ports that the nodes listen on. Default: 7400.")
  private List<Integer> ports = List.of(7400);

  @Option(
      names = "--output",
      paramLabel = "FILE",
      required = true,
      description = "The file to write.")
  private Path outputFile = Path.of("");

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverter.SecondsByDefault.class,
      description = "When to stop. Default: 1 hour.")
  private Duration duration = Duration.ofHours(1);

  SampleCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ReportOutput.checkWritable("--output", outputFile);
    if (Files.exists(outputFile) && !Files.isRegularFile(outputFile)) {
      throw new BadInputException("--output " + outputFile + " is not a regular file");
    }
    ServerFinder finder = new ServerFinder(ports);
    if (finder.get().isEmpty()) {
      throw new IOException("no node of this user listens on the ports " + ports);
    }
    console.printNotice("sampling " + finder.get().size() + " nodes into " + outputFile);
    ServerMonitor monitor = new ServerMonitor(finder);
    Path temporaryFile = outputFile.resolveSibling(outputFile.getFileName() + ".tmp");
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    while (true) {
      monitor.takeSample();
      Files.writeString(temporaryFile, Json.MAPPER.writeValueAsString(monitor.getLog()) + "\n");
      Files.move(temporaryFile, outputFile, StandardCopyOption.ATOMIC_MOVE);
      if (System.nanoTime() - deadlineNanos >= 0) {
        return ExitCode.OK;
      }
      Thread.sleep(INTERVAL);
    }
  }
}
