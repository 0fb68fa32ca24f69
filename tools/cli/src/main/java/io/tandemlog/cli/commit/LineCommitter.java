package io.tandemlog.cli.commit;

import static java.util.Objects.requireNonNull;

import io.tandemlog.cli.io.LineReader;
import io.tandemlog.cli.io.OutputLoop;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.json.CommitResultFormat;
import io.tandemlog.json.FailureOutcome;
import io.tandemlog.json.MalformedLineException;
import io.tandemlog.json.TransactionParser;
import io.tandemlog.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Submits lines on one thread, and prints their results on the {@link OutputLoop}'s.
 *
 * <p>Memory is bounded by the client's submission buffer and by the number of unprinted results.
 */
final class LineCommitter {
  /** Allows an escape sequence of six bytes for each byte of the largest transaction. */
  static final int MAX_LINE_BYTES = 100 << 20;

  private static final int MAX_PENDING_LINES = 16_384;
  private static final Duration UNREACHABLE_TIMEOUT = Duration.ofMillis(50);

  private final TandemClient client;
  private final Duration timeout;

  /** Whether a sender goes on after a failed line. */
  private final boolean failsFast;

  private final OutputLoop loop;
  private final ResultWriter writer;
  private final Semaphore pendingLinePermits = new Semaphore(MAX_PENDING_LINES);
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** Whether the latest result is an error that was retried until the timeout. */
  private volatile boolean hasTimedOut;

  /** Whether the submission buffer has been full for a whole timeout. Owned by the input thread. */
  private boolean isBufferStalled;

  /**
   * The senders of which a line did not fit in the submission buffer. Owned by the input thread.
   */
  private final Set<String> refusedSenders = new HashSet<>();

  /** Held while a line is submitted, so that no line is submitted after {@link #stopInput}. */
  private final Object submissionLock = new Object();

  private volatile boolean isInputStopped;

  /** The number of submitted lines. {@link #submissionLock} guards it until the input stops. */
  private long submittedCount;

  private @Nullable Exception inputFailure;
  private boolean hasInputEnded;
  private long resultCount;
  private long errorCount;

  LineCommitter(
      TandemClient client,
      Duration timeout,
      boolean failsFast,
      OutputLoop loop,
      ResultWriter writer) {
    this.failsFast = failsFast;
    this.client = client;
    this.timeout = timeout;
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

  /** Makes {@link #commitLines} return once the submitted lines have results. Thread-safe. */
  void stopInput() {
    synchronized (submissionLock) {
      isInputStopped = true;
    }
    loop.execute(() -> onInputEnded(null));
  }

  boolean isInputStopped() {
    return isInputStopped;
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
      LineReader lines = new LineReader(input, MAX_LINE_BYTES);
      while (!isInputStopped && lines.readLine()) {
        pendingLinePermits.acquire();
        waitUntilWritable();
        synchronized (submissionLock) {
          if (!isInputStopped) {
            submitLine(lines);
            submittedCount++;
          }
        }
      }
      loop.execute(() -> onInputEnded(null));
    } catch (IOException e) {
      IOException failure = new IOException("cannot read the input: " + e.getMessage(), e);
      loop.execute(() -> onInputEnded(failure));
    } catch (InterruptedException | RuntimeException e) {
      loop.execute(() -> onInputEnded(e));
    }
  }

  /**
   * During an outage, a long input waits for the timeout once, and not once per window of lines.
   */
  private void waitUntilWritable() {
    if (!isBufferStalled && !client.isWritable()) {
      client
          .whenWritable()
          .copy()
          .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    isBufferStalled = !client.isWritable();
  }

  private void submitLine(LineReader lines) {
    long lineNumber = lines.getLineNumber();
    try {
      submitTransaction(lineNumber, parseLine(lines));
    } catch (MalformedLineException e) {
      reportError(lineNumber, FailureOutcome.FAILED, e.getCode(), e.getMessage());
    }
  }

  private void submitTransaction(long lineNumber, Transaction transaction) {
    boolean hasKey = transaction.hasIdempotencyKey();
    String sender = transaction.getSender();
    if (transaction.isOrdered() && refusedSenders.contains(sender)) {
      reportStoppedSender(lineNumber, sender, hasKey);
      return;
    }
    if (failsFast) {
      client.discardFailed(sender);
    }
    boolean isUnreachable = hasTimedOut && client.getGatewayAddress() == null;
    CompletableFuture<CommitResult> commit =
        client.commit(transaction, isUnreachable ? UNREACHABLE_TIMEOUT : timeout);
    // The client stops a sender only for a transaction that it has accepted.
    if (!failsFast
        && transaction.isOrdered()
        && commit.isCompletedExceptionally()
        && TandemException.unwrap(commit.exceptionNow()).isRetryable()) {
      refusedSenders.add(sender);
    }
    var _ =
        commit.whenComplete(
            (result, error) -> loop.execute(() -> printOutcome(lineNumber, hasKey, result, error)));
  }

  private void reportStoppedSender(long lineNumber, String sender, boolean hasKey) {
    reportError(
        lineNumber,
        hasKey ? FailureOutcome.UNKNOWN_WITH_KEY : FailureOutcome.FAILED,
        ErrorCode.ABORTED,
        "an earlier line of sender \""
            + sender
            + "\" was not committed; repeat only the lines with a retryable result, in their order");
  }

  private void reportError(
      long lineNumber, FailureOutcome outcome, ErrorCode code, String message) {
    loop.execute(
        () -> {
          errorCount++;
          printResult(
              lineNumber, json -> CommitResultFormat.writeError(json, outcome, code, message));
        });
  }

  private static Transaction parseLine(LineReader lines) throws MalformedLineException {
    if (lines.isLineTooLong()) {
      throw new MalformedLineException(
          ErrorCode.LIMIT_EXCEEDED, requireNonNull(lines.findProblem()));
    }
    return TransactionParser.parseLine(lines.getBuffer(), lines.getOffset(), lines.getLength());
  }

  private void printOutcome(
      long lineNumber, boolean hasKey, CommitResult result, @Nullable Throwable failure) {
    if (failure == null) {
      hasTimedOut = false;
      printResult(lineNumber, json -> CommitResultFormat.writeCommitted(json, result));
      return;
    }
    TandemException error = TandemException.unwrap(failure);
    if (error.getCondition().equals(TandemException.STOPPED_SENDER_CONDITION)) {
      reportStoppedSender(lineNumber, error.getStream(), hasKey);
      return;
    }
    hasTimedOut = error.isRetryable() && (!failsFast || client.getGatewayAddress() == null);
    errorCount++;
    printResult(lineNumber, json -> CommitResultFormat.writeFailure(json, error, hasKey));
  }

  private void printResult(long lineNumber, Consumer<JsonGenerator> fieldWriter) {
    writer.writeJsonLine(
        json -> {
          json.writeNumberProperty("line", lineNumber);
          fieldWriter.accept(json);
        });
    resultCount++;
    pendingLinePermits.release();
    completeIfFinished();
  }

  private void onInputEnded(@Nullable Exception failure) {
    if (!hasInputEnded) {
      hasInputEnded = true;
      inputFailure = failure;
      completeIfFinished();
    }
  }

  private void completeIfFinished() {
    if (!hasInputEnded || resultCount < submittedCount) {
      return;
    }
    if (inputFailure == null) {
      completion.complete(null);
    } else {
      completion.completeExceptionally(inputFailure);
    }
  }
}
