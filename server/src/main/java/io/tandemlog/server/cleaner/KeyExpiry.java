package io.tandemlog.server.cleaner;

import io.netty.buffer.Unpooled;
import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.core.NodeLoop;
import io.tandemlog.server.core.StoreKeys;
import io.tandemlog.server.partition.KeyResult;
import io.tandemlog.server.stream.PartitionKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the idempotency keys that have left the key window, so the store does not grow for ever.
 */
public final class KeyExpiry {
  private static final int PAGE_KEYS = 8192;
  private static final long MAX_FIRST_DELAY_NANOS = TimeUnit.MINUTES.toNanos(30);

  private final LoopContext context;
  private final long keyWindowMicros;
  private final long intervalNanos;

  public KeyExpiry(LoopContext context, long keyWindowMicros) {
    this.context = context;
    this.keyWindowMicros = keyWindowMicros;
    intervalNanos = TimeUnit.MICROSECONDS.toNanos(keyWindowMicros / 4);
  }

  public void start() {
    context
        .loop()
        .schedule(Math.min(intervalNanos, MAX_FIRST_DELAY_NANOS), () -> sweepPartition(0));
  }

  private void sweepPartition(int partitionId) {
    if (partitionId < context.cluster().getPartitionCount()) {
      sweepPage(partitionId, StoreKeys.getTableStart(partitionId, PartitionKeys.KEY_TABLE));
    } else {
      context.loop().schedule(intervalNanos, () -> sweepPartition(0));
    }
  }

  private void sweepPage(int partitionId, byte[] startKey) {
    // The margin keeps a key for a leader whose cluster time is a little behind this node's.
    long oldestMicros =
        context.cluster().getClusterMicros() - keyWindowMicros - keyWindowMicros / 8;
    context
        .loop()
        .runBlocking(
            NodeLoop.WorkClass.MAINTENANCE,
            () -> deleteExpired(partitionId, startKey, oldestMicros),
            visitedKeys -> {
              if (visitedKeys.size() < PAGE_KEYS) {
                sweepPartition(partitionId + 1);
              } else {
                sweepPage(partitionId, PartitionKeys.getSuccessor(visitedKeys.getLast()));
              }
            });
  }

  private List<byte[]> deleteExpired(int partitionId, byte[] startKey, long oldestMicros) {
    List<byte[]> visitedKeys = new ArrayList<>();
    List<byte[]> expiredKeys = new ArrayList<>();
    context
        .store()
        .scan(
            startKey,
            StoreKeys.getTableStart(partitionId, PartitionKeys.KEY_TABLE + 1),
            (key, value) -> {
              visitedKeys.add(key);
              if (KeyResult.read(Unpooled.wrappedBuffer(value)).timestamp() < oldestMicros) {
                expiredKeys.add(key);
              }
              return visitedKeys.size() < PAGE_KEYS;
            });
    if (!expiredKeys.isEmpty()) {
      context.store().write(batch -> expiredKeys.forEach(batch::delete));
    }
    return visitedKeys;
  }
}
