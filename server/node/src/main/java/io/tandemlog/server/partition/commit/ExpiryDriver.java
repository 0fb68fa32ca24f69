package io.tandemlog.server.partition.commit;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.partition.state.ClientTable;
import io.tandemlog.server.partition.state.Rows;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses the timestamps of a leader's age marks, and advances the retry horizon by them. */
final class ExpiryDriver {
  private static final long MAX_HORIZON_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final LoopContext context;
  private final ClientTable clients;

  private final Timer horizonTimer;

  /**
   * Null once it is closed, because the replica keeps the source of its age marks after the term.
   */
  private @Nullable Overlay openOverlay;

  ExpiryDriver(Overlay overlay) {
    openOverlay = overlay;
    context = overlay.context;
    horizonTimer = overlay.timers.createTimer(this::advanceHorizon);
    clients = overlay.state.getClients();
  }

  void start() {
    Overlay overlay = requireNonNull(openOverlay);
    overlay.setCloseListener(() -> openOverlay = null);
    // After a crash, or in data of release 0.1.0, both can be ahead of every running node. Clients
    // would then submit below the horizon, and other leaders would refuse this one's timestamps.
    long clockMicros = overlay.clock.getMicros() - ClusterTime.MAX_TIMESTAMP_LEAD_MICROS;
    context.cluster().raiseClusterTime(Math.max(clockMicros, clients.getHorizonMicros()));
    overlay.replica.startAgeMarks(
        overlay.settings.maintenanceIntervalNanos(), this::getCompleteTimestamp);
    horizonTimer.scheduleWithin(getHorizonIntervalNanos());
  }

  private long getHorizonIntervalNanos() {
    long windowMicros = context.cluster().getWindowPolicy().target().retryMicros();
    return Math.min(TimeUnit.MICROSECONDS.toNanos(windowMicros / 4), MAX_HORIZON_INTERVAL_NANOS);
  }

  /** The logged clock is the limit, so that an election alone causes no age mark. */
  private long getCompleteTimestamp() {
    Overlay overlay = openOverlay;
    return overlay == null
        ? 0
        : Math.min(overlay.state.getClock(), overlay.watermarks.getLocalWatermark());
  }

  private void advanceHorizon() {
    Overlay overlay = requireNonNull(openOverlay);
    long horizonMicros =
        overlay.replica.getExpiredTimestamp(
            context.cluster().getWindowPolicy().retained().retryMicros());
    if (clients.hasStateBefore(horizonMicros)) {
      overlay.countEvent("commit.horizon_advanced");
      Rows.writeHorizon(overlay.entries.addRow(), horizonMicros);
    }
    // No mark exceeds the clock, so an idle partition would keep such a client for ever.
    if (clients.hasLastSubmitBetween(
        overlay.state.getClock(), context.cluster().getClusterMicros())) {
      overlay.clock.raiseToClusterTime();
      overlay.entries.commitEntry(() -> {});
    }
    horizonTimer.scheduleWithin(getHorizonIntervalNanos());
  }
}
