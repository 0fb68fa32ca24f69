package io.tandemlog.server.session;

import io.tandemlog.server.session.LinkListener.Cause;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tests the direct link of a relayed session, until it works in both directions. */
final class DirectLinkProbe implements Dial.ProbeOutcome {
  private static final long MEAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SessionShard shard;
  private final PeerHandshake handshake;
  private final Runnable onHealed;
  private @Nullable Dial dial;
  private boolean isStopped;

  DirectLinkProbe(SessionShard shard, PeerHandshake handshake, Runnable onHealed) {
    this.shard = shard;
    this.handshake = handshake;
    this.onHealed = onHealed;
  }

  void scheduleProbe(long extraDelayNanos) {
    shard.loop.schedule(
        extraDelayNanos
            + MEAN_INTERVAL_NANOS / 2
            + shard.loop.getRandom().nextLong(MEAN_INTERVAL_NANOS),
        this::probe);
  }

  void stop() {
    isStopped = true;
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
      shard.loop.connect(address, dial);
    }
  }
}
