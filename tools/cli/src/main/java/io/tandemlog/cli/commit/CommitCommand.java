package io.tandemlog.cli.commit;

import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.CompressionOption;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.OutputClosedException;
import io.tandemlog.cli.io.OutputLoop;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code commit} command. */
@Command(
    name = "commit",
    description = {
      "Commit one transaction per JSON line.",
      "Prints one JSON result per line as soon as it is known, and exits 1 if any line is not"
          + " committed."
    },
    footer = {
      "%nInput:",
      "  {\"appends\":[{\"stream\":\"a\",\"data\":\"x\"},{\"stream\":\"b\",\"data\":\"y\"}],"
          + "\"idempotency_key\":\"k1\"}",
      "  transaction  appends, cursors, idempotency_key, sender, ordered",
      "  append       stream, data or data_base64, expected_offset, headers",
      "  cursor       stream, name, expect, set"
    })
public final class CommitCommand implements Callable<Integer> {
  private final Console console;

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "Default: standard input.")
  private Path file = Path.of("-");

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final CompressionOption compression = new CompressionOption();
  @Mixin private final FailFastOption failFast = new FailFastOption();

  CommitCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientBuilder builder =
        failFast
            .configureBuilder(clientOptions.createBuilder(compression))
            .connectTimeout(Duration.ofSeconds(3))
            .restartCommitTimeoutOnProgress(true);
    // Completions only enqueue their result, so they can run on the client's event loop.
    try (InputStream input = console.openInput(file);
        ResultWriter writer = new ResultWriter(console);
        TandemClient client = builder.handlerExecutor(Runnable::run).build()) {
      OutputLoop loop = new OutputLoop(writer);
      var _ =
          client
              .whenConnected()
              .whenCompleteAsync(
                  (_, error) -> {
                    if (error != null) {
                      console.printNotice(TandemException.unwrap(error).getLocalizedMessage());
                    }
                  },
                  loop);
      LineCommitter pipeline =
          new LineCommitter(client, clientOptions.getTimeout(), failFast.isEnabled(), loop, writer);
      try (var _ = new InterruptHook(console, client, pipeline::stopInput)) {
        return commitLines(pipeline, input, writer);
      }
    }
  }

  private int commitLines(LineCommitter pipeline, InputStream input, ResultWriter writer)
      throws InterruptedException {
    try {
      pipeline.commitLines(input);
      writer.flush();
      if (pipeline.isInputStopped()) {
        console.printNotice(
            "interrupted after %d results; lines without a result were not sent"
                .formatted(pipeline.getResultCount()));
      }
      if (pipeline.getErrorCount() == 0) {
        return ExitCode.OK;
      }
      console.printNotice(
          "%d of %d transactions failed or have an unknown outcome"
              .formatted(pipeline.getErrorCount(), pipeline.getResultCount()));
    } catch (OutputClosedException e) {
      console.printNotice("standard output is closed; lines without a result may be committed");
    }
    return ExitCode.SOFTWARE;
  }
}
