package io.tandemlog.protocol.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Reads all of a loop's plain connections into one buffer, which stays in the processor's cache. A
 * large buffer for each read makes the pool allocate, clear and free a chunk of 4 MiB many times a
 * second. TLS keeps its input across reads, so it gets buffers from the pool.
 */
@SuppressWarnings("deprecation") // Handle is deprecated, but newHandle has to return one.
final class ReadBuffers implements RecvByteBufAllocator {
  private static final FastThreadLocal<ByteBuf> LOOP_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Sockets.ALLOCATOR.directBuffer(0);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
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

  private final class SharingHandle extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle sizes;

    SharingHandle(ExtendedHandle sizes) {
      super(sizes);
      this.sizes = sizes;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      if (!(channel.pipeline().first() instanceof NettyConnection connection)) {
        return sizes.allocate(allocator);
      }
      int readBytes = sizes.guess();
      ByteBuf buffer = LOOP_BUFFER.get();
      // A further reference means that a handler has kept some of the previous read.
      if (buffer.refCnt() > 1 || buffer.capacity() < readBytes) {
        buffer.release();
        buffer = connection.getAllocator().directBuffer(readBytes);
        LOOP_BUFFER.set(buffer);
      }
      int startIndex = buffer.capacity() - readBytes;
      return buffer.setIndex(startIndex, startIndex).retain();
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier maybeMoreDataSupplier) {
      return sizes.continueReading(maybeMoreDataSupplier);
    }
  }
}
