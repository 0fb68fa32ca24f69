package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Timer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends idempotent requests, and repeats them until their timeout. Runs on the loop. */
final class RequestTable {
  private static final int MAX_UNFINISHED_REQUESTS = 1 << 20;
  private static final long TIMEOUT_CHECK_INTERVAL_NANOS = 50_000_000;
  private static final int REQUESTS_PER_BACKOFF_STEP = 256;
  private static final int MAX_BACKOFF_FACTOR = 20;

  /** A request's frame, and how to decode its result. */
  static final class Request<T> {
    final CompletableFuture<T> future = new CompletableFuture<>();
    private final int frameType;
    private final byte[] body;
    private final TaggedFields lastFields;
    private final Function<ByteBuf, T> decoder;
    private long deadlineNanos;
    private int failureCount;
    private @Nullable ErrorDetail lastError;

    /** The transmissions that no final error has answered. Each may take effect, even later. */
    private int unresolvedSendCount;

    Request(int frameType, byte[] body, TaggedFields lastFields, Function<ByteBuf, T> decoder) {
      this.lastFields = lastFields;
      this.frameType = frameType;
      this.body = body;
      this.decoder = decoder;
    }

    private boolean isAdmin() {
      return frameType == FrameType.ADMIN;
    }

    private boolean changesStream() {
      return frameType == FrameType.TRIM || frameType == FrameType.DELETE;
    }

    private boolean mayHaveTakenEffect() {
      return unresolvedSendCount > 0 && (isAdmin() || changesStream());
    }
  }

  private final ClientContext context;
  private final GatewayConnection gateway;
  private final long timeoutNanos;

  /** All requests have the same timeout, so insertion order is the order of their deadlines. */
  private final Set<Request<?>> unfinished = new LinkedHashSet<>();

  private final Set<Request<?>> unsentAdmin = new LinkedHashSet<>();
  private final Set<Request<?>> unsentOther = new LinkedHashSet<>();

  /** A request that timed out stays here until its response, as it does at the gateway. */
  private final Map<Long, Request<?>> inFlight = new LinkedHashMap<>();

  private long nextRequestId = 1;

  /** The number of requests that wait to be repeated. */
  private int backoffCount;

  private final Timer timeoutTimer;

  RequestTable(ClientContext context, GatewayConnection gateway, long timeoutNanos) {
    this.context = context;
    this.timeoutTimer = new Timer(context.loop, this::checkTimeouts);
    this.gateway = gateway;
    this.timeoutNanos = timeoutNanos;
  }

  void submit(Request<?> request) {
    if (unfinished.size() >= MAX_UNFINISHED_REQUESTS) {
      String message = "the client has " + unfinished.size() + " unfinished requests";
      fail(request, ErrorDetail.of(ErrorCode.OVERLOADED, message));
      return;
    }
    request.deadlineNanos = context.loop.getNanos() + timeoutNanos;
    unfinished.add(request);
    scheduleTimeoutCheck();
    queueToSend(request);
    sendQueued();
  }

  boolean hasUnansweredRequests() {
    return !inFlight.isEmpty();
  }

  boolean hasAdminRequests() {
    return unfinished.stream().anyMatch(Request::isAdmin);
  }

  void onDisconnected() {
    inFlight.values().forEach(this::queueToSend);
    inFlight.clear();
  }

  void onResponse(ByteBuf body) {
    long requestId = Wire.readVarint(body);
    Request<?> request = inFlight.get(requestId);
    if (request == null) {
      throw new MalformedFrameException("RESPONSE has unknown request_id " + requestId);
    }
    if (Wire.readBoolean(body)) {
      onError(request, ErrorDetail.read(body));
    } else {
      onResult(request, body);
    }
    inFlight.remove(requestId);
    sendQueued();
  }

  void sendQueued() {
    if (gateway.isConnected()) {
      send(unsentAdmin);
    }
    if (gateway.isReady()) {
      send(unsentOther);
    }
  }

