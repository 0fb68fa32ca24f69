package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.Lane;
import org.jspecify.annotations.Nullable;

/** One loop's output to one lane of one node. The sending loop owns it, except where noted. */
final class Outbox {

  final int loopIndex;
  final int nodeId;
  final Lane lane;

  /** Counts only if {@link #carriesRecords}. Unlike {@code unsentBytes}, it does not lag. */
  final UndeliveredBytes undelivered = new UndeliveredBytes();

  /** The batch that this iteration appends to. */
  @Nullable Batch openBatch;

  /** The bytes that the session has not yet reported as sent or dropped. */
  long unsentBytes;

  boolean isAwaitingDrain;

  /** The bytes sent or dropped and not yet reported. The session's loop owns this field. */
  long unreportedBytes;

  final BatchSizer sizer = new BatchSizer();

  Outbox(int loopIndex, int nodeId, Lane lane) {
    this.loopIndex = loopIndex;
    this.nodeId = nodeId;
    this.lane = lane;
  }

  boolean carriesRecords() {
    return lane == Lane.DELIVERY || lane == Lane.BULK;
  }

  void endIteration() {
    if (openBatch != null) {
      openBatch = null;
      sizer.endIteration();
    }
  }

  /** Consecutive messages of one outbox. The batch is handed over whole, with its buffer. */
  static final class Batch implements Runnable {
    final Outbox outbox;
    final ByteBuf messages;

    /** That of the most urgent message. */
    Urgency urgency = Urgency.NORMAL;

    /** The size of its last message if that is above the lane window, and otherwise 0. */
    int largeMessageBytes;

    private final SessionShard owner;

    Batch(Outbox outbox, SessionShard owner, ByteBuf messages) {
      this.outbox = outbox;
      this.owner = owner;
      this.messages = messages;
    }

    int getOwnerIndex() {
      return owner.loop.getIndex();
    }

    /** Queues the batch in its session, on that session's loop. */
    @Override
    public void run() {
      owner.enqueue(this);
    }
  }
}
