package io.tandemlog.server.control.liveness;

import io.tandemlog.server.kernel.NodeLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Detects a blocked loop from the control loop, whose heartbeats would otherwise go on. It counts
 * ticks instead of time, so a pause of the whole process adds no delay.
 */
public final class LoopMonitor {
  private final List<? extends NodeLoop> loops;

  /** For each loop, the ticks since it was given a task that it has not run yet. */
  private final AtomicIntegerArray pendingTickCounts;

  public LoopMonitor(List<? extends NodeLoop> loops) {
    this.loops = loops;
    pendingTickCounts = new AtomicIntegerArray(loops.size());
  }

  /** Called every {@link PeerMonitor#INTERVAL_NANOS}. Returns the delay of the slowest loop. */
  public long pollDelayNanos() {
    int maxTickCount = 0;
    for (NodeLoop loop : loops.subList(1, loops.size())) {
      int tickCount = pendingTickCounts.getAndIncrement(loop.getIndex());
      if (tickCount == 0) {
        loop.execute(() -> pendingTickCounts.set(loop.getIndex(), 0));
      }
      maxTickCount = Math.max(maxTickCount, tickCount);
    }
    return maxTickCount * PeerMonitor.INTERVAL_NANOS;
  }
}
