package io.tandemlog.server.session;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One loop's messages to its own node, which it writes straight into the receivers' batches. */
final class LocalMessages {
  private final SessionShard shard;
  private final LoopMessenger messenger;
  private final int localNodeId;
  private final Destination[] destinations;
  private int messageType;
  private int target;
  private int startIndex;

  /** The batches for one loop, and what they have added to the budget for records. */
  private final class Destination {
    final int loopIndex;
    final BatchSizer sizer = new BatchSizer();
    final List<InboundBatch> fullBatches = new ArrayList<>();
    final int[] bytesByLane = new int[PeerFrames.LANE_COUNT];
    @Nullable InboundBatch openBatch;

    Destination(int loopIndex) {
      this.loopIndex = loopIndex;
    }

    InboundBatch prepareBatch() {
      InboundBatch batch = openBatch;
      if (batch == null || !sizer.hasCapacity(batch.bodies)) {
        closeBatch();
        batch =
            new InboundBatch(
                shard.layer.getShard(loopIndex).handlers,
                shard.loop.getAllocator().buffer(sizer.estimateBatchBytes()));
        openBatch = batch;
      }
      return batch;
    }

    void closeBatch() {
      InboundBatch batch = openBatch;
      if (batch == null) {
        return;
      }
      openBatch = null;
      fullBatches.add(batch);
      for (int laneIndex = 0; laneIndex < bytesByLane.length; laneIndex++) {
        int bytes = bytesByLane[laneIndex];
        if (bytes > 0) {
          Outbox outbox = messenger.getOutbox(localNodeId, PeerFrames.LANES.get(laneIndex));
          batch.addDeliveryCallback(new Delivery(messenger, outbox, bytes));
          bytesByLane[laneIndex] = 0;
        }
      }
    }
  }

  private record Delivery(LoopMessenger messenger, Outbox outbox, int bytes) implements Runnable {
    @Override
    public void run() {
      messenger.recordDelivered(outbox, bytes);
    }
  }

  LocalMessages(SessionShard shard, LoopMessenger messenger) {
    this.shard = shard;
    this.messenger = messenger;
    localNodeId = shard.layer.identity.nodeId();
    destinations = new Destination[shard.loopCount];
    Arrays.setAll(destinations, Destination::new);
  }

  /** Starts a message, and returns the buffer to append its body to. */
  ByteBuf beginMessage(int newMessageType, int newTarget) {
    messageType = newMessageType;
    target = newTarget;
    ByteBuf bodies = getFirstDestination().prepareBatch().bodies;
    startIndex = bodies.writerIndex();
    return bodies;
  }

  /** Completes the message in {@code bodies}, and copies it if it addresses further loops. */
  void endMessage(ByteBuf bodies, Outbox outbox) {
    int bodyBytes = bodies.writerIndex() - startIndex;
    Destination first = getFirstDestination();
    for (int mask = getLoopMask(); mask != 0; mask &= mask - 1) {
      Destination destination = destinations[Integer.numberOfTrailingZeros(mask)];
      boolean isFirst = destination.loopIndex == first.loopIndex;
      InboundBatch batch = isFirst ? requireNonNull(first.openBatch) : destination.prepareBatch();
      if (!isFirst) {
        Wire.reserveBytes(batch.bodies, bodyBytes).writeBytes(bodies, startIndex, bodyBytes);
      }
      batch.addMessage(localNodeId, messageType, target, batch.bodies.writerIndex() - bodyBytes);
      destination.sizer.recordMessage(bodyBytes);
      if (outbox.carriesRecords()) {
        int chargedBytes = PeerFrames.MESSAGE_HEADER_BYTES + bodyBytes;
        messenger.recordUndelivered(outbox, chargedBytes);
        destination.bytesByLane[PeerFrames.getIndex(outbox.lane)] += chargedBytes;
      }
    }
  }

  void postBatches() {
    for (Destination destination : destinations) {
      if (destination.openBatch != null) {
        destination.closeBatch();
        destination.sizer.endIteration();
        for (InboundBatch batch : destination.fullBatches) {
          shard.mailboxes.post(destination.loopIndex, batch);
        }
        destination.fullBatches.clear();
      }
    }
  }

  private int getLoopMask() {
    return PeerFrames.getLoopMask(target, destinations.length);
  }

  /** A message that addresses no loop is written to the last one's batch, and never listed. */
  private Destination getFirstDestination() {
    return destinations[
        Math.min(Integer.numberOfTrailingZeros(getLoopMask()), destinations.length - 1)];
  }
}
