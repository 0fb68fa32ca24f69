package io.tandemlog.server.partition.commit;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.operation.Entry;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.replication.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects a leader's operations into log entries: at most one per loop iteration, or more if they
 * are large. Entries that the replica cannot take yet wait here in order.
 */
public final class EntryWriter {
  /** How long an operation that nobody waits for may wait for other traffic. */
  private static final long LAZY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * While an entry is in flight, the next is sealed at a multiple of this. An entry costs each
   * replica as much as several operations, and entries that a loop seals together share their
   * packets.
   */
  private static final long BUSY_SEAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final LoopContext context;
  private final Replica replica;
  private final int targetEntryBytes;
  private final ArrayDeque<Batch> sealedBatches = new ArrayDeque<>();
  private final ArrayDeque<List<Runnable>> proposedCallbacks = new ArrayDeque<>();
  private final Runnable sealTask = this::sealScheduled;
  private final Runnable busyTimeoutTask = this::onBusyTimeout;
  private @Nullable Batch openBatch;
  private int payloadSizeHint;
  private long lastSealPeriod;
  private boolean isBusyTimerSet;
  private long sealedBytes;
  private boolean isSealScheduled;
  private boolean isLazyTimerSet;
  private boolean isClosed;

  private static final class Batch {
    final ByteBuf operations;
    ByteBuf payload = Unpooled.EMPTY_BUFFER;
    List<Runnable> callbacks = List.of();

    Batch(ByteBuf operations) {
      this.operations = operations;
    }

    int getSize() {
      return operations.readableBytes() + payload.readableBytes();
    }

    void release() {
      operations.release();
      payload.release();
    }
  }

  public EntryWriter(LoopContext context, Replica replica, int targetEntryBytes) {
    this.context = context;
    this.replica = replica;
    this.targetEntryBytes = targetEntryBytes;
  }

  /** Returns the bytes that wait for the replica to accept them. */
  long getQueuedBytes() {
    return sealedBytes;
  }

  public void append(Operation operation) {
    Entry.writeOperation(prepareBatch(0).operations, operation);
    scheduleSeal();
  }

  /** Appends an operation that rides on the next entry, or goes by itself a little later. */
  public void appendLazily(Operation operation) {
    Entry.writeOperation(prepareBatch(0).operations, operation);
    if (!isLazyTimerSet && !isSealScheduled) {
      isLazyTimerSet = true;
      context.loop().schedule(LAZY_DELAY_NANOS, this::onLazyTimeout);
    }
  }

  /** Appends a PREPARE whose proposal will be above {@code seenTimestamp}. */
  void appendPrepare(Prepare prepare, long seenTimestamp, ByteBuf payload) {
    int length = payload.readableBytes();
    Batch batch = prepareBatch(length);
    Entry.raiseClockFloor(batch.operations, seenTimestamp);
    Entry.writeOperation(batch.operations, prepare);
    if (batch.payload.maxCapacity() == 0) {
      batch.payload = context.loop().getAllocator().buffer(Math.max(length, payloadSizeHint));
    }
    batch.payload.writeBytes(payload);
    scheduleSeal();
  }

  public void advanceClock(long timestamp) {
    Entry.raiseClockFloor(prepareBatch(0).operations, timestamp);
    scheduleSeal();
  }

  /** Runs {@code callback} once everything appended so far is applied, unless leadership ends. */
  public void whenApplied(Runnable callback) {
    Batch batch = prepareBatch(0);
    batch.callbacks = batch.callbacks.isEmpty() ? new ArrayList<>() : batch.callbacks;
    batch.callbacks.add(callback);
    scheduleSeal();
  }

  /** Reports that the oldest proposed entry was applied. */
  public void onEntryApplied() {
    proposedCallbacks.remove().forEach(Runnable::run);
  }

  /** Passes waiting entries to the replica. */
  public void proposeSealed() {
    while (!sealedBatches.isEmpty()) {
      Batch batch = sealedBatches.element();
      if (!replica.propose(batch.operations, batch.payload)) {
        return;
      }
      sealedBatches.remove();
      sealedBytes -= batch.getSize();
      proposedCallbacks.add(batch.callbacks);
      batch.release();
    }
  }

  public void close() {
    isClosed = true;
    sealOpenBatch();
    sealedBatches.forEach(Batch::release);
    sealedBatches.clear();
  }

  private Batch prepareBatch(int payloadBytes) {
    if (openBatch != null && openBatch.getSize() + payloadBytes > targetEntryBytes) {
      sealOpenBatch();
      scheduleSeal();
    }
    if (openBatch == null) {
      openBatch = new Batch(context.loop().getAllocator().buffer(2048));
      Entry.writeHeader(openBatch.operations, context.cluster().getClusterMicros());
    }
    return openBatch;
  }

  private void scheduleSeal() {
    if (!isSealScheduled) {
      isSealScheduled = true;
      context.loop().deferWork(sealTask);
    }
  }

  private void onBusyTimeout() {
    isBusyTimerSet = false;
    scheduleSeal();
  }

  private void onLazyTimeout() {
    isLazyTimerSet = false;
    scheduleSeal();
  }

  private void sealScheduled() {
    isSealScheduled = false;
    if (isClosed) {
      return;
    }
    long nowNanos = context.loop().getNanos();
    long period = Math.floorDiv(nowNanos, BUSY_SEAL_NANOS);
    if (proposedCallbacks.isEmpty() || period != lastSealPeriod) {
      lastSealPeriod = period;
      sealOpenBatch();
    } else if (openBatch != null && !isBusyTimerSet) {
      isBusyTimerSet = true;
      context.loop().schedule((period + 1) * BUSY_SEAL_NANOS - nowNanos, busyTimeoutTask);
    }
    proposeSealed();
  }

  private void sealOpenBatch() {
    if (openBatch == null) {
      return;
    }
    Entry.raiseClockFloor(openBatch.operations, context.cluster().getClusterMicros());
    // The hint follows large entries at once and decays slowly, so that the buffer rarely grows.
    payloadSizeHint =
        Math.min(
            targetEntryBytes,
            Math.max(openBatch.payload.readableBytes(), payloadSizeHint - payloadSizeHint / 64));
    sealedBytes += openBatch.getSize();
    sealedBatches.add(openBatch);
    openBatch = null;
  }
}
