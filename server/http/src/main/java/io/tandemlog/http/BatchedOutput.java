package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoop;
import io.tandemlog.http.bridge.Quota;
import io.tandemlog.server.node.runtime.DirectMemory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects a response's records, and writes them once per batch from the gateway. Records wait in
 * the bridge while the budget for unsent output is full, and stalled callers are then closed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The listeners handle a failure.
final class BatchedOutput implements StalledBuffers.Holder {
  private static final int MAX_BATCH_BYTES = 48 << 10;

  /** Unsent output up to this size is bounded by the read count, or by {@link StalledBuffers}. */
  private static final int UNCHARGED_OUTPUT_BYTES = 512 << 10;

  private static final long STALL_TIMEOUT_SECONDS = 1;

  private final Channel channel;
  private final Quota quota;
  private final @Nullable StalledBuffers viewerOutputs;
  private final Function<ByteBuf, Object> messageFactory;
  private @Nullable ByteBuf batch;
  private long unchargedBytes;
  private long chargedBytes;
  private long finishedBatchCount;
  private boolean isStallCheckScheduled;
  private boolean isWritingReplies;
  private boolean isAborted;

  /** {@code messageFactory} wraps a batch for the channel's codec. */
  BatchedOutput(HttpCall call, Function<ByteBuf, Object> messageFactory) {
    channel = call.channel;
    quota = call.services.largeRecordBytes();
    viewerOutputs = call.isViewer() ? call.services.viewerOutputs() : null;
    this.messageFactory = messageFactory;
  }

  /** Returns about the bytes that the kernel has not accepted. Called on the channel's thread. */
  static long getUnsentBytes(Channel channel) {
    ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
    return buffer == null ? 0 : buffer.totalPendingWriteBytes() - buffer.currentProgress();
  }

  /** Has {@code itemWriter} append one item to the current batch. */
  void writeItem(Consumer<ByteBuf> itemWriter) {
    if (batch == null) {
      batch = channel.alloc().buffer(1024);
      channel.eventLoop().execute(this::flush);
    }
    ByteBuf current = batch;
    itemWriter.accept(current);
    if (current.readableBytes() >= MAX_BATCH_BYTES) {
      flush();
    }
  }

  /** Runs {@code writer}, whose items cannot wait: without room for them the connection closes. */
  void writeReplies(Runnable writer) {
    isWritingReplies = true;
    try {
      writer.run();
    } finally {
      isWritingReplies = false;
    }
  }

  void flush() {
    ByteBuf written = batch;
    if (written == null) {
      return;
    }
    batch = null;
    int batchBytes = written.readableBytes();
    boolean isCharged = unchargedBytes + batchBytes > UNCHARGED_OUTPUT_BYTES;
    int capacity = written.capacity();
    if (isCharged && !isAborted) {
      if (!isWritingReplies) {
        quota.forceAcquire(capacity);
      } else if (!quota.tryAcquire(capacity)) {
        abortConnection();
      }
    }
    if (isAborted) {
      written.release();
      return;
    }
    ChannelFuture write =
        channel
            .writeAndFlush(messageFactory.apply(written))
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    if (isCharged) {
      chargedBytes += capacity;
      write.addListener(
          _ -> {
            finishedBatchCount++;
            chargedBytes -= capacity;
            quota.release(capacity);
          });
      scheduleStallCheck();
    } else if (!write.isDone()) {
      unchargedBytes += batchBytes;
      write.addListener(_ -> unchargedBytes -= batchBytes);
      if (viewerOutputs != null) {
        viewerOutputs.addBytes(this, capacity);
        write.addListener(_ -> viewerOutputs.removeBytes(this, capacity));
      }
    }
  }

  @Override
  public EventLoop getThread() {
    return channel.eventLoop();
  }

  /** Closes the connection if it sends nothing for a while, and others wait for its memory. */
  private void scheduleStallCheck() {
    if (isStallCheckScheduled || chargedBytes == 0) {
      return;
    }
    isStallCheckScheduled = true;
    long startUnsentBytes = getUnsentBytes(channel);
    long startBatchCount = finishedBatchCount;
    long startRefusalCount = quota.getRefusalCount();
    long startDirectRefusalCount = DirectMemory.getRefusalCount();
    Runnable check =
        () -> {
          isStallCheckScheduled = false;
          boolean isMemoryAwaited =
              (quota.getRefusalCount() > startRefusalCount
                      && quota.getUsedAmount() >= quota.getLimit())
                  || DirectMemory.getRefusalCount() > startDirectRefusalCount;
          if (finishedBatchCount == startBatchCount
              && getUnsentBytes(channel) == startUnsentBytes
              && isMemoryAwaited) {
            abortConnection();
          } else {
            scheduleStallCheck();
          }
        };
    channel.eventLoop().schedule(check, STALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Nothing may follow a dropped item, so the close bypasses TLS, which would delay it. */
  @Override
  public void abortConnection() {
    isAborted = true;
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }
}
