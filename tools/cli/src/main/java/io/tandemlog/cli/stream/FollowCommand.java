package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.ClosedPipeWatcher;
import io.tandemlog.cli.io.CompressionOption;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.StreamNames;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.FollowSet;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code follow} command. */
@Command(
    name = "follow",
    description = {
      "Print records as they commit.",
      "Resumes after a node failure with no gap or duplicate. Runs until it is interrupted, its"
          + " output is closed or all its streams are closed or deleted."
    })
public final class FollowCommand implements Callable<Integer> {
  private final Console console;

  @Mixin private final StreamNames streamNames = new StreamNames();
  @Mixin private final RecordOptions recordOptions = new RecordOptions();

  @Option(
      names = "--max-records",
      paramLabel = "N",
      description = "Exit after this many records of all streams together.")
  private long maxRecordCount = Long.MAX_VALUE;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "Follow every stream with this prefix, later ones included.")
  private @Nullable String prefix;

  @Option(
      names = "--resume",
      paramLabel = "FILE",
      description = "With --prefix: continue after the records in this earlier --json output.")
  private @Nullable Path resumeFile;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final CompressionOption compression = new CompressionOption();

  FollowCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (maxRecordCount < 1) {
      throw new BadInputException("--max-records is " + maxRecordCount + "; expected at least 1");
    }
    Position start = recordOptions.parsePosition();
    BiConsumer<TandemClient, RecordPrinter> source =
        prefix == null ? createStreamSource(start) : createPrefixSource(prefix, start);
    RecordPrinter.printRecords(
        console,
        clientOptions.createBuilder(compression),
        recordOptions,
        maxRecordCount,
        (client, printer) -> {
          source.accept(client, printer);
          ClosedPipeWatcher.startWatching(console, () -> printer.finishPrinting(null));
        });
    return ExitCode.OK;
  }

  private BiConsumer<TandemClient, RecordPrinter> createStreamSource(Position start)
      throws IOException {
    if (resumeFile != null) {
      throw new BadInputException("--resume needs --prefix");
    }
    List<String> streams = streamNames.readNames(console);
    if (streams.isEmpty()) {
      throw new BadInputException("--streams-file names no stream");
    }
    return (client, printer) -> {
      PrintingHandler handler = new PrintingHandler(printer, streams.size());
      FollowSet follows = client.createFollowSet(handler);
      handler.follows = follows;
      follows.add(streams, FollowOptions.from(start));
    };
  }

  private BiConsumer<TandemClient, RecordPrinter> createPrefixSource(
      String namePrefix, Position start) throws IOException {
    streamNames.checkAbsentWithPrefix();
    Map<String, Position> positions =
        resumeFile == null ? null : ResumeFile.readPositions(console, resumeFile);
    var query = new PrefixPrinter.Query(namePrefix, start, positions);
    return (client, printer) -> PrefixPrinter.startFollow(console, client, printer, query);
  }

  private final class PrintingHandler implements FollowHandler {
    private final RecordPrinter printer;
    private final int streamCount;
    private @Nullable FollowSet follows;
    private int openedCount;
    private int endedCount;

    PrintingHandler(RecordPrinter printer, int streamCount) {
      this.printer = printer;
      this.streamCount = streamCount;
    }

    @Override
    public void onRecord(StreamRecord record) {
      printer.printRecord(record);
    }

    @Override
    public void onOpened(String stream, long offset) {
      // A script that follows from the tail can wait for this line before it writes.
      if (++openedCount == streamCount) {
        console.printNotice(
            "following " + streamCount + (streamCount == 1 ? " stream" : " streams"));
      }
      onHistoryUpdated(stream);
    }

    @Override
    public void onHistoryUpdated(String stream) {
      // --from gives all streams the same offset, so only a follow of one stream can resume.
      Follow follow = streamCount == 1 && follows != null ? follows.getFollow(stream) : null;
      if (follow != null) {
        console.printNotice("to resume in this history, use --from OFFSET@" + follow.getHistory());
      }
    }

    @Override
    public void onClosed(String stream, TandemException reason) {
      onDeleted(stream, reason);
    }

    @Override
    public void onDeleted(String stream, TandemException error) {
      console.printNotice(error.getMessage());
      if (++endedCount == streamCount) {
        printer.finishPrinting(null);
      }
    }

    @Override
    public void onError(String stream, TandemException error) {
      printer.finishPrinting(error);
    }
  }
}
