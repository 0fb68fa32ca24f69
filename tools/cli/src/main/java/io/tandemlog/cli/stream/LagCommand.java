package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.Table;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamLag;
import io.tandemlog.client.TandemClient;
import io.tandemlog.json.StreamFormat;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code lag} command. */
@Command(
    name = "lag",
    description = "Print how many records each stream has from a cursor on, largest first.")
public final class LagCommand implements Callable<Integer> {
  private final Console console;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "The start of the names. Default: all streams.")
  private String prefix = "";

  @Option(
      names = "--cursor",
      paramLabel = "NAME",
      required = true,
      description = "The cursor that has the consumer's next offset.")
  private String cursorName = "";

  @Option(names = "--limit", paramLabel = "N", description = "The most streams to print.")
  private int limit = Integer.MAX_VALUE;

  @Option(names = "--json", description = "Print JSON lines instead of a table.")
  private boolean isJson;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  LagCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() {
    if (limit < 1) {
      throw new BadInputException("--limit is " + limit + "; expected at least 1");
    }
    var _ = BadInputException.checkInput(() -> Position.cursor(cursorName));
    try (TandemClient client = clientOptions.connect();
        ResultWriter writer = ResultWriter.createInterruptible(console)) {
      List<StreamLag> lags = client.listLags(prefix, cursorName, limit).join();
      if (isJson) {
        lags.forEach(lag -> writer.writeJsonLine(json -> StreamFormat.writeLag(json, lag)));
      } else {
        Table table = new Table("STREAM", "NEXT", "CURSOR", "LAG", "FIRST");
        lags.forEach(
            lag ->
                table.addRow(
                    lag.stream(), lag.nextOffset(), lag.cursor(), lag.lag(), lag.firstOffset()));
        table.writeTo(writer);
      }
    }
    return ExitCode.OK;
  }
}
