package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.StreamNames;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.StreamState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** The {@code stat} command. */
@Command(name = "stat", description = "Print the offsets, state, cursors and metadata of streams.")
public final class StatCommand implements Callable<Integer> {
  private final Console console;

  @Mixin private final StreamNames streamNames = new StreamNames();
  @Mixin private final StateOptions stateOptions = new StateOptions();
  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  StatCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws IOException {
    List<String> streams = streamNames.readNames(console);
    List<StreamState> states;
    try (TandemClient client = clientOptions.connect()) {
      states = client.stat(streams).join();
    }
    stateOptions.printStates(console, streams, states);
    return ExitCode.OK;
  }
}
