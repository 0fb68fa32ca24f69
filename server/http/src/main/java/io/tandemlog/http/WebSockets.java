package io.tandemlog.http;

import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;

final class WebSockets {
  /** How long a connection waits for the caller's close after its own close frame. */
  static final long CLOSE_TIMEOUT_SECONDS = 5;

  private static final String SUBPROTOCOL = "tandem.v1";

  private WebSockets() {}

  /** Returns a decoder that passes on whole frames, and so needs a {@link SocketInputMeter}. */
  static WebSocketFrameDecoder createBufferingDecoder(int maxFrameBytes) {
    return new WebSocket13FrameDecoder(
        WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(maxFrameBytes)
            .closeOnProtocolViolation(false)
            .build());
  }

  /** Answers the handshake of {@code call}, after which its channel carries WebSocket frames. */
  static void acceptHandshake(HttpCall call, WebSocketFrameDecoder decoder) {
    call.getQuery().checkNames();
    HttpRequest request = call.request;
    if (!request.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)) {
      throw HttpError.ofInvalidRequest("expected a WebSocket handshake of version 13");
    }
    DefaultFullHttpRequest handshake =
        new DefaultFullHttpRequest(request.protocolVersion(), request.method(), request.uri());
    handshake.headers().set(request.headers());
    WebSocketServerHandshaker13 handshaker =
        new WebSocketServerHandshaker13(
            "", SUBPROTOCOL, WebSocketDecoderConfig.newBuilder().build()) {
          @Override
          protected WebSocketFrameDecoder newWebsocketDecoder() {
            return decoder;
          }
        };
    try {
      handshaker
          .handshake(call.channel, handshake)
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    } catch (WebSocketHandshakeException e) {
      throw HttpError.ofInvalidRequest(String.valueOf(e.getMessage()));
    } finally {
      handshake.release();
    }
  }
}
