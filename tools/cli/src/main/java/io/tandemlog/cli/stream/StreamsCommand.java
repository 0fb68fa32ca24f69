package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.StreamNameLines;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.json.StreamFormat;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code streams} command. */
@Command(name = "streams", description = "List streams, in the byte order of their names.")
public final class StreamsCommand implements Callable<Integer> {
  private final Console console;

  @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Only names that start with it.")
  private String prefix = "";

  @Option(names = "--after", paramLabel = "STREAM", description = "Only names after this one.")
  private String after = "";

  @Option(names = "--limit", paramLabel = "N", description = "The most streams to print.")
  private long limit = Long.MAX_VALUE;

  @Option(names = "--json", description = "Print JSON lines with offsets instead of only names.")
  private boolean isJson;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  StreamsCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() {
    if (limit < 0) {
      throw new BadInputException("--limit is " + limit + "; expected at least 0");
    }
    try (TandemClient client = clientOptions.connect();
        ResultWriter writer = ResultWriter.createInterruptible(console)) {
      client
          .listAll(
              prefix,
              after,
              limit,
              page -> {
                page.forEach(summary -> writeSummary(writer, summary));
                writer.flush();
              })
          .join();
    }
    return ExitCode.OK;
  }

  private void writeSummary(ResultWriter writer, StreamSummary summary) {
    if (isJson) {
      writer.writeJsonLine(
          json ->
              StreamFormat.writeOffsets(
                  json, summary.name(), summary.firstOffset(), summary.nextOffset()));
    } else {
      writer.writeLine(StreamNameLines.formatName(summary.name()));
    }
  }
}
