package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Detects that every node which the client reaches refuses all writes, as when the cluster has no
 * majority. A node cannot report that, because it cannot tell it from being cut off. Runs on the
 * loop.
 */
final class GatewayOutage {
  /** The actual value of a refusal that concerns no particular partition. */
  private static final long WHOLE_GATEWAY = -1;

  /** The time that the client has to find another node. A partition has as long for an election. */
  private static final long MIN_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** Refusals that are further apart belong to different outages. */
  private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final BooleanSupplier isReconnecting;
  private final Consumer<ErrorDetail> onRepeat;

  /** Identifies the one timer of {@link #repeatUntilConnected} that is in effect. */
  private long timerNumber;

  private boolean isRefused;
  private long firstRefusalNanos;
  private long lastRefusalNanos;

  /** {@code onRepeat} gets each classified refusal of {@link #repeatUntilConnected}. */
  GatewayOutage(EventLoop loop, BooleanSupplier isReconnecting, Consumer<ErrorDetail> onRepeat) {
    this.loop = loop;
    this.isReconnecting = isReconnecting;
    this.onRepeat = onRepeat;
  }

  static boolean isGatewayRefusal(ErrorDetail refusal) {
    return refusal.code() == ErrorCode.UNAVAILABLE && refusal.actualValue() == WHOLE_GATEWAY;
  }

  /** Returns {@code refusal}, with the condition {@code outage} if it belongs to one. */
  ErrorDetail classifyRefusal(ErrorDetail refusal) {
    long nowNanos = loop.getNanos();
    if (!isRefused || nowNanos - lastRefusalNanos > MAX_GAP_NANOS) {
      firstRefusalNanos = nowNanos;
    }
    lastRefusalNanos = nowNanos;
    isRefused = isGatewayRefusal(refusal);
    return isRefused && nowNanos - firstRefusalNanos >= MIN_DURATION_NANOS
        ? new ErrorDetail(
            refusal.code(), refusal.message(), "", ErrorDetail.OUTAGE_CONDITION, WHOLE_GATEWAY)
        : refusal;
  }

  /** Keeps {@code refusal} in effect until a node answers, because silent nodes take seconds. */
  void repeatUntilConnected(ErrorDetail refusal) {
    long ownNumber = ++timerNumber;
    loop.schedule(
        MIN_DURATION_NANOS,
        () -> {
          if (ownNumber == timerNumber && isRefused && isReconnecting.getAsBoolean()) {
            repeatUntilConnected(refusal);
            onRepeat.accept(classifyRefusal(refusal));
          }
        });
  }

  /** Called for each result that is no refusal. */
  void recordAdmission() {
    isRefused = false;
  }
}
