package io.tandemlog.server.node.runtime;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.internal.PlatformDependent;
import io.tandemlog.protocol.transport.netty.Sockets;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Admits large buffers by the direct memory that the process really uses, because the limits of
 * their budgets add up to more than a small node has. Thread-safe. See {@code
 * journal/decisions/direct-memory.md}.
 */
public final class DirectMemory {
  /** For the one message that each stage between nodes may always hold, and for clients' output. */
  private static final long MAX_RESERVE_BYTES = 96 << 20;

  private static final long MAX_UNCHECKED_BYTES = 1 << 20;

  private static final BufferPoolMXBean BUFFERS =
      ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
          .filter(pool -> pool.getName().equals("direct"))
          .findFirst()
          .orElseThrow();

  private static final AtomicLong REFUSAL_COUNT = new AtomicLong();

  private DirectMemory() {}

  /** Without any other large buffer, one of any size has room, so every wait can end. */
  public static boolean hasRoomFor(long bytes) {
    long maxBytes = PlatformDependent.maxDirectMemory();
    long limitBytes = maxBytes - Math.min(maxBytes / 2, MAX_RESERVE_BYTES);
    boolean hasRoom =
        bytes <= MAX_UNCHECKED_BYTES
            || BUFFERS.getMemoryUsed() + bytes <= limitBytes
            || !hasLargeBuffer();
    if (!hasRoom) {
      REFUSAL_COUNT.incrementAndGet();
    }
    return hasRoom;
  }

  /** Returns how often {@link #hasRoomFor} has returned false. */
  public static long getRefusalCount() {
    return REFUSAL_COUNT.get();
  }

  private static boolean hasLargeBuffer() {
    return ((PooledByteBufAllocator) Sockets.ALLOCATOR)
        .metric().directArenas().stream().anyMatch(arena -> arena.numActiveHugeAllocations() > 0);
  }
}
