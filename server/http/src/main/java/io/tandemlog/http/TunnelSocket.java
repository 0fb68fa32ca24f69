package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.node.runtime.Server;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries the bytes of the client protocol in binary WebSocket messages, whose boundaries mean
 * nothing. The gateway authenticates and limits the client as it does on its own port. Until then
 * the connection counts as an idle one, which a new connection can replace, and afterwards as a
 * viewer of its token.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class TunnelSocket extends SimpleChannelInboundHandler<WebSocketFrame>
    implements StalledBuffers.Holder {
  private static final int MAX_FRAME_BYTES = 64 << 10;

  /** Reading stops above this size of the input that the gateway has not taken. */
  private static final int MAX_INPUT_BYTES = 64 << 10;

  private static final int FRAME_OVERHEAD_BYTES = 256;

  private final Channel channel;
  private final HttpServices services;
  private final IdleConnections idleConnections;
  private final TunnelConnection connection;
  private long inputBytes;
  private boolean isClosing;
  private boolean isPongUnsent;

  private TunnelSocket(HttpCall call, NodeLoop loop) {
    channel = call.channel;
    services = call.services;
    idleConnections = call.getIdleConnections();
    connection = new TunnelConnection(loop, this, String.valueOf(channel.remoteAddress()));
  }

  static void start(HttpCall call) {
    WebSockets.acceptHandshake(call, new TunnelDecoder(MAX_FRAME_BYTES));
    if (!call.channel.isActive()) {
      return;
    }
    call.channel.pipeline().get(DecoderGate.class).stopSlicing();
    Server server = call.services.server();
    List<NodeLoop> loops = server.getLoops();
    NodeLoop loop = loops.get(ThreadLocalRandom.current().nextInt(loops.size()));
    TunnelSocket socket = new TunnelSocket(call, loop);
    socket.idleConnections.addChannel(call.channel);
    // A node is replaced only after its loops have stopped, so a running loop gets its own node.
    loop.execute(
        () ->
            socket.connection.open(
                server.getNode().createTunnelHandler(loop.getIndex(), socket::countViewer)));
    call.channel.pipeline().addLast(socket);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof CloseWebSocketFrame) {
      sendClose(WebSocketCloseStatus.NORMAL_CLOSURE).addListener(ChannelFutureListener.CLOSE);
    } else if (frame instanceof TextWebSocketFrame) {
      sendClose(WebSocketCloseStatus.INVALID_MESSAGE_TYPE);
    } else if (frame instanceof PingWebSocketFrame) {
      if (!isPongUnsent && !isClosing) {
        isPongUnsent = true;
        channel
            .writeAndFlush(new PongWebSocketFrame(frame.content().retain()))
            .addListener(_ -> isPongUnsent = false);
      }
    } else if (!isClosing) {
      int byteCount = frame.content().readableBytes() + FRAME_OVERHEAD_BYTES;
      chargeInput(byteCount);
      services.tunnelInputs().addBytes(this, byteCount);
      connection.addInput(frame.content().retain());
    }
  }

  @Override
  public EventLoop getThread() {
    return channel.eventLoop();
  }

  @Override
  public void abortConnection() {
    isClosing = true;
    connection.discardInput();
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  /** Called on the node's loop, when it has accepted {@code credential}. */
  private @Nullable ErrorDetail countViewer(String credential) {
    ErrorDetail refusal = services.viewers().tryAcquire(credential, 1);
    if (refusal == null) {
      execute(
          () -> {
            idleConnections.removeChannel(channel);
            channel.closeFuture().addListener(_ -> services.viewers().release(credential, 1));
          });
    }
    return refusal;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    connection.onSocketClosed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    HttpConnection.closeAfterFailure(channel, cause);
  }

  /** Called on any thread, when an input buffer has left the connection's queue. */
  void onInputTaken(int byteCount) {
    services.tunnelInputs().removeBytes(this, (long) byteCount + FRAME_OVERHEAD_BYTES);
    execute(() -> chargeInput(-byteCount - FRAME_OVERHEAD_BYTES));
  }

  /** Called on the node's loop. {@code onSent} runs when the kernel has taken {@code bytes}. */
  void sendBytes(ByteBuf bytes, Runnable onSent) {
    Runnable task =
        () -> {
          ChannelFuture lastWrite = channel.newSucceededFuture();
          // A browser reports only whole messages, so small ones show that the node is alive.
          while (bytes.isReadable() && !isClosing) {
            ByteBuf slice =
                bytes.readRetainedSlice(Math.min(MAX_FRAME_BYTES, bytes.readableBytes()));
            lastWrite = channel.write(new BinaryWebSocketFrame(slice));
          }
          bytes.release();
          lastWrite
              .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
              .addListener(_ -> onSent.run());
          channel.flush();
        };
    if (!execute(task)) {
      bytes.release();
    }
  }

  /** Called on the node's loop. */
  void closeAfterOutput() {
    execute(() -> sendClose(WebSocketCloseStatus.NORMAL_CLOSURE));
  }

  /** Goes on reading, because a close with unread input could discard the last output. */
  private ChannelFuture sendClose(WebSocketCloseStatus status) {
    if (isClosing || !channel.isActive()) {
      return channel.newSucceededFuture();
    }
    isClosing = true;
    channel.config().setAutoRead(true);
    channel
        .eventLoop()
        .schedule(() -> channel.close(), WebSockets.CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    return channel.writeAndFlush(new CloseWebSocketFrame(status));
  }

  private void chargeInput(int byteCount) {
    inputBytes += byteCount;
    channel.config().setAutoRead(inputBytes <= MAX_INPUT_BYTES || isClosing);
  }

  /** Returns false if the HTTP server has stopped. An exception would stop the calling node. */
  private boolean execute(Runnable task) {
    try {
      channel.eventLoop().execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }
}
