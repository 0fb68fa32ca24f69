package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopScheduler;
import io.tandemlog.server.kernel.Phase;
import java.util.Arrays;

/** A node's messages to itself. They are encoded like any other, and are never lost. */
final class LocalMessages {
  private final SessionLayer layer;
  private final Outbox[] outboxes = new Outbox[PeerFrames.LANE_COUNT];
  private final LoopScheduler.Task deliveryTask;

  LocalMessages(SessionLayer layer) {
    this.layer = layer;
    Arrays.setAll(
        outboxes, index -> new Outbox(layer, layer.identity.nodeId(), PeerFrames.LANES.get(index)));
    deliveryTask =
        layer.loop.getScheduler().createTask(Phase.LOCAL_MESSAGES, this::deliverMessages);
  }

  Outbox getOutbox(Lane lane) {
    return outboxes[PeerFrames.getIndex(lane)];
  }

  void onEnqueued() {
    deliveryTask.markReady();
  }

  /** The messages that these cause in the same lane wait for the next run. */
  private void deliverMessages() {
    for (Outbox outbox : outboxes) {
      for (long remainingBytes = outbox.getQueuedBytes(); remainingBytes > 0; ) {
        ByteBuf messages = outbox.getFirstBuffer();
        int byteCount = messages.readableBytes();
        while (messages.isReadable()) {
          layer.handlers.handleNextMessage(outbox.nodeId, messages);
        }
        layer.handlers.endBatch();
        messages.clear();
        outbox.recordRead(byteCount);
        remainingBytes -= byteCount;
      }
    }
  }
}
