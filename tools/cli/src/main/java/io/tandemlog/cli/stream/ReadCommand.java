package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.CompressionOption;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.StreamNames;
import io.tandemlog.client.Position;
import io.tandemlog.client.Snapshot;
import io.tandemlog.protocol.StreamState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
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
  private static final String WILDCARD_NOTICE =
      "'*' is not a wildcard; give the text before it to --prefix";

  private final Console console;

  @Mixin private final StreamNames streamNames = new StreamNames();
  @Mixin private final RecordOptions recordOptions = new RecordOptions();

  @Option(names = "--limit", paramLabel = "N", description = "The most records of each stream.")
  private long limit = Long.MAX_VALUE;

  @Option(
      names = "--to",
      paramLabel = "POSITION",
      description = "End before this position. Default: tail.")
  private String endPosition = "tail";

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "Read every stream with this prefix.")
  private @Nullable String prefix;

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
    Position end = BadInputException.checkInput(() -> Position.parse(endPosition));
    String namePrefix = prefix;
    if (namePrefix != null) {
      streamNames.checkAbsentWithPrefix();
    }
    List<String> streams = namePrefix == null ? streamNames.readNames(console) : List.of();
    if (namePrefix == null && streams.isEmpty()) {
      return ExitCode.OK;
    }
    RecordPrinter.printRecords(
        console,
        clientOptions.createBuilder(compression),
        recordOptions,
        Long.MAX_VALUE,
        (client, printer) -> {
          CompletableFuture<?> read =
              namePrefix == null
                  ? client
                      .readRecords(streams, start, end, limit, printer::printRecord)
                      .thenAccept(snapshot -> explainEmptyRead(snapshot, start))
                  : client
                      .readPrefix(namePrefix, start, end, limit, printer::printRecord)
                      .thenAccept(recordCount -> explainEmptyPrefix(namePrefix, recordCount));
          var _ = read.whenComplete((_, error) -> printer.finishPrinting(error));
        });
    return ExitCode.OK;
  }

  private void explainEmptyRead(Snapshot snapshot, Position start) {
    long maxNextOffset =
        snapshot.states().values().stream().mapToLong(StreamState::nextOffset).max().orElse(0);
    if (maxNextOffset == 0
        && snapshot.states().keySet().stream().anyMatch(name -> name.contains("*"))) {
      console.printNotice(WILDCARD_NOTICE);
    } else if (start.toString().matches("\\d+")
        && Long.parseLong(start.toString()) > maxNextOffset) {
      console.printNotice(
          "--from %s is an offset past the tail, which is at %d; for a timestamp use time:%s"
              .formatted(start, maxNextOffset, start));
    }
  }

  private void explainEmptyPrefix(String namePrefix, long recordCount) {
    if (recordCount == 0 && namePrefix.contains("*")) {
      console.printNotice(WILDCARD_NOTICE);
    }
  }
}
