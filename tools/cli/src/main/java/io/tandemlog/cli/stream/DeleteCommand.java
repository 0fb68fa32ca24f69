package io.tandemlog.cli.stream;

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

/** The {@code delete} command. */
@Command(
    name = "delete",
    description = {
      "Delete a stream permanently.",
      "Its records are dropped, its follows end, and later appends to it fail."
    })
public final class DeleteCommand implements Callable<Integer> {
  private final Console console;

  @Parameters(paramLabel = "STREAM", description = "The stream's name.")
  private String stream = "";

  @Mixin private final StateOptions stateOptions = new StateOptions();
  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  DeleteCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() {
    StreamNames.checkName(stream);
    try (TandemClient client = clientOptions.connect()) {
      stateOptions.printStates(console, List.of(stream), List.of(client.delete(stream).join()));
    }
    return ExitCode.OK;
  }
}
