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

  private final ClientContext context;
  private final GatewayConnection gateway;
  private final int limitBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicBoolean isWaitingForRelease = new AtomicBoolean();
  private long creditBytes;

  DeliveryBudget(ClientContext context, GatewayConnection gateway, int limitBytes) {
    this.context = context;
    this.gateway = gateway;
    this.limitBytes = limitBytes;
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

  void onDisconnected() {
    creditBytes = 0;
  }

  void spendCredit(int frameBytes) {
    creditBytes -= frameBytes;
  }

  void hold(int frameBytes) {
    heldBytes.addAndGet((long) frameBytes + RECORD_OVERHEAD_BYTES);
  }

  void release(int recordCount, long frameBytes) {
    long held = heldBytes.addAndGet(-frameBytes - (long) recordCount * RECORD_OVERHEAD_BYTES);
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
    // The flag is set before heldBytes is read, so that a concurrent release is not missed.
    boolean isLow = creditBytes < limitBytes / 4;
    if (isLow) {
      isWaitingForRelease.set(true);
    }
    long freeBytes = limitBytes - heldBytes.get() - creditBytes;
    if (freeBytes >= limitBytes / 8) {
      freeBytes = Math.min(freeBytes, Integer.MAX_VALUE);
      creditBytes += freeBytes;
      gateway.sendVarints(FrameType.DELIVERY_CREDIT, freeBytes);
    }
  }
}