  void close(ErrorDetail reason) {
    List.copyOf(unfinished).forEach(request -> fail(request, reason));
  }

  private <T> void onResult(Request<T> request, ByteBuf body) {
    T result = request.decoder.apply(body);
    if (unfinished.remove(request)) {
      context.complete(request.future, result);
    }
  }

  private void onError(Request<?> request, ErrorDetail error) {
    if (!unfinished.contains(request)) {
      return;
    }
    if (error.code() == ErrorCode.NOT_INITIALIZED && gateway.leaveForUntriedNode()) {
      // The disconnect has queued the request again.
      request.unresolvedSendCount--;
      request.lastError = error;
      return;
    }
    // Only an operator's action ends NOT_INITIALIZED, so the operator has to see it at once.
    if (!error.code().isRetryable() || error.code() == ErrorCode.NOT_INITIALIZED) {
      request.unresolvedSendCount--;
      fail(request, error);
      return;
    }
    request.lastError = error;
    request.failureCount++;
    backoffCount++;
    context.loop.schedule(
        getRetryDelayNanos(request.failureCount),
        () -> {
          backoffCount--;
          queueToSend(request);
          sendQueued();
        });
  }

  /** The backoff grows further while many requests repeat, so that they leave time for others. */
  private long getRetryDelayNanos(int failureCount) {
    int factor = Math.min(failureCount, 1 + backoffCount / REQUESTS_PER_BACKOFF_STEP);
    return context.getBackoffNanos(failureCount) * Math.min(factor, MAX_BACKOFF_FACTOR);
  }

  private void queueToSend(Request<?> request) {
    if (unfinished.contains(request)) {
      getUnsent(request).add(request);
    }
  }

  private Set<Request<?>> getUnsent(Request<?> request) {
    return request.isAdmin() ? unsentAdmin : unsentOther;
  }

  private void send(Set<Request<?>> unsent) {
    Iterator<Request<?>> iterator = unsent.iterator();
    while (iterator.hasNext() && inFlight.size() < Limits.MAX_REQUESTS_PER_CONNECTION) {
      Request<?> request = iterator.next();
      iterator.remove();
      request.unresolvedSendCount++;
      inFlight.put(nextRequestId, request);
      ByteBuf output = gateway.getOutput();
      int startIndex = Wire.beginFrame(output, request.frameType);
      Wire.writeVarint(output, nextRequestId++);
      output.writeBytes(request.body);
      if (request.changesStream()) {
        output.writeLong(context.getSeenTimestamp());
      }
      request.lastFields.write(output);
      Wire.endFrame(output, startIndex);
    }
  }

  private void fail(Request<?> request, ErrorDetail error) {
    unfinished.remove(request);
    getUnsent(request).remove(request);
    context.fail(request.future, new TandemException(error, !request.mayHaveTakenEffect(), null));
  }

  private void scheduleTimeoutCheck() {
    if (!unfinished.isEmpty()) {
      timeoutTimer.scheduleWithin(TIMEOUT_CHECK_INTERVAL_NANOS);
    }
  }

  private void checkTimeouts() {

    while (!unfinished.isEmpty()) {
      Request<?> request = unfinished.iterator().next();
      if (request.deadlineNanos - context.loop.getNanos() > 0) {
        break;
      }
      boolean canBeSent = request.isAdmin() ? gateway.isConnected() : gateway.isReady();
      // A node that is cut off refuses a command, and then sends the client away.
      boolean isRefusedCommand = request.isAdmin() && request.lastError != null;
      ErrorDetail cause =
          canBeSent || isRefusedCommand ? request.lastError : gateway.getLastError();
      String message = "the request did not finish within " + timeoutNanos / 1_000_000 + " ms";
      String suffix = cause == null ? "" : "; the last error was: " + cause.message();
      fail(request, ErrorDetail.of(ErrorCode.TIMEOUT, message + suffix));
    }
    scheduleTimeoutCheck();
  }
}
