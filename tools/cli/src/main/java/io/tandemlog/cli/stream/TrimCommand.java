package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.StreamNames;
import io.tandemlog.client.TandemClient;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code trim} command. */
@Command(name = "trim", description = "Drop a stream's records below an offset.")
public final class TrimCommand implements Callable<Integer> {
  private final Console console;

  @Parameters(index = "0", paramLabel = "STREAM", description = "The stream's name.")
  private String stream = "";

  @Parameters(index = "1", paramLabel = "OFFSET", description = "The new first offset.")
  private long offset;

  @Mixin private final StateOptions stateOptions = new StateOptions();
  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  TrimCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() {
    StreamNames.checkName(stream);
    if (offset < 0) {
      throw new BadInputException("OFFSET is " + offset + "; expected at least 0");
    }
    try (TandemClient client = clientOptions.connect()) {
      stateOptions.printStates(
          console, List.of(stream), List.of(client.trim(stream, offset).join()));
    }
    return ExitCode.OK;
  }
}
