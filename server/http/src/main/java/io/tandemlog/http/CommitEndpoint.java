package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.client.TransactionSeries;
import io.tandemlog.json.FailureOutcome;
import io.tandemlog.json.MalformedLineException;
import io.tandemlog.json.TransactionParser;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Commits one transaction, or with the media type of JSON lines, one per line. */
final class CommitEndpoint {
  static final String PATH = "/v1/commit";
  static final String FAIL_FAST = "fail_fast";

  private static final String KEY_HEADER = "idempotency-key";
  private static final long DEFAULT_TIMEOUT_MILLIS = 30_000;
  private static final long MAX_TIMEOUT_MILLIS = 600_000;
  private static final int MAX_LINE_COUNT = 10_000;

  private final TandemClient client;
  private final Duration timeout;
  private final ByteBuf body;
  private final CommitCharge charge;
  private final boolean mayPrecedePause;

  /** Lines wait for a quota, because a batch can be larger than its burst. */
  private final boolean isBatch;

  /** A line that the client gives up stops its sender's later lines, and no other request's. */
  private final Map<String, TransactionSeries> seriesBySender = new HashMap<>();

  private record Line(int number, int startIndex, int endIndex) {}

  private CommitEndpoint(HttpCall call) {
    Parameters query = call.getQuery().checkNames("timeout_ms", FAIL_FAST, SeenTimestamp.PARAMETER);
    timeout =
        Duration.ofMillis(
            query.getLong("timeout_ms", DEFAULT_TIMEOUT_MILLIS, 1, MAX_TIMEOUT_MILLIS));
    client = call.getClient();
    call.services
        .seenTimestamp()
        .raiseTo(query.getLong(SeenTimestamp.PARAMETER, 0, 0, Long.MAX_VALUE));
    body = call.getBody();
    isBatch = hasJsonLines(call.request);
    mayPrecedePause = call.services.pauses().mayPrecedePause(call.startNanos);
    charge =
        new CommitCharge(
            call.services.commitShares(),
            RequestChecks.findCredential(call.request.headers()),
            client,
            call.getBridgedClient().getPendingCommitCount(),
            call.channel.eventLoop());
  }

  static void commit(HttpCall call) {
    CommitEndpoint endpoint = new CommitEndpoint(call);
    String key = findIdempotencyKey(call.request.headers());
    RunningCommits running = call.services.runningCommits();
    running.beginRequest();
    call.addEndListener(running::endRequest);
    try {
      if (!endpoint.isBatch) {
        endpoint.charge.acquire(endpoint.body.readableBytes(), 1);
        call.respondWhenDone(
            endpoint.submit(0, endpoint.body.writerIndex(), key),
            outcome -> call.sendJson(outcome.status(), outcome.fieldWriter()));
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

  private static boolean hasJsonLines(HttpRequest request) {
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
    BatchResponse response =
        new BatchResponse(call, lines.stream().mapToInt(Line::number).toArray());
    for (int index = 0; index < lines.size(); index++) {
      Line line = lines.get(index);
      response.collectOutcome(
          index,
          submit(line.startIndex, line.endIndex, null),
          line.endIndex - line.startIndex + Limits.COMMIT_OVERHEAD_BYTES);
    }
    call.discardBody();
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

  /** No callback of the result may capture this endpoint, which references the body. */
  private CompletableFuture<CommitOutcome> submit(
      int startIndex, int endIndex, @Nullable String key) {
    int textIndex = skipByteOrderMark(startIndex, endIndex);
    try {
      Transaction transaction =
          TransactionParser.parseBuilder(body.array(), textIndex, endIndex - textIndex, key)
              .buildInSeries(
                  sender ->
                      seriesBySender.computeIfAbsent(
                          sender,
                          _ ->
                              TransactionSeries.createIndependent(
                                  sender, /* stopsAtQuota= */ !isBatch)));
      if (!transaction.hasIdempotencyKey()) {
        return refuseTransaction(
            HttpError.ofInvalidRequest(
                "every HTTP commit needs an idempotency key, because libraries and proxies resend"
                    + " requests; send the header Idempotency-Key, or the field idempotency_key"),
            FailureOutcome.FAILED);
      } else if (mayPrecedePause) {
        var error =
            new HttpError(
                ErrorCode.UNAVAILABLE,
                "the node was paused, so this request may be older than its idempotency key's window");
        return refuseTransaction(error, FailureOutcome.UNKNOWN_WITH_KEY);
      }
      CompletableFuture<CommitResult> commit = client.commit(transaction, timeout);
      charge.holdWhilePending(transaction, commit, endIndex - startIndex);
      return commit.handle(CommitOutcome::fromResult);
    } catch (MalformedLineException e) {
      return refuseTransaction(new HttpError(e.getCode(), e.getMessage()), FailureOutcome.FAILED);
    }
  }

  private static CompletableFuture<CommitOutcome> refuseTransaction(
      HttpError error, FailureOutcome outcome) {
    return CompletableFuture.completedFuture(CommitOutcome.fromError(error, outcome));
  }
}
