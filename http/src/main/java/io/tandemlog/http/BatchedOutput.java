package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.tandemlog.http.bridge.Quota;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects a response's records, and writes them once per batch from the gateway. */
final class BatchedOutput {
  private static final int MAX_BATCH_BYTES = 48 << 10;

  /** Smaller batches are bounded by the client count and each client's delivery budget. */
  private static final int LARGE_BATCH_BYTES = 512 << 10;

  private final Channel channel;
  private final Quota quota;
  private final Function<ByteBuf, Object> messageFactory;
  private @Nullable ByteBuf batch;
  private boolean isAborted;

  /** {@code messageFactory} wraps a batch for the channel's codec. */
  BatchedOutput(Exchange exchange, Function<ByteBuf, Object> messageFactory) {
    channel = exchange.channel;
    quota = exchange.services.largeRecordBytes();
    this.messageFactory = messageFactory;
  }

  /** Returns the buffer to append one item to. */
  ByteBuf getBuffer() {
    if (batch != null && batch.readableBytes() >= MAX_BATCH_BYTES) {
      flush();
    }
    if (batch == null) {
      batch = channel.alloc().buffer(1024);
      channel.eventLoop().execute(this::flush);
    }
    return batch;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The listener handles a failure.
  void flush() {
    ByteBuf written = batch;
    if (written == null) {
      return;
    }
    batch = null;
    // While a large record waits for the socket, the next one may wait in the bridge.
    long chargedBytes =
        written.readableBytes() < LARGE_BATCH_BYTES
            ? 0
            : Math.min(2L * written.readableBytes(), quota.getLimit());
    isAborted = isAborted || (chargedBytes > 0 && !quota.tryAcquire(chargedBytes));
    if (isAborted) {
      // Nothing may follow a dropped record, so the close bypasses TLS, which would delay it.
      written.release();
      if (channel.isOpen()) {
        channel.pipeline().firstContext().close();
      }
      return;
    }
    ChannelFuture write =
        channel
            .writeAndFlush(messageFactory.apply(written))
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    if (chargedBytes > 0) {
      write.addListener(_ -> quota.release(chargedBytes));
    }
  }
}
