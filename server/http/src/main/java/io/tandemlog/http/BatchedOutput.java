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

  /** A connection's unsent output up to this size is bounded by the client count. */
  private static final int UNCHARGED_OUTPUT_BYTES = 512 << 10;

  private final Channel channel;
  private final Quota quota;
  private final Function<ByteBuf, Object> messageFactory;
  private @Nullable ByteBuf batch;
  private long unchargedBytes;
  private boolean isAborted;

  /** {@code messageFactory} wraps a batch for the channel's codec. */
  BatchedOutput(HttpCall call, Function<ByteBuf, Object> messageFactory) {
    channel = call.channel;
    quota = call.services.largeRecordBytes();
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

  private long computeCharge(int batchBytes) {
    if (batchBytes >= UNCHARGED_OUTPUT_BYTES) {
      // While a large record waits for the socket, the next one may wait in the bridge.
      return Math.min(2L * batchBytes, quota.getLimit());
    }
    return unchargedBytes < UNCHARGED_OUTPUT_BYTES ? 0 : batchBytes;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The listener handles a failure.
  void flush() {
    ByteBuf written = batch;
    if (written == null) {
      return;
    }
    batch = null;
    int batchBytes = written.readableBytes();
    long chargedBytes = computeCharge(batchBytes);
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
    } else {
      unchargedBytes += batchBytes;
      write.addListener(_ -> unchargedBytes -= batchBytes);
    }
  }
}
