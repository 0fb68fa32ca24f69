package io.tandemlog.protocol.transport.netty;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;

final class StackAllocator extends AbstractByteBufAllocator {

  private static final int MIN_BYTES = 4 << 10;
  private static final int CLASS_COUNT = 5;
  private static final int MAX_STACK_SIZE = 128;

  private final ByteBufAllocator pool;
  private final List<ArrayBlockingQueue<ReusedBuffer>> sharedBuffers = new ArrayList<>();
  private final FastThreadLocal<ArrayDeque<ReusedBuffer>[]> stacks =
      new FastThreadLocal<>() {
        @Override
        @SuppressWarnings({"unchecked", "rawtypes"})
        protected ArrayDeque<ReusedBuffer>[] initialValue() {
          ArrayDeque<ReusedBuffer>[] result = new ArrayDeque[CLASS_COUNT];
          java.util.Arrays.setAll(result, index -> new ArrayDeque<>());
          return result;
        }
      };

  StackAllocator(ByteBufAllocator pool) {
    super(true);
    this.pool = pool;
    for (int i = 0; i < CLASS_COUNT; i++) {
      sharedBuffers.add(new ArrayBlockingQueue<>(256));
    }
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
    int index = findClass(initialCapacity);
    if (index >= CLASS_COUNT || maxCapacity != Integer.MAX_VALUE) {
      return pool.directBuffer(initialCapacity, maxCapacity);
    }
    ReusedBuffer buffer = stacks.get()[index].pollLast();
    buffer = buffer != null ? buffer : sharedBuffers.get(index).poll();
    return buffer != null ? buffer.reset() : new ReusedBuffer(MIN_BYTES << index);
  }

  private static int findClass(int bytes) {
    return 32 - Integer.numberOfLeadingZeros(Math.max(bytes - 1, 0) / MIN_BYTES);
  }

  private final class ReusedBuffer extends UnpooledUnsafeDirectByteBuf {
    ReusedBuffer(int capacity) {
      super(StackAllocator.this, capacity, Integer.MAX_VALUE);
    }

    ByteBuf reset() {
      resetRefCnt();
      return clear();
    }

    @Override
    protected void deallocate() {
      int index = findClass(capacity());
      if (index < CLASS_COUNT && capacity() == MIN_BYTES << index) {
        ArrayDeque<ReusedBuffer> stack = stacks.get()[index];
        if (stack.size() < MAX_STACK_SIZE) {
          stack.addLast(this);
          return;
        }
        if (sharedBuffers.get(index).offer(this)) {
          return;
        }
      }
      super.deallocate();
    }
  }
}
