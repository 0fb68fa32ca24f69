package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.json.CommitResultFormat;
import io.tandemlog.json.FailureOutcome;
import io.tandemlog.json.MalformedLineException;
import io.tandemlog.json.TransactionParser;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Commits one transaction, or with the media type of JSON lines, one per line. */
final class CommitEndpoint {
  static final String PATH = "/v1/commit";
  static final String KEY_HEADER = "idempotency-key";

  private static final long DEFAULT_TIMEOUT_MILLIS = 30_000;
  private static final long MAX_TIMEOUT_MILLIS = 600_000;
  private static final int MAX_LINE_COUNT = 10_000;

  /** The upper bound of an offset's size in a result and in the response together. */
  private static final long BYTES_PER_OFFSET = 32;

  /** The same bound for a character of an error, which JSON may escape. */
  private static final long BYTES_PER_CHARACTER = 8;

  private final TandemClient client;
  private final Duration timeout;
  private final ByteBuf body;
  private final CommitCharge charge;
  private final @Nullable String keyRequirement;
  private final boolean mayPrecedePause;

  /** The response to one transaction. Its offsets and texts take at most {@code variableBytes}. */
  private record Outcome(
      HttpResponseStatus status, long variableBytes, Consumer<JsonGenerator> fieldWriter) {
    static CompletableFuture<Outcome> fromRefusal(HttpError error) {
      return fromRefusal(error, FailureOutcome.FAILED);
    }

    static CompletableFuture<Outcome> fromRefusal(HttpError error, FailureOutcome outcome) {
      return CompletableFuture.completedFuture(
          new Outcome(
              error.getStatus(),
              BYTES_PER_CHARACTER * String.valueOf(error.getMessage()).length(),
              json -> error.writeFields(json, outcome)));
    }

    static Outcome fromResult(CommitResult result, @Nullable Throwable failure, boolean hasKey) {
      if (failure == null) {
        return new Outcome(
            HttpResponseStatus.OK,
            estimateOffsetBytes(result),
            json -> CommitResultFormat.writeCommitted(json, result));
      }
      TandemException error = TandemException.unwrap(failure);
      HttpError httpError = HttpError.fromClientFailure(error);
      FailureOutcome outcome = FailureOutcome.fromError(error, hasKey);
      // Libraries and proxies repeat a request after a 5xx status, without reading the response.
      boolean mustPreventRetry =
          outcome == FailureOutcome.UNKNOWN_WITHOUT_KEY
              && httpError.getStatus().codeClass() == HttpStatusClass.SERVER_ERROR;
      int characterCount =
          error.getMessage().length() + error.getStream().length() + error.getCondition().length();
      return new Outcome(
          mustPreventRetry ? HttpResponseStatus.FAILED_DEPENDENCY : httpError.getStatus(),
          BYTES_PER_CHARACTER * characterCount + estimateOffsetBytes(error.getOriginalResult()),
          error.getCode() == ErrorCode.CLIENT_CLOSED
              ? json -> httpError.writeFields(json, outcome)
              : json -> CommitResultFormat.writeFailure(json, error, hasKey));
    }

    private static long estimateOffsetBytes(@Nullable CommitResult result) {
      return result == null ? 0 : BYTES_PER_OFFSET * result.getOffsets().length;
    }
  }

  private record Line(int number, int startIndex, int endIndex) {}

  private CommitEndpoint(HttpCall call) {
    Parameters query = call.getQuery().checkNames("timeout_ms", SeenTimestamp.PARAMETER);
    timeout =
        Duration.ofMillis(
            query.getLong("timeout_ms", DEFAULT_TIMEOUT_MILLIS, 1, MAX_TIMEOUT_MILLIS));
    client = call.getClient();
    call.services
        .seenTimestamp()
        .raiseTo(query.getLong(SeenTimestamp.PARAMETER, 0, 0, Long.MAX_VALUE));
    body = call.getBody();
    keyRequirement = call.findKeyRequirement();
    mayPrecedePause = call.services.pauses().mayPrecedePause(call.startNanos);
    charge = new CommitCharge(call.services.commitBytes(), client);
  }

  static void commit(HttpCall call) {
    CommitEndpoint endpoint = new CommitEndpoint(call);
    String key = findIdempotencyKey(call.request.headers());
    RunningCommits running = call.services.runningCommits();
    running.beginRequest();
    call.setEndListener(running::endRequest);
    try {
      if (!hasJsonLines(call.request)) {
        endpoint.charge.acquire(endpoint.body.readableBytes(), 1);
        call.respondWhenDone(
            endpoint.submit(0, endpoint.body.writerIndex(), key),
            outcome -> call.sendJson(outcome.status, outcome.fieldWriter));
      } else if (key == null) {
        endpoint.commitLines(call);
      } else {
        throw HttpError.ofInvalidRequest(
            "Idempotency-Key applies to one transaction; give each line an idempotency_key");
      }
    } finally {
      endpoint.charge.release();
    }
  }

  static boolean hasJsonLines(HttpRequest request) {
    return HttpCall.JSON_LINES.equalsIgnoreCase(String.valueOf(HttpUtil.getMimeType(request)));
  }

