package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;

/**
 * Makes an incomplete HTTP/1.0 response of JSON lines fail visibly, although only the close of its
 * connection ends it. Until the response is complete, every close sends a TCP reset, even the one
 * at the death of the process. For relays that hide a reset, the last line so far also lacks its
 * end. See {@code journal/bugs/http/truncated-read-looks-complete.md}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class TruncationGuard extends ChannelOutboundHandlerAdapter {
  /** The closing brace and the line feed. */
  private static final int LINE_END_BYTES = 2;

  private byte[] withheldBytes = {};

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    setLingerSeconds(context, 0);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (withheldBytes.length > 0) {
      context.write(new DefaultHttpContent(Unpooled.wrappedBuffer(withheldBytes)));
      withheldBytes = new byte[0];
    }
    if (message instanceof LastHttpContent) {
      // This listener must run before those of the caller, which close the channel.
      context
          .write(message)
          .addListener(
              result -> {
                if (result.isSuccess()) {
                  setLingerSeconds(context, -1);
                  context.pipeline().remove(this);
                  promise.trySuccess();
                } else {
                  promise.tryFailure(result.cause());
                }
              });
      return;
    }
    if (message instanceof HttpContent lines) {
      ByteBuf content = lines.content();
      int endIndex = content.writerIndex() - LINE_END_BYTES;
      withheldBytes = ByteBufUtil.getBytes(content, endIndex, LINE_END_BYTES);
      content.writerIndex(endIndex);
    }
    context.write(message, promise);
  }

  /** Bypasses TLS, whose close_notify would mark the response as complete. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    context.pipeline().firstContext().close(promise);
  }

  private static void setLingerSeconds(ChannelHandlerContext context, int seconds) {
    if (context.channel().isOpen()) {
      context.channel().config().setOption(ChannelOption.SO_LINGER, seconds);
    }
  }
}
