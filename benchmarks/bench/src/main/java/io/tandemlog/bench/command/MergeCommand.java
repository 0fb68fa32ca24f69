package io.tandemlog.bench.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.bench.report.Json;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.report.Report;
import io.tandemlog.bench.resources.ResourceLog;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The {@code bench merge} command. */
@Command(name = "merge", description = "Merge partial reports and server samples into one report.")
final class MergeCommand implements Callable<Integer> {
  private final Console console;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "The output of 'bench --partial-report' or 'bench sample'.")
  private List<Path> files = List.of();

  @Mixin private final ReportOutput output = new ReportOutput();

  MergeCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws IOException {
    output.checkWritable();
    // Shard 0's file repeats the other shards' files.
    Set<PartialReport> parts = new LinkedHashSet<>();
    Set<ResourceLog> serverLogs = new LinkedHashSet<>();
    for (Path file : files) {
      try (InputStream input = console.openInput(file)) {
        for (String line : new String(input.readAllBytes(), UTF_8).lines().toList()) {
          JsonNode tree = Json.MAPPER.readTree(line);
          if (tree.has("samples")) {
            serverLogs.add(Json.MAPPER.treeToValue(tree, ResourceLog.class));
          } else if (tree.has("run")) {
            parts.add(Json.MAPPER.treeToValue(tree, PartialReport.class));
          } else {
            throw new BadInputException(file + " is neither a partial report nor a server sample");
          }
        }
      } catch (JacksonException e) {
        throw new BadInputException(file + " is invalid: " + e.getOriginalMessage());
      }
    }
    // Separate samples replace those that shard 0 took, so that no node counts twice.
    List<PartialReport> selected =
        parts.stream().map(part -> serverLogs.isEmpty() ? part : part.withoutServers()).toList();
    return output.printReport(
        BadInputException.checkInput(() -> new Report(selected, List.copyOf(serverLogs))), console);
  }
}
