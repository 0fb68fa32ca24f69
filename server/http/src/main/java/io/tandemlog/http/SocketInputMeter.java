package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.tandemlog.http.bridge.Quota;
import java.util.function.Consumer;

/**
 * Charges the bytes that a WebSocket has received since its last complete message. The decoder and
 * the aggregator hold them, in buffers that have spare capacity.
 */
final class SocketInputMeter extends ChannelInboundHandlerAdapter {
  /** The estimate of a viewer's memory covers this much input. */
  private static final int UNCHARGED_BYTES = 4 << 10;

  /** A buffer's capacity doubles as it grows. The spare part is charged up to this size. */
  private static final int MAX_SPARE_BYTES = 64 << 10;

  private final Quota quota;
  private final Consumer<HttpError> overloadHandler;
  private long heldBytes;
  private long chargedBytes;
  private boolean isMessageIncomplete;
  private boolean isOverloaded;

  private SocketInputMeter(Quota quota, Consumer<HttpError> overloadHandler) {
    this.quota = quota;
    this.overloadHandler = overloadHandler;
  }

  /** Called before the aggregator is added. {@code overloadHandler} closes the connection. */
  static void install(HttpCall call, Consumer<HttpError> overloadHandler) {
    SocketInputMeter meter = new SocketInputMeter(call.services.requestBytes(), overloadHandler);
    ChannelPipeline pipeline = call.channel.pipeline();
    pipeline.addAfter(pipeline.context(DecoderGate.class).name(), null, meter);
    pipeline.addLast(meter.new FrameObserver());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    heldBytes += bytes.readableBytes();
    if (!isOverloaded && heldBytes > UNCHARGED_BYTES) {
      long capacityBytes = heldBytes + Math.min(heldBytes, MAX_SPARE_BYTES);
      if (quota.tryAcquire(capacityBytes - chargedBytes)) {
        chargedBytes = capacityBytes;
      } else {
        isOverloaded = true;
        overloadHandler.accept(new HttpError(quota.createError()));
      }
    }
    if (isOverloaded) {
      bytes.release();
    } else {
      context.fireChannelRead(bytes);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    releaseCharge();
    context.fireChannelInactive();
  }

  private void releaseCharge() {
    quota.release(chargedBytes);
    chargedBytes = 0;
    heldBytes = 0;
  }

  private final class FrameObserver extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof WebSocketFrame frame
          && !(frame instanceof PingWebSocketFrame || frame instanceof PongWebSocketFrame)) {
        isMessageIncomplete = !frame.isFinalFragment();
      }
      context.fireChannelRead(message);
      if (!isMessageIncomplete) {
        releaseCharge();
      }
    }
  }
}
