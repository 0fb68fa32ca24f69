package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.OutputLoop;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Prints records until a limit, a failed write or {@link #finishPrinting}. */
final class RecordPrinter {
  private final RecordOptions options;
  private final ResultWriter writer;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private long remainingRecordCount;

  private RecordPrinter(RecordOptions options, ResultWriter writer, long maxRecordCount) {
    this.options = options;
    this.writer = writer;
    remainingRecordCount = maxRecordCount;
  }

  /**
   * Connects, lets {@code startSource} feed a printer, and returns once nothing more is printed.
   */
  static void printRecords(
      Console console,
      ClientBuilder builder,
      RecordOptions recordOptions,
      long maxRecordCount,
      BiConsumer<TandemClient, RecordPrinter> startSource)
      throws IOException, InterruptedException {
    try (ResultWriter writer = ResultWriter.createInterruptible(console)) {
      OutputLoop loop = new OutputLoop(writer);
      try (TandemClient client = builder.handlerExecutor(loop).build()) {
        loop.runUntilDone(client.whenConnected());
        RecordPrinter printer = new RecordPrinter(recordOptions, writer, maxRecordCount);
        startSource.accept(client, printer);
        try {
          loop.runUntilDone(printer.completion);
        } finally {
          printer.finishPrinting(null);
          loop.closeClient(client);
        }
      }
    }
  }

  /** Must be called by one thread at a time. */
  void printRecord(StreamRecord record) {
    if (completion.isDone()) {
      return;
    }
    try {
      synchronized (writer) {
        options.writeRecord(writer, record);
      }
      if (--remainingRecordCount == 0) {
        finishPrinting(null);
      }
    } catch (RuntimeException e) {
      // Thrown from here, it would end one follow instead of the command.
      finishPrinting(e);
    }
  }

  /** Ends the output, successfully if {@code error} is null. Any thread may call this. */
  void finishPrinting(@Nullable Throwable error) {
    if (error == null) {
      completion.complete(null);
    } else {
      completion.completeExceptionally(error);
    }
  }
}
