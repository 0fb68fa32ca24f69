package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.ReplicaSizes;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures and reports the {@link ReplicaSizes} while the disk is nearly full. Runs on loop 0. */
final class ReplicaSizeReporter {
  /** A scan takes 1 to 2 µs per chunk, so this pause keeps the scans below 1% of a core. */
  private static final long PAUSE_NANOS_PER_CHUNK = 200_000;

  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LoopContext context;
  private @Nullable ReplicaSizes sizes;
  private long nextScanNanos;
  private boolean isScanning;

  ReplicaSizeReporter(LoopContext context) {
    this.context = context;
    nextScanNanos = context.loop().getNanos();
  }

  /** Called periodically, because the controller's leader can change. */
  void reportIfDue() {
    if (!context.log().isNearlyFull()
        || context.cluster().getFormatLevel() < FormatLevel.RELEASE_0_3_1) {
      return;
    }
    long nowNanos = context.loop().getNanos();
    if (!isScanning && nowNanos - nextScanNanos >= 0) {
      startScan();
    }
    int leaderId = context.cluster().getLeader(MessageTargets.CONTROLLER_GROUP);
    if (sizes != null && leaderId != ClusterView.NO_NODE) {
      context.messenger().send(leaderId, MessageTargets.CONTROL_LOOP, ReplicaSizes.TYPE, sizes);
    }
  }

  private void startScan() {
    isScanning = true;
    SortedMap<Integer, Long> bytesByPartitionId = new TreeMap<>();
    new IndexScan(
            context,
            context.store(),
            (partitionId, _, chunk, liveOffset) -> {
              long byteCount = 0;
              for (long offset = liveOffset; offset < chunk.getEndOffset(); offset++) {
                byteCount += chunk.getPosition(offset) >= 0 ? chunk.getLength(offset) : 0;
              }
              bytesByPartitionId.merge(partitionId, byteCount, Long::sum);
            },
            chunkCount -> {
              isScanning = false;
              sizes = new ReplicaSizes(bytesByPartitionId);
              nextScanNanos =
                  context.loop().getNanos()
                      + Math.max(MIN_PAUSE_NANOS, chunkCount * PAUSE_NANOS_PER_CHUNK);
            })
        .scanRemainingPages();
  }
}
