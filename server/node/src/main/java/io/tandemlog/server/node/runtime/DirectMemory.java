package io.tandemlog.server.node.runtime;

import io.netty.buffer.PoolArenaMetric;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocatorMetric;
import io.netty.util.internal.PlatformDependent;
import io.tandemlog.protocol.transport.netty.Sockets;

/** Admits large frames of clients by the direct memory that the process really uses. */
final class DirectMemory {
  /** What a node needs to receive, to log and to send one transaction of the largest size. */
  private static final long RESERVE_BYTES = 57 << 20;

  private static final long MAX_UNCHECKED_BYTES = 1 << 20;

  private DirectMemory() {}

  /** Without any other large buffer, a frame of any size has room. */
  static boolean hasRoomForFrame(long bytes) {
    PooledByteBufAllocatorMetric pool = ((PooledByteBufAllocator) Sockets.ALLOCATOR).metric();
    return bytes <= MAX_UNCHECKED_BYTES
        || pool.usedDirectMemory() + bytes <= PlatformDependent.maxDirectMemory() - RESERVE_BYTES
        || pool.directArenas().stream().mapToLong(PoolArenaMetric::numActiveHugeAllocations).sum()
            == 0;
  }
}
