package io.tandemlog.server.replication.transfer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.log.EntryReader;
import io.tandemlog.server.replication.transfer.TransferBudget.Reservation;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one loop's entries for other nodes, within the node's {@link TransferBudget}. */
public final class TransferReader implements Messenger.Listener {
  private final NodeLoop loop;
  private final Messenger messenger;
  private final SharedLog log;
  private final BulkScheduler bulkScheduler;
  private final TransferBudget budget;

  /** By node id, the reservations of the entries that wait in a congested bulk lane. */
  private final Map<Integer, List<Reservation>> unsentReservations = new HashMap<>();

  /** The batches that wait until the messenger has capacity for them. */
  private final List<Batch> waitingBatches = new ArrayList<>();

  /** A range of entries for one node. Its owner calls {@link #markSent} or {@link #cancelRead}. */
  public final class Batch {
    public final EntryLocations locations;

    /** Those that could be read, as {@link EntryReader} returns them, or null until then. */
    public @Nullable ByteBuf entries;

    private final int nodeId;
    private final int groupId;
    private final Priority priority;
    private final Consumer<Batch> onProgress;
    private final Reservation reservation;
    private @Nullable Runnable releaseCapacity;
    private boolean isStarted;
    private volatile boolean isCancelled;

    private Batch(
        int nodeId,
        int groupId,
        EntryLocations locations,
        Priority priority,
        Consumer<Batch> onProgress) {
      this.nodeId = nodeId;
      this.groupId = groupId;
      this.locations = locations;
      this.priority = priority;
      this.onProgress = onProgress;
      reservation =
          budget.reserveBytes(
              nodeId,
              locations.sumLengths(),
              priority == Priority.COMMIT,
              () -> loop.execute(this::startRead));
    }

    /** Returns whether its memory has been granted. */
    public boolean isStarted() {
      return isStarted;
    }

    /** Releases the memory, once the bulk lane that now has the entries is not congested. */
    public void markSent() {
      if (messenger.isCongested(nodeId, Lane.BULK)) {
        unsentReservations.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(reservation);
      } else {
        reservation.releaseBytes();
      }
      dropEntries();
    }

    /** Releases the memory, once no worker uses it. */
    public void cancelRead() {
      isCancelled = true;
      if (!isStarted || entries != null) {
        reservation.releaseBytes();
        dropEntries();
      }
    }

    private void dropEntries() {
      entries = Unpooled.EMPTY_BUFFER;
      if (releaseCapacity != null) {
        releaseCapacity.run();
        releaseCapacity = null;
      }
    }

    private void startRead() {
      if (isCancelled) {
        return;
      }
      if (!messenger.hasCapacity(nodeId, Lane.BULK, locations.sumLengths())) {
        waitingBatches.add(this);
        return;
      }
      releaseCapacity = messenger.reserveCapacity(locations.sumLengths());
      isStarted = true;
      bulkScheduler.submit(
          priority,
          locations.sumLengths(),
          () ->
              isCancelled
                  ? Unpooled.EMPTY_BUFFER
                  : EntryReader.readEntries(log, groupId, locations),
          this::finishRead);
      onProgress.accept(this);
    }

    private void finishRead(ByteBuf readEntries) {
      if (isCancelled) {
        reservation.releaseBytes();
        dropEntries();
      } else {
        entries = readEntries;
        onProgress.accept(this);
      }
    }
  }

  public TransferReader(LoopContext context, BulkScheduler bulkScheduler, TransferBudget budget) {
    this.loop = context.loop();
    this.messenger = context.messenger();
    this.log = context.log();
    this.bulkScheduler = bulkScheduler;
    this.budget = budget;
    messenger.addListener(this);
  }

  /** Queues a read for {@code nodeId}. {@code onProgress} runs when it starts and when it ends. */
  public Batch readBatch(
      int nodeId,
      int groupId,
      EntryLocations locations,
      Priority priority,
      Consumer<Batch> onProgress) {
    return new Batch(nodeId, groupId, locations, priority, onProgress);
  }

  @Override
  public void onDrained(int nodeId, Lane lane) {
    if (lane == Lane.BULK) {
      releaseUnsent(nodeId);
      List<Batch> batches = List.copyOf(waitingBatches);
      waitingBatches.clear();
      batches.forEach(Batch::startRead);
    }
  }

  @Override
  public void onPeerReset(int nodeId) {
    releaseUnsent(nodeId);
  }

  private void releaseUnsent(int nodeId) {
    List<Reservation> reservations = unsentReservations.remove(nodeId);
    if (reservations != null) {
      reservations.forEach(Reservation::releaseBytes);
    }
  }
}
