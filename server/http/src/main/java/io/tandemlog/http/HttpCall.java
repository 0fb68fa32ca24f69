package io.tandemlog.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tandemlog.client.TandemClient;
import io.tandemlog.http.bridge.BridgedClient;
import io.tandemlog.http.bridge.ClientPool;
import io.tandemlog.http.bridge.Quota;
import io.tandemlog.json.FailureOutcome;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;

/** One request and its response. Owned by the connection's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpCall {
  static final String JSON = "application/json";
  static final String JSON_LINES = "application/x-ndjson";

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpCall.class);
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

  final Channel channel;
  final HttpServices services;
  final HttpRequest request;
  final long startNanos = System.nanoTime();
  private final HttpConnection connection;
  private final HttpHeaders responseHeaders = new DefaultHttpHeaders();
  private final String path;
  private final List<Runnable> endListeners = new ArrayList<>();
  private ByteBuf body = Unpooled.EMPTY_BUFFER;
  private long reservedBytes;
  private int pendingOperationCount;
  private @Nullable Route route;
  private @Nullable BridgedClient client;
  private long receivedBodyBytes;
  private boolean isKeepAlive;
  private boolean isAdmitted;
  private boolean isRequestRead;
  private boolean isResponseStarted;
  private boolean isResponseSent;

  HttpCall(HttpConnection connection, HttpRequest request) {
    this.connection = connection;
    this.request = request;
    channel = connection.channel;
    services = connection.services;
    path = createUriDecoder().rawPath();
    isKeepAlive = HttpUtil.isKeepAlive(request);
  }

  boolean isComplete() {
    return isRequestRead && isResponseSent && isKeepAlive;
  }

  /** The body of a refused request is read and dropped, so that the caller gets the response. */
  boolean isReadingBody() {
    return !isRequestRead && (isAdmitted || isResponseStarted);
  }

  /** Checks the request's head, and has the gateway check its credential. */
  void start() {
    HttpHeaders headers = request.headers();
    RequestChecks.checkHost(headers, services.settings());
    String foreignOrigin = RequestChecks.checkOrigin(headers, services.settings());
    if (foreignOrigin != null) {
      responseHeaders.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, foreignOrigin);
      responseHeaders.add(
          HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS,
          String.join(
              ", ",
              SeenTimestamp.HEADER,
              StreamEndpoints.SNAPSHOT_HEADER,
              StreamEndpoints.NEXT_PAGE_HEADER));
    }
    route = Route.find(path);
    boolean isPreflight =
        request.method().equals(HttpMethod.OPTIONS)
            && headers.contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
    if (isPreflight || !route.methods().contains(request.method())) {
      sendAllowedMethods(route);
    } else if (route.clientUse() == Route.ClientUse.NONE) {
      admit();
    } else {
      acquireClient(route.clientUse() == Route.ClientUse.READ);
    }
  }

  /** Counts this call in {@code shares} until it ends, or throws {@link HttpError}. */
  void countCall(TokenShares shares, String credential) {
    shares.acquire(credential, 1);
    addEndListener(() -> shares.release(credential, 1));
  }

  IdleConnections getIdleConnections() {
    return connection.idleConnections;
  }

  /**
   * Keeps a new connection from replacing this one until the call ends, or throws {@link
   * HttpError}.
   */
  private void keepConnection() {
    services.checkProbeReserve();
    connection.markBusy();
    addEndListener(connection::markIdle);
  }

  boolean isViewer() {
    return requireNonNull(route).clientUse() == Route.ClientUse.VIEWER;
  }

  private void acquireClient(boolean isRead) {
    var caller =
        new ClientPool.Caller(
            RequestChecks.findCredential(request.headers()),
            path.equals(CommitEndpoint.PATH) && getQuery().getBoolean(CommitEndpoint.FAIL_FAST));
    if (isViewer()) {
      countCall(services.viewers(), caller.credential());
      client = connection.pool.acquireForViewer(caller);
    } else if (isRead) {
      client = connection.pool.acquireForRead(caller);
    } else {
      client = connection.pool.acquireShared(caller);
    }
    if (client == null) {
      throw new HttpError(services.clients().createError());
    }
    client.whenAdmitted(
        error ->
            runStep(
                () -> {
                  if (error != null) {
                    throw new HttpError(error);
                  }
                  if (!isViewer()) {
                    countCall(services.requests(), caller.credential());
                  }
                  if (requireNonNull(route).clientUse() == Route.ClientUse.QUERY) {
                    countQuery();
                  }
                  keepConnection();
                  admit();
                }));
  }

  /**
   * Each client repeats the queries that its gateway has no memory for, so with too many clients
   * none would finish.
   */
  private void countQuery() {
    BridgedClient queryClient = getBridgedClient();
    Quota quota = services.queryClients();
    if (!queryClient.tryBeginQuery(quota)) {
      throw new HttpError(quota.createError());
    }
    addEndListener(() -> queryClient.endQuery(quota));
  }

  void onContent(HttpContent content) {
    if (!isResponseStarted) {
      runStep(() -> appendToBody(content.content()));
    }
    isRequestRead = content instanceof LastHttpContent;
    if (isResponseStarted) {
      closeIfFinished();
    } else if (isRequestRead && channel.isActive()) {
      connection.cancelTimeout();
      requireNonNull(route).handler().accept(this);
    }
  }

  void rejectMalformedRequest(HttpError error) {
    isKeepAlive = false;
    isRequestRead = true;
    sendError(error);
  }

  /** Runs {@code step}, and turns what it throws into a response. */
  void runStep(Runnable step) {
    try {
      if (channel.isActive()) {
        step.run();
      }
    } catch (HttpError e) {
      sendError(e);
    } catch (RuntimeException | Error e) {
      // A commit may have been submitted, so no response may claim that the request failed.
      LOGGER.error("{} {} failed", request.method(), path, e);
      channel.close();
    }
  }

  /** Passes the result to {@code responder} on this thread, or responds with the client's error. */
  <T extends @Nullable Object> void respondWhenDone(
      CompletableFuture<T> future, Consumer<T> responder) {
    pendingOperationCount++;
    future.whenCompleteAsync(
        (result, failure) -> {
          pendingOperationCount--;
          if (!channel.isActive()) {
            releaseResources();
          }
          runStep(
              () -> {
                if (failure != null) {
                  throw HttpError.fromClientFailure(failure);
                }
                responder.accept(result);
              });
        },
        channel.eventLoop());
  }

  /** Returns the parameters of the query string. */
  Parameters getQuery() {
    try {
      return Parameters.fromQuery(createUriDecoder().parameters());
    } catch (IllegalArgumentException e) {
      throw HttpError.ofInvalidRequest("invalid query string: " + e.getMessage());
    }
  }

  /** Returns the parameters of the JSON body for POST, and of the query string otherwise. */
  Parameters getParameters() {
    if (!request.method().equals(HttpMethod.POST)) {
      return getQuery();
    } else if (!createUriDecoder().rawQuery().isEmpty()) {
      throw HttpError.ofInvalidRequest(
          "a POST to this path takes its parameters in the body, not in the query string");
    }
    return Parameters.fromJson(body);
  }

  /** Returns the body, which has a backing array. */
  ByteBuf getBody() {
    return body;
  }

  /** Drops the reference to the body. Its charge remains until {@link #replaceMemory}. */
  void discardBody() {
    body = Unpooled.EMPTY_BUFFER;
  }

  BridgedClient getBridgedClient() {
    return requireNonNull(client);
  }

  /** Returns the caller's client, for an operation that needs an initialized cluster. */
  TandemClient getClient() {
    if (!getBridgedClient().isClusterInitialized()) {
      throw new HttpError(
          ErrorCode.NOT_INITIALIZED,
          "this node is starting, or belongs to no cluster; \"tandem status\" says which");
    }
    return getBridgedClient().getClient();
  }

  /** Charges {@code byteCount} to the budget of all requests, until the response has left. */
  void reserveMemory(long byteCount) {
    Quota quota = services.requestBytes();
    if (reservedBytes + byteCount > quota.getLimit()) {
      throw new HttpError(
          ErrorDetail.ofLimit(
              "the request's memory in bytes", reservedBytes + byteCount, quota.getLimit()));
    } else if (byteCount > 0 && !quota.tryAcquire(byteCount)) {
      throw new HttpError(quota.createError());
    }
    reservedBytes += byteCount;
  }

  /**
   * Releases {@code oldBytes} of the charge, and charges {@code newBytes} whatever the limit is.
   */
  void replaceMemory(long oldBytes, long newBytes) {
    reservedBytes += newBytes - oldBytes;
    services.requestBytes().forceAcquire(newBytes - oldBytes);
  }

  /** Keeps a later call from taking this call's client, because the response has started. */
  private void preventPreemption() {
    if (client != null) {
      connection.pool.preventPreemption(client);
    }
  }

  /** Closes the connection if the end of the response has not left in time. */
  void restartTimeout() {
    connection.restartTimeout();
  }

  /** A retry on a new connection lets a TCP load balancer choose another node. */
  void closeAfterServerError(HttpResponseStatus status) {
    isKeepAlive &= status.codeClass() != HttpStatusClass.SERVER_ERROR;
  }

  void setResponseHeader(String name, Object value) {
    responseHeaders.set(name, value);
  }

  boolean isResponseStarted() {
    return isResponseStarted;
  }

  void sendJson(HttpResponseStatus status, Consumer<JsonGenerator> fieldWriter) {
    ByteBuf content = channel.alloc().buffer();
    JsonOutput.writeLine(content, fieldWriter);
    sendBody(status, JSON, content);
  }

  /** Responds with the text that {@code document} completes with. */
  void sendJsonWhenDone(CompletableFuture<String> document) {
    respondWhenDone(
        document,
        text -> sendDocument(JSON, Unpooled.wrappedBuffer((text + "\n").getBytes(UTF_8))));
  }

  /** Responds with unpooled {@code content}, whose size the request does not bound. */
  void sendDocument(String contentType, ByteBuf content) {
    reserveMemory(Math.max(0, content.readableBytes() - HttpSettings.UNCHARGED_BYTES));
    sendBody(HttpResponseStatus.OK, contentType, content);
  }

  void sendBody(HttpResponseStatus status, String contentType, ByteBuf content) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(request.protocolVersion(), status, content);
    HttpUtil.setContentLength(response, content.readableBytes());
    beginResponse(response, contentType);
    finishResponse(response);
  }

  /** If the response has started, the connection closes, so that it does not look complete. */
  void sendError(HttpError error) {
    if (isResponseStarted) {
      connection.restartTimeout();
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else if (isCommitRequest()) {
      refuseCommit(error);
    } else if (path.equals(EventStream.PATH) && EventStream.shouldReconnect(request, error)) {
      EventStream.sendClosedEvent(this, error);
    } else {
      sendJson(error.getStatus(), error::writeFields);
    }
  }

  private boolean supportsChunks() {
    return !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
  }

  /** Starts a response of JSON lines whose length is unknown, unless it has started. */
  void beginJsonLines() {
    if (!isResponseStarted) {
      if (!supportsChunks()) {
        channel.pipeline().addLast(new TruncationGuard());
      }
      beginChunkedResponse(JSON_LINES);
    }
  }

  /** Starts a response of unknown length, which {@link #finishResponse} ends. */
  void beginChunkedResponse(String contentType) {
    HttpResponse response =
        new DefaultHttpResponse(request.protocolVersion(), HttpResponseStatus.OK);
    HttpUtil.setTransferEncodingChunked(response, supportsChunks());
    isKeepAlive &= supportsChunks();
    if (contentType.equals(EventStream.CONTENT_TYPE)) {
      // nginx would otherwise withhold events until its buffer is full.
      responseHeaders.set("x-accel-buffering", "no");
    }
    beginResponse(response, contentType);
    channel.write(response);
  }

  void finishResponse(LastHttpContent lastPart) {
    connection.restartTimeout();
    writeLastPart(lastPart);
  }

  /** Ends a read. It has its client until then, so its caller may be as slow as it was before. */
  void finishRead() {
    getBridgedClient().whenClosed(_ -> connection.restartTimeout());
    writeLastPart(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  private void writeLastPart(LastHttpContent lastPart) {
    channel
        .writeAndFlush(lastPart)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .addListener(
            _ -> {
              isResponseSent = true;
              connection.restartTimeout();
              releaseResources();
              closeIfFinished();
              connection.drainInput();
            });
  }

  /** A caller that does not read stops its client, and so the gateway's delivery. */
  void onWritabilityChanged() {
    if (client != null && client.isExclusive()) {
      client.getClient().setReading(channel.isWritable());
    }
  }

  /** Runs {@code listener} once, when the response has left or the connection has closed. */
  void addEndListener(Runnable listener) {
    endListeners.add(listener);
  }

  void releaseResources() {
    while (!endListeners.isEmpty()) {
      endListeners.removeLast().run();
    }
    discardBody();
    // An operation holds its memory until it ends, also if the caller has left.
    if (pendingOperationCount == 0) {
      replaceMemory(reservedBytes, 0);
    }
    BridgedClient released = client;
    client = null;
    if (released != null) {
      connection.pool.release(released);
    }
  }

  /** The decoder is not kept, because it caches a map that is many times the size of the URI. */
  private QueryStringDecoder createUriDecoder() {
    // Parameters decodes the bytes, because this decoder would replace invalid UTF-8 silently.
    return new QueryStringDecoder(request.uri(), ISO_8859_1, true, Integer.MAX_VALUE, true);
  }

  private boolean isCommitRequest() {
    return request.decoderResult().isSuccess()
        && request.method().equals(HttpMethod.POST)
        && path.equals(CommitEndpoint.PATH);
  }

  /** An earlier copy of the request may have committed, unless its body fits on no node. */
  private void refuseCommit(HttpError error) {
    long bodyBytes = Math.max(receivedBodyBytes, HttpUtil.getContentLength(request, 0L));
    FailureOutcome outcome =
        bodyBytes > HttpSettings.MAX_BODY_BYTES
            ? FailureOutcome.FAILED
            : FailureOutcome.UNKNOWN_WITH_KEY;
    releaseResources();
    sendJson(error.getStatus(), json -> error.writeFields(json, outcome));
  }

  private void appendToBody(ByteBuf part) {
    receivedBodyBytes += part.readableBytes();
    growBody(receivedBodyBytes);
    body.writeBytes(part);
  }

  private void admit() {
    growBody(HttpUtil.getContentLength(request, 0L));
    startReadingBody();
  }

  private void startReadingBody() {
    isAdmitted = true;
    if (HttpUtil.is100ContinueExpected(request)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    connection.drainInput();
  }

  private void growBody(long byteCount) {
    int limit =
        requireNonNull(route).methods().contains(HttpMethod.POST)
            ? services.settings().getMaxBodyBytes()
            : 0;
    if (byteCount > limit) {
      throw new HttpError(ErrorDetail.ofLimit("the body's length in bytes", byteCount, limit));
    } else if (byteCount > body.capacity()) {
      int capacity = Math.clamp(2L * body.capacity(), (int) byteCount, limit);
      reserveMemory(capacity - body.capacity());
      body = Unpooled.wrappedBuffer(new byte[capacity]).clear().writeBytes(body);
    }
  }

  /** Answers a CORS preflight, or refuses a method. An allowed origin may send any header. */
  private void sendAllowedMethods(Route target) {
    String methods =
        target.methods().stream().map(HttpMethod::name).collect(Collectors.joining(", "));
    responseHeaders.set(HttpHeaderNames.ALLOW, methods);
    if (!request.method().equals(HttpMethod.OPTIONS)) {
      throw new HttpError(
          HttpResponseStatus.METHOD_NOT_ALLOWED,
          ErrorCode.INVALID_REQUEST,
          "the method is " + request.method() + "; expected " + methods);
    }
    responseHeaders
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, methods)
        .set(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            request.headers().get(HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS, ""))
        .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 600);
    sendBody(HttpResponseStatus.OK, "text/plain", Unpooled.EMPTY_BUFFER);
  }

  private void beginResponse(HttpResponse response, String contentType) {
    isResponseStarted = true;
    preventPreemption();
    // A caller that was not told to continue may or may not send its body.
    isKeepAlive &= isAdmitted || !HttpUtil.is100ContinueExpected(request);
    closeAfterServerError(response.status());
    // The exit could otherwise close the connection just as the caller sends its next request.
    isKeepAlive &= !services.runningCommits().isStopping();
    HttpHeaders headers =
        response
            .headers()
            .add(responseHeaders)
            .set(HttpHeaderNames.CONTENT_TYPE, contentType)
            .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
            .set("x-content-type-options", "nosniff");
    if (client != null && isAdmitted) {
      headers.set(SeenTimestamp.HEADER, services.seenTimestamp().micros.get());
    }
    if (contentType.startsWith("text/html")) {
      headers.set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY);
    }
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (response.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)
        || response.status().equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
      headers.setInt(HttpHeaderNames.RETRY_AFTER, 1);
    }
    HttpUtil.setKeepAlive(response, isKeepAlive);
  }

  private void closeIfFinished() {
    boolean awaitsBody = !isRequestRead && (isAdmitted || !HttpUtil.is100ContinueExpected(request));
    if (isResponseSent && !isKeepAlive && !awaitsBody) {
      channel.close();
    }
  }
}
