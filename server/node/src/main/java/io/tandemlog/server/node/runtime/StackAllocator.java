package io.tandemlog.server.node.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.CleanableDirectBuffer;
import io.netty.util.internal.PlatformDependent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a loop the small buffer that its thread has released last, which is still in the cache.
 * Netty's pool reuses the oldest one. The number of these buffers is bounded, and all other
 * requests use the memory of the pool. See {@code journal/decisions/buffer-reuse.md} and {@code
 * journal/decisions/buffer-class.md}.
 */
final class StackAllocator extends AbstractByteBufAllocator {

  private static final int MIN_BUFFER_BYTES = 512;
  private static final int SIZE_CLASS_COUNT = 9;

  /** A smaller buffer of the pool has too few accesses to pay for a {@link LoopBuffer}. */
  private static final int MIN_WRAPPED_BYTES = 4 << 10;

  private final ByteBufAllocator pool;
  private final List<SizeClass> sizeClasses;

  /**
   * {@code maxBytes} bounds the initial capacities of all reused buffers. There are none unless the
   * JVM lets Netty use {@code Unsafe}, which their class needs.
   */
  StackAllocator(ByteBufAllocator pool, long maxBytes) {
    super(/* preferDirect= */ true);
    this.pool = pool;
    long classBytes = maxBytes / SIZE_CLASS_COUNT;
    sizeClasses =
        IntStream.range(0, SIZE_CLASS_COUNT)
            .mapToObj(index -> new SizeClass(MIN_BUFFER_BYTES << index, classBytes))
            .toList();
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return pool.heapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    int index =
        Integer.SIZE
            - Integer.numberOfLeadingZeros(Math.max(initialCapacity - 1, 0) / MIN_BUFFER_BYTES);
    if (maxCapacity != Integer.MAX_VALUE || !PlatformDependent.hasUnsafe() || !isLoopThread()) {
      return pool.directBuffer(initialCapacity, maxCapacity);
    }
    ByteBuf buffer = index < SIZE_CLASS_COUNT ? sizeClasses.get(index).takeBuffer() : null;
    if (buffer != null) {
      return buffer;
    }
    ByteBuf pooledBuffer = pool.directBuffer(initialCapacity, maxCapacity);
    return initialCapacity < MIN_WRAPPED_BYTES ? pooledBuffer : new LoopBuffer(pooledBuffer);
  }

  private static boolean isLoopThread() {
    return Thread.currentThread() instanceof FastThreadLocalThread;
  }

  private final class SizeClass extends FastThreadLocal<ArrayDeque<LoopBuffer>> {
    private final int bufferBytes;
    private final int maxStackSize;
    private final AtomicInteger uncreatedCount;

    /** Returns buffers from the threads that release more than they allocate. */
    private final ConcurrentLinkedDeque<LoopBuffer> sharedBuffers = new ConcurrentLinkedDeque<>();

    SizeClass(int bufferBytes, long maxBytes) {
      this.bufferBytes = bufferBytes;
      uncreatedCount = new AtomicInteger((int) (maxBytes / bufferBytes));
      maxStackSize = Math.min(128, uncreatedCount.get() / 8);
    }

    @Override
    protected ArrayDeque<LoopBuffer> initialValue() {
      return new ArrayDeque<>();
    }

    @Nullable ByteBuf takeBuffer() {
      LoopBuffer buffer = get().pollLast();
      buffer = buffer != null ? buffer : sharedBuffers.pollLast();
      if (buffer != null) {
        return buffer.reset();
      }
      return uncreatedCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0
          ? createBuffer(ByteBuffer.allocateDirect(bufferBytes))
          : null;
    }

    LoopBuffer createBuffer(ByteBuffer memory) {
      return new LoopBuffer(StackAllocator.this, memory, this);
    }

    void returnBuffer(LoopBuffer buffer) {
      if (isLoopThread() && get().size() < maxStackSize) {
        get().addLast(buffer);
      } else {
        sharedBuffers.addLast(buffer);
      }
    }
  }

  /**
   * The one class of nearly all buffers that a loop reads or writes field by field. The compiler
   * inlines the accessors only if one class dominates, so the pool's memory gets this class too.
   */
  private final class LoopBuffer extends UnpooledUnsafeDirectByteBuf {
    /** Reuses {@link #initialMemory}. Null if {@link #pooledBuffer} owns that memory. */
    private final @Nullable SizeClass sizeClass;

    private final ByteBuffer initialMemory;

    private @Nullable ByteBuf pooledBuffer;

    private boolean isResized;

    LoopBuffer(ByteBufAllocator owner, ByteBuffer initialMemory, @Nullable SizeClass sizeClass) {
      super(owner, /* slice= */ false, initialMemory, Integer.MAX_VALUE);
      this.initialMemory = initialMemory;
      this.sizeClass = sizeClass;
      clear();
    }

    LoopBuffer(ByteBuf pooledBuffer) {
      this(pool, pooledBuffer.nioBuffer(0, pooledBuffer.capacity()), /* sizeClass= */ null);
      this.pooledBuffer = pooledBuffer;
    }

    ByteBuf reset() {
      resetRefCnt();
      return clear();
    }

    /** A buffer can grow to any size, and the pool's pages need no page faults. */
    @Override
    protected CleanableDirectBuffer allocateDirectBuffer(int capacity) {
      return new PooledMemory(pool.directBuffer(capacity, capacity));
    }

    @Override
    public ByteBuf capacity(int newCapacity) {
      if (newCapacity != capacity()) {
        super.capacity(newCapacity);
        if (!isResized) {
          isResized = true;
          releaseInitialMemory();
        }
      }
      return this;
    }

    @Override
    protected void deallocate() {
      if (isResized) {
        super.deallocate();
      } else if (sizeClass != null) {
        sizeClass.returnBuffer(this);
      } else {
        super.deallocate();
        releaseInitialMemory();
      }
    }

    private void releaseInitialMemory() {
      if (sizeClass != null) {
        sizeClass.returnBuffer(sizeClass.createBuffer(initialMemory.clear()));
      } else {
        requireNonNull(pooledBuffer).release();
      }
    }
  }

  private record PooledMemory(ByteBuf pooledBuffer) implements CleanableDirectBuffer {
    @Override
    public ByteBuffer buffer() {
      return pooledBuffer.nioBuffer(0, pooledBuffer.capacity());
    }

    @Override
    public void clean() {
      pooledBuffer.release();
    }
  }
}