  private static @Nullable String findIdempotencyKey(HttpHeaders headers) {
    List<String> values = headers.getAll(KEY_HEADER);
    if (values.isEmpty()) {
      return null;
    }
    String key = RequestChecks.decodeUtf8("Idempotency-Key", values.getFirst());
    if (key.length() >= 2 && key.startsWith("\"") && key.endsWith("\"")) {
      throw HttpError.ofInvalidRequest(
          "Idempotency-Key is ambiguous, because its quotation marks may be HTTP syntax or part of"
              + " the key; omit them, or send the exact key in the field idempotency_key");
    }
    if (values.size() > 1 || key.isEmpty()) {
      throw HttpError.ofInvalidRequest("Idempotency-Key is empty or repeated");
    }
    return key;
  }

  private void commitLines(HttpCall call) {
    List<Line> lines = splitLines();
    call.reserveMemory((long) lines.size() * Limits.COMMIT_OVERHEAD_BYTES);
    charge.acquire(body.readableBytes(), lines.size());
    List<CompletableFuture<Outcome>> outcomes =
        lines.stream().map(line -> submit(line.startIndex, line.endIndex, null)).toList();
    call.discardBody();
    for (int index = 0; index < lines.size(); index++) {
      releaseLineWhenDone(call, lines.get(index), outcomes.get(index));
    }
    call.respondWhenDone(
        CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new)),
        _ -> {
          ByteBuf results = call.channel.alloc().buffer();
          Iterator<CompletableFuture<Outcome>> remaining = outcomes.iterator();
          for (Line line : lines) {
            JsonOutput.writeLine(
                results,
                json ->
                    remaining
                        .next()
                        .resultNow()
                        .fieldWriter
                        .accept(json.writeNumberProperty("line", line.number)));
          }
          call.sendBody(HttpResponseStatus.OK, HttpCall.JSON_LINES, results);
        });
  }

  /**
   * Reduces the charge for the text of {@code line} to the size of its outcome, because another
   * line may wait long. No callback of a batch may capture the endpoint, which references the body.
   */
  private static void releaseLineWhenDone(
      HttpCall call, Line line, CompletableFuture<Outcome> outcome) {
    int lineBytes = line.endIndex - line.startIndex;
    var _ =
        outcome.thenAcceptAsync(
            result -> call.releaseMemory(Math.max(0, lineBytes - result.variableBytes)),
            call.channel.eventLoop());
  }

  /** Returns the lines that are not blank. */
  private List<Line> splitLines() {
    List<Line> lines = new ArrayList<>();
    int startIndex = 0;
    for (int number = 1; startIndex < body.writerIndex(); number++) {
      int feedIndex = body.indexOf(startIndex, body.writerIndex(), (byte) '\n');
      int endIndex = feedIndex < 0 ? body.writerIndex() : feedIndex;
      int textIndex = skipByteOrderMark(startIndex, endIndex);
      if (body.forEachByte(textIndex, endIndex - textIndex, Character::isWhitespace) >= 0) {
        if (lines.size() == MAX_LINE_COUNT) {
          throw new HttpError(
              ErrorCode.LIMIT_EXCEEDED,
              "the body exceeds the limit of " + MAX_LINE_COUNT + " transactions");
        }
        lines.add(new Line(number, startIndex, endIndex));
      }
      startIndex = endIndex + 1;
    }
    return lines;
  }

  /** Concatenated files can have a byte order mark on any line. */
  private int skipByteOrderMark(int startIndex, int endIndex) {
    boolean hasByteOrderMark =
        endIndex - startIndex >= 3 && body.getUnsignedMedium(startIndex) == 0xEFBBBF;
    return hasByteOrderMark ? startIndex + 3 : startIndex;
  }

  private CompletableFuture<Outcome> submit(int startIndex, int endIndex, @Nullable String key) {
    int textIndex = skipByteOrderMark(startIndex, endIndex);
    try {
      Transaction transaction =
          TransactionParser.parseLine(body.array(), textIndex, endIndex - textIndex, key);
      boolean hasKey = transaction.hasIdempotencyKey();
      if (keyRequirement != null && !hasKey) {
        return Outcome.fromRefusal(
            HttpError.ofInvalidRequest(
                "every transaction needs an idempotency key "
                    + keyRequirement
                    + "; send the header Idempotency-Key, or the field idempotency_key"));
      }
      if (hasKey && mayPrecedePause) {
        var error =
            new HttpError(
                ErrorCode.UNAVAILABLE,
                "the node was paused, so this request may be older than its idempotency key's window");
        return Outcome.fromRefusal(error, FailureOutcome.UNKNOWN_WITH_KEY);
      }
      CompletableFuture<CommitResult> commit = client.commit(transaction, timeout);
      charge.holdWhilePending(transaction, commit, endIndex - startIndex);
      return commit.handle((result, failure) -> Outcome.fromResult(result, failure, hasKey));
    } catch (MalformedLineException e) {
      return Outcome.fromRefusal(new HttpError(e.getCode(), e.getMessage()));
    }
  }
}
