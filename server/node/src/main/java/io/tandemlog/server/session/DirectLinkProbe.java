package io.tandemlog.server.session;

import io.tandemlog.server.session.LinkListener.Cause;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tests the direct link of a relayed session, until it works in both directions. */
final class DirectLinkProbe implements Dial.ProbeOutcome {
  private static final long MEAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Limits a node with many broken links to 20 connection attempts a second. */
  private static final long INTERVAL_NANOS_PER_PROBE = TimeUnit.MILLISECONDS.toNanos(50);

  private final SessionShard shard;
  private final PeerHandshake handshake;
  private final Runnable onHealed;
  private @Nullable Dial dial;
  private boolean isStopped;

  DirectLinkProbe(SessionShard shard, PeerHandshake handshake, Runnable onHealed) {
    this.shard = shard;
    this.handshake = handshake;
    this.onHealed = onHealed;
    shard.directLinkProbeCount++;
  }

  void scheduleProbe(long extraDelayNanos) {
    long meanNanos =
        Math.max(
            MEAN_INTERVAL_NANOS,
            INTERVAL_NANOS_PER_PROBE * shard.directLinkProbeCount * shard.loopCount);
    shard.loop.schedule(
        extraDelayNanos + meanNanos / 2 + shard.loop.getRandom().nextLong(meanNanos), this::probe);
  }

  void stop() {
    isStopped = true;
    shard.directLinkProbeCount--;
    if (dial != null) {
      dial.cancel();
    }
  }

  @Override
  public void onAnswered() {
    onHealed.run();
  }

  @Override
  public void onFailed(Cause cause, String reason) {
    scheduleProbe(0);
  }

  private void probe() {
    String address = shard.findAddress(handshake.targetNodeId());
    if (!isStopped && address != null) {
      dial = new Dial(shard, handshake, this);
      dial.connect(address);
    }
  }
}
