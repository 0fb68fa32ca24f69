package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects a response's records, and writes them once per batch from the gateway. */
final class BatchedOutput {
  private static final int MAX_BATCH_BYTES = 48 << 10;

  private final Channel channel;
  private final Function<ByteBuf, Object> messageFactory;
  private @Nullable ByteBuf batch;

  /** {@code messageFactory} wraps a batch for the channel's codec. */
  BatchedOutput(Channel channel, Function<ByteBuf, Object> messageFactory) {
    this.channel = channel;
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
    if (written != null) {
      batch = null;
      channel
          .writeAndFlush(messageFactory.apply(written))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }
}
