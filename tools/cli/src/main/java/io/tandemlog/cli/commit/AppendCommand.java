package io.tandemlog.cli.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.CompressionOption;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.StreamNames;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.json.CommitResultFormat;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code append} command. */
@Command(
    name = "append",
    description = {
      "Append records to streams in one transaction.",
      "Prints the JSON result. Put -- before arguments that start with a dash."
    },
    footer = "%nExample:%n  tandem append agent-1 receipt agent-2 result")
public final class AppendCommand implements Callable<Integer> {
  private final Console console;

  @Parameters(arity = "1..*", paramLabel = "STREAM DATA", description = "One pair per record.")
  private List<String> pairs = List.of();

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Makes a repeat return the first result and write nothing.")
  private @Nullable String idempotencyKey;

  @Option(names = "--sender", paramLabel = "STREAM", description = "Default: the first stream.")
  private @Nullable String sender;

  @Option(names = "--header", paramLabel = "NAME=VALUE", description = "A header of every record.")
  private List<String> headerArguments = new ArrayList<>();

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final CompressionOption compression = new CompressionOption();
  @Mixin private final FailFastOption failFast = new FailFastOption();

  AppendCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() {
    Transaction transaction = createTransaction();
    try (TandemClient client =
            failFast.configureBuilder(clientOptions.createBuilder(compression)).connect();
        var _ = new InterruptHook(console, client, () -> {});
        ResultWriter writer = new ResultWriter(console)) {
      try {
        CommitResult result = client.commit(transaction).join();
        writer.writeJsonLine(json -> CommitResultFormat.writeCommitted(json, result));
      } catch (CompletionException e) {
        writer.writeJsonLine(
            json ->
                CommitResultFormat.writeFailure(
                    json, TandemException.unwrap(e), transaction.hasIdempotencyKey()));
        throw e;
      }
    }
    return ExitCode.OK;
  }

  private Transaction createTransaction() {
    if (pairs.size() % 2 != 0) {
      throw new BadInputException(
          "stream \"" + pairs.getLast() + "\" has no DATA; expected pairs of STREAM and DATA");
    } else if ("".equals(idempotencyKey)) {
      throw new BadInputException("--idempotency-key is empty");
    }
    Map<String, String> headers = parseHeaders();
    Transaction.Builder builder = Transaction.builder();
    for (int index = 0; index < pairs.size(); index += 2) {
      String stream = StreamNames.checkName(pairs.get(index));
      builder.append(stream, pairs.get(index + 1).getBytes(UTF_8), headers);
    }
    if (idempotencyKey != null) {
      builder.idempotencyKey(idempotencyKey);
    }
    if (sender != null) {
      builder.sender(StreamNames.checkName(sender));
    }
    return builder.build();
  }

  private Map<String, String> parseHeaders() {
    Map<String, String> headers = new LinkedHashMap<>();
    for (String argument : headerArguments) {
      String[] nameAndValue = argument.split("=", 2);
      if (nameAndValue.length != 2) {
        throw new BadInputException("--header is \"" + argument + "\"; expected NAME=VALUE");
      } else if (headers.put(nameAndValue[0], nameAndValue[1]) != null) {
        throw new BadInputException("--header " + nameAndValue[0] + " is given more than once");
      }
    }
    return headers;
  }
}
