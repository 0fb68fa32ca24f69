package io.tandemlog.client;

import io.tandemlog.protocol.FrameType;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the records that wait for consumers, plus the connection's credit, within one budget. Any
 * thread may call {@link #release}; the rest runs on the loop.
 */
final class DeliveryBudget {
  /** The heap that a decoded record takes beyond its frame body. */
  static final int RECORD_OVERHEAD_BYTES = 128;

  private static final int MIN_FRAME_BYTES = 23;

  /** Larger frames count as this much, so that one does not outweigh many small ones. */
  private static final int MAX_SAMPLE_BYTES = 4096;

  private static final int AVERAGED_FRAME_COUNT = 64;

  private final ClientContext context;
  private final GatewayConnection gateway;
  private final int limitBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicBoolean isWaitingForRelease = new AtomicBoolean();
  private long creditBytes;
  private long lastGrantNanos;
  private long exemptBytes;
  private double averageFrameBytes = MIN_FRAME_BYTES;

  DeliveryBudget(ClientContext context, GatewayConnection gateway, int limitBytes) {
    this.context = context;
    this.gateway = gateway;
    this.limitBytes = limitBytes;
  }

  int getLimitBytes() {
    return limitBytes;
  }

  /** Returns the most that one follow may hold or have in transit. */
  int getFollowWindowBytes() {
    return limitBytes / 8;
  }

  /** Returns how much may wait for consumers before slow follows are rewound. */
  int getPressureBytes() {
    return limitBytes / 2;
  }

  boolean isUnderPressure() {
    return heldBytes.get() > getPressureBytes();
  }

  /** Returns the age of the last grant if it is used up, or else 0. */
  long getNanosWithoutCredit() {
    return creditBytes > 0 ? 0 : context.loop.getNanos() - lastGrantNanos;
  }

  boolean isEmpty() {
    return heldBytes.get() == 0;
  }

  /** Leaves out the excess of one large record, whose stalled consumer would block all others. */
  void setExemptBytes(long byteCount) {
    exemptBytes = byteCount;
  }

  static long getHeldBytes(int recordCount, long frameBytes) {
    return frameBytes + (long) recordCount * RECORD_OVERHEAD_BYTES;
  }

  void onDisconnected() {
    creditBytes = 0;
  }

  void spendCredit(int frameBytes) {
    creditBytes -= frameBytes;
    averageFrameBytes +=
        (Math.min(frameBytes, MAX_SAMPLE_BYTES) - averageFrameBytes) / AVERAGED_FRAME_COUNT;
  }

  void hold(int frameBytes) {
    heldBytes.addAndGet(getHeldBytes(1, frameBytes));
  }

  void release(int recordCount, long frameBytes) {
    long held = heldBytes.addAndGet(-getHeldBytes(recordCount, frameBytes));
    if (held <= limitBytes / 2
        && isWaitingForRelease.get()
        && isWaitingForRelease.getAndSet(false)) {
      context.post(this::grantCredit);
    }
  }

  /** Grants what is free, in steps of at least an eighth of the budget. */
  void grantCredit() {
    if (!gateway.isReady()) {
      return;
    }
    // Credit counts frame bytes, and small records take several times as much once decoded.
    double expansion = 1 + RECORD_OVERHEAD_BYTES / averageFrameBytes;
    long reservedBytes = (long) (creditBytes * expansion);
    // The flag is set before heldBytes is read, so that a concurrent release is not missed.
    boolean isLow = reservedBytes < limitBytes / 4;
    if (isLow) {
      isWaitingForRelease.set(true);
    }
    long freeBytes = limitBytes + exemptBytes - heldBytes.get() - reservedBytes;
    if (freeBytes >= limitBytes / 8) {
      int grantBytes = (int) (freeBytes / expansion);
      creditBytes += grantBytes;
      lastGrantNanos = context.loop.getNanos();
      gateway.sendVarints(FrameType.DELIVERY_CREDIT, grantBytes);
    }
  }
}
