package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.CompressionOption;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.StreamNames;
import io.tandemlog.client.Position;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code read} command. */
@Command(
    name = "read",
    description = {
      "Print one snapshot of streams.",
      "A transaction appears in all of its streams that are read, or in none."
    })
public final class ReadCommand implements Callable<Integer> {
  private final Console console;

  @Mixin private final StreamNames streamNames = new StreamNames();
  @Mixin private final RecordOptions recordOptions = new RecordOptions();

  @Option(names = "--limit", paramLabel = "N", description = "The most records of each stream.")
  private long limit = Long.MAX_VALUE;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final CompressionOption compression = new CompressionOption();

  ReadCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (limit < 0) {
      throw new BadInputException("--limit is " + limit + "; expected at least 0");
    }
    Position start = recordOptions.parsePosition();
    List<String> streams = streamNames.readNames(console);
    if (streams.isEmpty()) {
      return ExitCode.OK;
    }
    RecordPrinter.printRecords(
        console,
        clientOptions.createBuilder(compression),
        recordOptions,
        Long.MAX_VALUE,
        (client, printer) -> {
          var _ =
              client
                  .read(streams, start, limit, printer::printRecord)
                  .whenComplete((_, error) -> printer.finishPrinting(error));
        });
    return ExitCode.OK;
  }
}
