package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.tandemlog.json.FailureOutcome;
import io.tandemlog.json.IdempotencyKeyScanner;
import tools.jackson.core.JsonGenerator;

/**
 * The response to a commit request that was not submitted. Its outcome is unknown if it has an
 * idempotency key, which an earlier copy may have committed, so the dropped body is scanned for
 * one.
 */
final class CommitRefusal {
  final HttpError error;
  private final IdempotencyKeyScanner scanner;
  private final boolean hasKeyHeader;
  private final long declaredBytes;
  private long scannedBytes;

  CommitRefusal(HttpRequest request, HttpError error) {
    this.error = error;
    scanner = new IdempotencyKeyScanner(CommitEndpoint.hasJsonLines(request));
    hasKeyHeader = request.headers().contains(CommitEndpoint.KEY_HEADER);
    declaredBytes = HttpUtil.getContentLength(request, 0L);
  }

  void scanBody(ByteBuf part) {
    scannedBytes += part.readableBytes();
    scanner.scanPart(part);
  }

  /** Returns whether the rest of the body cannot change the response. */
  boolean isDecided() {
    return hasKey() || exceedsEveryNodesLimit();
  }

  void writeFields(JsonGenerator json, boolean isBodyComplete) {
    boolean isFailed = exceedsEveryNodesLimit() || (isBodyComplete && !hasKey());
    error.writeFields(json, isFailed ? FailureOutcome.FAILED : FailureOutcome.UNKNOWN_WITH_KEY);
  }

  private boolean hasKey() {
    return hasKeyHeader || scanner.hasKey();
  }

  private boolean exceedsEveryNodesLimit() {
    return Math.max(declaredBytes, scannedBytes) > HttpSettings.MAX_BODY_BYTES;
  }
}
