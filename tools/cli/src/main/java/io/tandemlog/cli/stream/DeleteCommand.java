package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.StreamNames;
import io.tandemlog.client.TandemClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code delete} command. */
@Command(
    name = "delete",
    description = {
      "Delete a stream, or the streams with a prefix, permanently.",
      "Its records are dropped, its follows end, and later appends to it fail."
    })
public final class DeleteCommand implements Callable<Integer> {
  private final Console console;

  @Parameters(arity = "0..1", paramLabel = "STREAM", description = "The stream's name.")
  private @Nullable String stream;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "Show the streams with this prefix, ask, and delete them.")
  private @Nullable String prefix;

  @Option(names = "--yes", description = "With --prefix: do not ask.")
  private boolean isConfirmed;

  @Mixin private final StateOptions stateOptions = new StateOptions();
  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  DeleteCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws IOException {
    if (prefix != null && stream == null) {
      if (prefix.isEmpty()) {
        throw new BadInputException("--prefix is empty, which would delete every stream");
      }
      try (TandemClient client = clientOptions.connect()) {
        return new PrefixDeletion(console, client, prefix).run(isConfirmed, stateOptions);
      }
    } else if (prefix != null || stream == null) {
      throw new BadInputException("expected either STREAM or --prefix");
    }
    StreamNames.checkName(stream);
    try (TandemClient client = clientOptions.connect()) {
      stateOptions.printStates(console, List.of(stream), List.of(client.delete(stream).join()));
    }
    return ExitCode.OK;
  }
}
