package io.tandemlog.server.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StackAllocatorTest {
  private static final int MAX_BYTES = 1 << 20;

  private final UnpooledByteBufAllocator pool = new UnpooledByteBufAllocator(true);
  private final StackAllocator allocator = new StackAllocator(pool, MAX_BYTES);

  @Test
  void reusesTheLastReleasedBufferOnceItsSlicesAreReleased() {
    runOnLoopThread(
        () -> {
          ByteBuf first = allocator.buffer(600).writeLong(1);
          ByteBuf slice = first.retainedSlice();
          first.release();
          ByteBuf second = allocator.buffer(700);
          assertThat(second).isNotSameAs(first);

          second.release();
          slice.release();
          assertThat(allocator.buffer(1000)).isSameAs(first);
          assertThat(first.readableBytes()).isZero();
          return first.release();
        });
  }

  @Test
  void grownBufferTakesItsMemoryFromThePoolAndReturnsIt() {
    byte[] bytes = new byte[3 * MAX_BYTES];
    new Random(1).nextBytes(bytes);
    ByteBuf buffer = runOnLoopThread(() -> allocator.buffer(512).writeBytes(bytes, 0, 500));

    buffer.writeBytes(bytes, 500, bytes.length - 500);

    assertThat(ByteBufUtil.getBytes(buffer)).isEqualTo(bytes);
    assertThat(pool.metric().usedDirectMemory()).isGreaterThanOrEqualTo(bytes.length);
    buffer.release();
    assertThat(pool.metric().usedDirectMemory()).isZero();
  }

  @Test
  void reusesTheInitialMemoryOfAGrownBuffer() {
    runOnLoopThread(
        () -> {
          ByteBuf grown = allocator.buffer(512).writeLong(1);
          long initialAddress = grown.memoryAddress();
          grown.capacity(5000).capacity(512);
          ByteBuf next = allocator.buffer(512).writeLong(2);
          assertThat(next.memoryAddress()).isEqualTo(initialAddress);
          assertThat(next.capacity()).isEqualTo(512);
          assertThat(grown.readLong()).isEqualTo(1);
          grown.release();
          assertThat(pool.metric().usedDirectMemory()).isZero();
          return next.release();
        });
  }

  @Test
  void largeBufferHasTheSameClassAndReturnsItsMemoryToThePool() {
    byte[] bytes = new byte[MAX_BYTES];
    new Random(1).nextBytes(bytes);
    int capacity = 200_000;
    ByteBuf small = runOnLoopThread(() -> allocator.buffer(512));
    ByteBuf large = runOnLoopThread(() -> allocator.buffer(capacity));
    assertThat(large).hasSameClassAs(small);
    assertThat(large.readableBytes()).isZero();
    assertThat(pool.metric().usedDirectMemory()).isEqualTo(capacity);
    large.release();
    assertThat(pool.metric().usedDirectMemory()).isZero();

    ByteBuf resized = runOnLoopThread(() -> allocator.buffer(capacity));
    resized.capacity(capacity).writeBytes(bytes, 0, 500).capacity(bytes.length);
    assertThat(pool.metric().usedDirectMemory()).isEqualTo(bytes.length);
    assertThat(ByteBufUtil.getBytes(resized.writeBytes(bytes, 500, bytes.length - 500)))
        .isEqualTo(bytes);
    resized.release();
    assertThat(pool.metric().usedDirectMemory()).isZero();
    small.release();
  }

  @Test
  void keepsAtMostItsLimitAfterOtherThreadsReleaseABurst() {
    Random random = new Random(1);
    List<ByteBuf> buffers = new ArrayList<>();
    Set<ByteBuf> reusedBuffers = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int round = 0; round < 3; round++) {
      buffers.addAll(
          runOnLoopThread(
              () ->
                  Stream.generate(() -> allocator.buffer(1 << random.nextInt(17)))
                      .limit(2000)
                      .toList()));
      for (int index = 0; index < buffers.size(); index++) {
        buffers.get(index).writeInt(index);
      }
      for (int index = 0; index < buffers.size(); index++) {
        assertThat(buffers.get(index).readInt()).isEqualTo(index);
        buffers.get(index).release();
      }
      buffers.stream()
          .filter(buffer -> buffer.alloc().equals(allocator))
          .forEach(reusedBuffers::add);
      buffers.clear();

      assertThat(pool.metric().usedDirectMemory()).isZero();
      assertThat(reusedBuffers.stream().mapToInt(ByteBuf::capacity).sum())
          .isBetween(MAX_BYTES / 2, MAX_BYTES);
    }
  }

  private static <T> T runOnLoopThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, body -> new FastThreadLocalThread(body).start())
        .join();
  }
}
