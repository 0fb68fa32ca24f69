package io.tandemlog.server.control.liveness;

import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.routing.LoopViews;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Measures how slow this node is, and exchanges that with its replica peers. The measure is the
 * mean round trip of its probes to random nodes, which rises with whatever delays it: a busy loop,
 * a full link, or a host that withholds the CPU. See {@code journal/decisions/slow-nodes.md}.
 */
public final class DelayMonitor {
  /** The sender's mean round trip in nanoseconds. */
  private static final MessageType<Long> DELAY_REPORT =
      MessageType.ofLong(MessageId.DELAY_REPORT, Lane.CONTROL);

  private static final int TICKS_PER_REPORT = 10;

  /** The mean covers about this many probes, which take 4 s. */
  private static final int SAMPLE_COUNT = 128;

  /** Keeps one pause, or one unreachable peer's late answer, from looking like lasting slowness. */
  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ControlContext context;
  private final LoopViews views;
  private long meanNanos;
  private int ticksUntilReport;

  public DelayMonitor(ControlContext context, LoopViews views) {
    this.context = context;
    this.views = views;
    context
        .messenger()
        .register(DELAY_REPORT, (source, _, delayNanos) -> publishDelay(source, delayNanos));
  }

  long getDelayNanos() {
    return meanNanos;
  }

  public void recordRoundTrip(long roundTripNanos) {
    meanNanos += (Math.clamp(roundTripNanos, 0, MAX_SAMPLE_NANOS) - meanNanos) / SAMPLE_COUNT;
  }

  /** Called along with the heartbeats to {@code peerIds}, so that a report shares their packets. */
  public void onTick(BitSet peerIds, IntPredicate isConnected) {
    if (--ticksUntilReport <= 0) {
      ticksUntilReport = TICKS_PER_REPORT;
      publishDelay(context.nodeId(), meanNanos);
      peerIds.stream()
          .filter(isConnected)
          .forEach(nodeId -> context.sendMessage(nodeId, DELAY_REPORT, meanNanos));
    }
  }

  private void publishDelay(int nodeId, long delayNanos) {
    views.publishUpdate(
        view -> view.getDelays().recordDelay(nodeId, delayNanos, view.getLoop().getNanos()));
  }
}
