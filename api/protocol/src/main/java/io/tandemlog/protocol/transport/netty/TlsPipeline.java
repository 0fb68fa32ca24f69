package io.tandemlog.protocol.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslHandler;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Adds TLS to a channel. The connection's handler gets {@code onOpen} before the TLS handshake, so
 * its own timeout and limits cover that too. What it writes leaves only after the handshake.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes the channel.
final class TlsPipeline {
  /** The first byte of a plaintext connection: a frame's length is at most 64 KiB at that time. */
  private static final byte PLAINTEXT_FIRST_BYTE = 0;

  /** Output is encrypted in pieces of this size, each into one buffer, and not record by record. */
  private static final int WRAP_BYTES = 256 << 10;

  private TlsPipeline() {}

  /** Starts the handshake on a connected channel, with the host name that was dialed. */
  static void addDialingHandlers(Channel channel, TlsContexts tls, InetSocketAddress address) {
    SslHandler handler =
        tls.getDialingContext()
            .newHandler(channel.alloc(), address.getHostString(), address.getPort());
    // Netty 4.1 does not verify the host name by default.
    SSLParameters parameters = handler.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    handler.engine().setSSLParameters(parameters);
    channel
        .pipeline()
        .addLast(
            new FirstByteHandler() {
              @Override
              boolean acceptInput(ChannelHandlerContext context, boolean isPlaintext) {
                if (isPlaintext) {
                  context
                      .pipeline()
                      .context(handler)
                      .fireExceptionCaught(
                          new SSLException("the server does not use TLS on this port"));
                }
                return !isPlaintext;
              }
            },
            configureHandler(handler));
  }

  /** Expects a handshake on an accepted channel, and tells a plaintext client that it needs one. */
  static void addAcceptingHandlers(Channel channel, TlsContexts tls) {
    channel
        .pipeline()
        .addLast(
            new FirstByteHandler() {
              @Override
              boolean acceptInput(ChannelHandlerContext context, boolean isPlaintext) {
                if (isPlaintext) {
                  context.writeAndFlush(createPlaintextRefusal(context));
                  context.close();
                } else {
                  SslHandler handler = tls.getAcceptingContext().newHandler(context.alloc());
                  context.pipeline().addAfter(context.name(), null, configureHandler(handler));
                }
                return !isPlaintext;
              }
            });
  }

  static boolean hasVerifiedCertificate(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    try {
      return handler != null && handler.engine().getSession().getPeerCertificates().length > 0;
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }

  /** Returns the innermost reason if {@code failure} is one of TLS, and null otherwise. */
  static @Nullable String describeTlsFailure(Throwable failure) {
    boolean isTlsFailure = false;
    Throwable innermost = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      // A write after the remote side has closed is no failure of TLS itself.
      isTlsFailure |= cause instanceof SSLException && !(cause instanceof SslClosedEngineException);
      innermost = cause;
    }
    return isTlsFailure ? "TLS failed: " + NettyConnection.describe(innermost) : null;
  }

  private static SslHandler configureHandler(SslHandler handler) {
    handler.setHandshakeTimeoutMillis(0);
    handler.setWrapDataSize(WRAP_BYTES);
    // A close is a best-effort flush, also when the remote side does not read.
    handler.setCloseNotifyFlushTimeoutMillis(1);
    return handler;
  }

  private static ByteBuf createPlaintextRefusal(ChannelHandlerContext context) {
    ByteBuf frame = context.alloc().buffer();
    int startIndex = Wire.beginFrame(frame, FrameType.CONNECTION_ERROR);
    ErrorDetail.of(
            ErrorCode.UNAUTHENTICATED,
            "the server requires TLS; give the client the cluster's CA certificate (--tls-ca)")
        .write(frame);
    Wire.endFrame(frame, startIndex);
    return frame;
  }

  /** Decides on the first byte of input, and then leaves the pipeline or drops all input. */
  private abstract static class FirstByteHandler extends ChannelInboundHandlerAdapter {
    private boolean isRefused;

    abstract boolean acceptInput(ChannelHandlerContext context, boolean isPlaintext);

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      isRefused =
          isRefused
              || !acceptInput(context, input.getByte(input.readerIndex()) == PLAINTEXT_FIRST_BYTE);
      if (isRefused) {
        input.release();
      } else {
        context.pipeline().remove(this);
        context.fireChannelRead(input);
      }
    }
  }
}
