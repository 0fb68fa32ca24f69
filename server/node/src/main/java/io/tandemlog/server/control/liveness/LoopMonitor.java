package io.tandemlog.server.control.liveness;

import io.tandemlog.server.kernel.NodeLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Watches the other loops from the control loop, whose heartbeats would otherwise go on beside a
 * blocked one. It counts ticks instead of time, so a pause of the whole process blocks no loop.
 */
final class LoopMonitor {
  private final NodeLoop controlLoop;
  private final List<LoopState> states;

  private static final class LoopState {
    final NodeLoop loop;

    /** The ticks since the loop was given a task that it has not run yet. */
    final AtomicInteger pendingTickCount = new AtomicInteger();

    /** How long the last task waited. */
    volatile long waitNanos;

    volatile double utilization;

    LoopState(NodeLoop loop) {
      this.loop = loop;
    }

    void runTask(long submitNanos) {
      waitNanos = loop.getNanos() - submitNanos;
      utilization = loop.getUtilization();
      pendingTickCount.set(0);
    }
  }

  LoopMonitor(List<? extends NodeLoop> loops) {
    controlLoop = loops.getFirst();
    states = loops.stream().skip(1).map(LoopState::new).toList();
  }

  /** Called every {@link PeerMonitor#INTERVAL_NANOS}. Returns how long a loop has been blocked. */
  long pollBlockedNanos() {
    long nowNanos = controlLoop.getNanos();
    int maxTickCount = 0;
    for (LoopState state : states) {
      int tickCount = state.pendingTickCount.getAndIncrement();
      if (tickCount == 0) {
        state.loop.execute(() -> state.runTask(nowNanos));
      }
      maxTickCount = Math.max(maxTickCount, tickCount);
    }
    return maxTickCount * PeerMonitor.INTERVAL_NANOS;
  }

  /** Returns the longest wait among the last tasks that the loops have run. */
  long getWaitNanos() {
    return states.stream().mapToLong(state -> state.waitNanos).reduce(0, Math::max);
  }

  /** Returns the utilization of the busiest loop. */
  double getUtilization() {
    return states.stream()
        .mapToDouble(state -> state.utilization)
        .reduce(controlLoop.getUtilization(), Math::max);
  }
}
