package io.tandemlog.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.util.ReferenceCountUtil;
import io.tandemlog.http.bridge.ClientPool;
import io.tandemlog.protocol.ErrorCode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a connection's requests, one at a time. A request's body is read only after its credential
 * was accepted, and the next request only after the response has left.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_HEAD_BYTES = 16 << 10;

  /** Limits each of: the wait for a request, its body, and the write of a complete response. */
  private static final long TIMEOUT_SECONDS = 60;

  final Channel channel;
  final HttpServices services;
  final ClientPool pool;
  final IdleConnections idleConnections;
  private final Queue<HttpObject> input = new ArrayDeque<>();
  private final DecoderGate gate = new DecoderGate(input::isEmpty);
  private @Nullable HttpCall call;
  private @Nullable Future<?> timeout;
  private boolean isDraining;

  private HttpConnection(
      Channel channel, HttpServices services, ClientPool pool, IdleConnections idleConnections) {
    this.channel = channel;
    this.services = services;
    this.pool = pool;
    this.idleConnections = idleConnections;
  }

  static void install(
      Channel channel, HttpServices services, ClientPool pool, IdleConnections idleConnections) {
    HttpConnection connection = new HttpConnection(channel, services, pool, idleConnections);
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setHeadersFactory(BoundedHeaders.FACTORY)
            .setTrailersFactory(BoundedHeaders.FACTORY);
    channel.pipeline().addLast(connection.gate, new HttpServerCodec(limits), connection);
    connection.restartTimeout();
    connection.markIdle();
  }

  /** Lets a new connection replace this one, after all that are idle already. */
  void markIdle() {
    if (channel.isActive()) {
      idleConnections.addChannel(channel);
    }
  }

  void markBusy() {
    idleConnections.removeChannel(channel);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpObject part) {
      input.add(part);
      drainInput();
    } else {
      context.fireChannelRead(message);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (call != null) {
      call.onWritabilityChanged();
    }
    context.fireChannelWritabilityChanged();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    cancelTimeout();
    idleConnections.removeChannel(channel);
    input.forEach(ReferenceCountUtil::release);
    input.clear();
    if (call != null) {
      call.releaseResources();
    }
    context.fireChannelInactive();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof CorruptedWebSocketFrameException) {
      context.fireExceptionCaught(cause);
    } else {
      closeAfterFailure(channel, cause);
    }
  }

  static void closeAfterFailure(Channel channel, Throwable cause) {
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOGGER.debug("the connection from {} failed", channel.remoteAddress(), cause);
    } else {
      LOGGER.error("the connection from {} failed", channel.remoteAddress(), cause);
    }
    channel.close();
  }

  void restartTimeout() {
    cancelTimeout();
    if (channel.isOpen()) {
      timeout =
          channel.eventLoop().schedule(() -> channel.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  /**
   * Handles the input that the current request's state allows, and stops reading if some is left.
   */
  void drainInput() {
    if (isDraining) {
      return;
    }
    isDraining = true;
    try {
      while (!input.isEmpty() && (call == null || call.isComplete() || call.isReadingBody())) {
        HttpObject part = input.remove();
        try {
          handlePart(part);
        } finally {
          ReferenceCountUtil.release(part);
        }
      }
    } finally {
      isDraining = false;
    }
    gate.forwardInput();
    channel.config().setAutoRead(input.isEmpty());
  }

  private void handlePart(HttpObject part) {
    if (part instanceof HttpRequest request) {
      markIdle();
      call = new HttpCall(this, request);
    }
    HttpCall current = requireNonNull(call);
    Throwable failure = part.decoderResult().cause();
    if (failure != null) {
      current.rejectMalformedRequest(
          failure instanceof TooLongFrameException
              ? new HttpError(
                  ErrorCode.LIMIT_EXCEEDED,
                  "the request line or the headers exceed "
                      + MAX_HEAD_BYTES
                      + " bytes, or there are over "
                      + BoundedHeaders.MAX_COUNT
                      + " headers")
              : HttpError.ofInvalidRequest("the request is not valid HTTP/1.1"));
    } else if (part instanceof HttpContent content) {
      current.runStep(() -> current.onContent(content));
    } else {
      restartTimeout();
      current.runStep(current::start);
    }
  }
}
