package io.tandemlog.cli.commit;

import io.tandemlog.cli.io.LineReader;
import io.tandemlog.cli.io.OutputLoop;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Submits lines on one thread, and prints their results on the {@link OutputLoop}'s.
 *
 * <p>Memory is bounded by the client's submission buffer and by the number of unprinted results.
 */
final class CommitPipeline {
  /** Allows an escape sequence of six bytes for each byte of the largest transaction. */
  static final int MAX_LINE_BYTES = 100 << 20;

  private static final int MAX_PENDING_LINES = 16_384;

  private final TandemClient client;
  private final OutputLoop loop;
  private final ResultWriter writer;
  private final Semaphore pendingLinePermits = new Semaphore(MAX_PENDING_LINES);
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** Set if the first connection fails, so that each window of lines does not wait again. */
  private volatile @Nullable TandemException connectError;

  private long resultCount;
  private long errorCount;

  CommitPipeline(TandemClient client, OutputLoop loop, ResultWriter writer) {
    this.client = client;
    this.loop = loop;
    this.writer = writer;
  }

  /** Commits every line of {@code input}, and returns once all results are written. */
  void commitLines(InputStream input) throws InterruptedException {
    Thread submitter =
        Thread.ofPlatform().name("commit-input").daemon().start(() -> submitLines(input));
    try {
      loop.runUntilDone(completion);
    } finally {
      submitter.interrupt();
    }
  }

  long getResultCount() {
    return resultCount;
  }

  /** Returns the number of results that are failed or unknown. */
  long getErrorCount() {
    return errorCount;
  }

  private void submitLines(InputStream input) {
    try {
      try {
        LineReader lines = new LineReader(input, MAX_LINE_BYTES);
        while (lines.readLine()) {
          pendingLinePermits.acquire();
          submitLine(lines);
        }
      } catch (IOException e) {
        pendingLinePermits.acquire(MAX_PENDING_LINES);
        throw new IOException("cannot read the input: " + e.getMessage(), e);
      }
      pendingLinePermits.acquire(MAX_PENDING_LINES);
      completion.complete(null);
    } catch (IOException | InterruptedException | RuntimeException e) {
      completion.completeExceptionally(e);
    }
  }

  private void submitLine(LineReader lines) throws InterruptedException {
    long lineNumber = lines.getLineNumber();
    try {
      Transaction transaction = TransactionParser.parseLine(lines);
      TandemException knownError = connectError;
      CompletableFuture<CommitResult> outcome =
          knownError == null || client.getGatewayAddress() != null
              ? client.commitWhenWritable(transaction)
              : CompletableFuture.failedFuture(knownError);
      var _ =
          outcome.whenComplete(
              (result, error) -> loop.execute(() -> printOutcome(lineNumber, result, error)));
    } catch (MalformedLineException e) {
      loop.execute(
          () -> {
            errorCount++;
            printResult(
                lineNumber,
                json -> CommitResultFormat.writeError(json, true, e.getCode(), e.getMessage()));
          });
    }
  }

  private void printOutcome(long lineNumber, CommitResult result, @Nullable Throwable failure) {
    if (failure == null) {
      printResult(lineNumber, json -> CommitResultFormat.writeCommitted(json, result));
      return;
    }
    TandemException error = TandemException.unwrap(failure);
    if (error.getCode() == ErrorCode.TIMEOUT
        && error.isOutcomeKnown()
        && client.getGatewayAddress() == null) {
      connectError = error;
    }
    errorCount++;
    printResult(lineNumber, json -> CommitResultFormat.writeFailure(json, error));
  }

  private void printResult(long lineNumber, Consumer<JsonGenerator> fieldWriter) {
    writer.writeJsonLine(
        json -> {
          json.writeNumberProperty("line", lineNumber);
          fieldWriter.accept(json);
        });
    resultCount++;
    pendingLinePermits.release();
  }
}
