package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.client.StreamRecord;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Prints records until a limit, a failed write or {@link #finishPrinting}. */
final class RecordPrinter {
  private final RecordOptions options;
  private final ResultWriter writer;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private long remainingRecordCount;

  RecordPrinter(RecordOptions options, ResultWriter writer, long maxRecordCount) {
    this.options = options;
    this.writer = writer;
    remainingRecordCount = maxRecordCount;
  }

  /** Returns a future that is done once nothing more is printed. */
  CompletableFuture<Void> getCompletion() {
    return completion;
  }

  /** Must be called on the writer's thread. */
  void printRecord(StreamRecord record) {
    if (completion.isDone()) {
      return;
    }
    try {
      options.writeRecord(writer, record);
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
