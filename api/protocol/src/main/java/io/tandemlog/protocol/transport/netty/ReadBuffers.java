package io.tandemlog.protocol.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import io.netty.util.concurrent.FastThreadLocal;
import org.jspecify.annotations.Nullable;

/**
 * Reads all of a loop's plain connections into one buffer, which stays in the processor's cache. A
 * large buffer for each read makes the pool allocate, clear and free a chunk of 4 MiB many times a
 * second. TLS keeps its input across reads, so it gets buffers from the pool.
 */
@SuppressWarnings("deprecation") // Handle is deprecated, but newHandle has to return one.
final class ReadBuffers implements RecvByteBufAllocator {
  private static final int SHARED_BUFFER_BYTES = 1 << 20;
  private static final int MIN_READ_BYTES = 16 << 10;

  private static final FastThreadLocal<LoopBuffer> LOOP_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected LoopBuffer initialValue() {
          return new LoopBuffer();
        }

        @Override
        protected void onRemoval(LoopBuffer loopBuffer) {
          loopBuffer.buffer.release();
        }
      };

  private final Channel channel;
  private final RecvByteBufAllocator readSizes;

  ReadBuffers(Channel channel, RecvByteBufAllocator readSizes) {
    this.channel = channel;
    this.readSizes = readSizes;
  }

  @Override
  public Handle newHandle() {
    return new SharingHandle((ExtendedHandle) readSizes.newHandle());
  }

  /** One loop's buffer. Reads are appended for as long as earlier ones are still in use. */
  private static final class LoopBuffer {
    ByteBuf buffer = Sockets.ALLOCATOR.directBuffer(0);
    int usedBytes;

    ByteBuf allocateSlice(int readBytes) {
      boolean isInUse = buffer.refCnt() > 1;
      usedBytes = isInUse ? usedBytes : 0;
      if (buffer.capacity() - usedBytes < (isInUse ? MIN_READ_BYTES : readBytes)) {
        buffer.release();
        buffer = Sockets.ALLOCATOR.directBuffer(isInUse ? SHARED_BUFFER_BYTES : readBytes);
        usedBytes = 0;
      }
      return buffer
          .retainedSlice(usedBytes, Math.min(readBytes, buffer.capacity() - usedBytes))
          .clear();
    }
  }

  private final class SharingHandle extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle sizes;
    private @Nullable LoopBuffer loopBuffer;

    SharingHandle(ExtendedHandle sizes) {
      super(sizes);
      this.sizes = sizes;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      if (!(channel.pipeline().first() instanceof NettyConnection)) {
        return sizes.allocate(allocator);
      }
      loopBuffer = LOOP_BUFFER.get();
      return loopBuffer.allocateSlice(sizes.guess());
    }

    @Override
    public void lastBytesRead(int byteCount) {
      super.lastBytesRead(byteCount);
      if (loopBuffer != null && byteCount > 0) {
        loopBuffer.usedBytes += byteCount;
      }
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier maybeMoreDataSupplier) {
      return sizes.continueReading(maybeMoreDataSupplier);
    }
  }
}
