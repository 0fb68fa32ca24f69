package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;

/**
 * Decides when a node frees log space: after a checkpoint has stored trims, and while its disk is
 * nearly full. Without either it does nothing, so by default no byte of the log is deleted.
 */
public final class Cleaner {
  private static final MessageType<MessageType.Empty> GARBAGE_NOTICE =
      MessageType.ofEmpty(MessageId.GARBAGE_NOTICE, Lane.BULK);

  /** A pause in proportion to a run's work keeps its share of one core at a few percent. */
  private static final long PAUSE_NANOS_PER_CHUNK = 10_000;

  private final LoopContext context;
  private final LogOwner logOwner;
  private final long intervalNanos;
  private final long maxCopyBytes;
  private final LogReleaser releaser;

  /** Space below this position may be free. Runs repeat until recovery no longer needs it. */
  private long garbageEndPosition;

  private long scannedPosition;
  private boolean hasNewGarbage;

  /** The user of the log's recent part. */
  public interface LogOwner {
    /** Returns the position below which the node needs only what its index refers to. */
    long getLowestNeededPosition();

    /** Returns the lowest position that is being read for a peer, or {@link Long#MAX_VALUE}. */
    long getLowestReadPosition();

    /** Announces that a new view of the store refers to no record below {@code position}. */
    void setUnreferencedPosition(long position);

    /** Starts a checkpoint of every group, which raises the lowest needed position. */
    void checkpointNode(Runnable onDurable);
  }

  /** {@code maxCopyBytes} bounds what one run moves. So does the free space. */
  public Cleaner(LoopContext context, LogOwner logOwner, long intervalNanos, long maxCopyBytes) {
    this.context = context;
    this.logOwner = logOwner;
    this.intervalNanos = intervalNanos;
    this.maxCopyBytes = maxCopyBytes;
    this.releaser = new LogReleaser(context, logOwner, intervalNanos);
  }

  /** Starts on loop 0. */
  public void start() {
    context.messenger().register(GARBAGE_NOTICE, (_, _, _) -> noteGarbage());
    // A new node has no checkpoint yet, and so no stored trim.
    if (logOwner.getLowestNeededPosition() > 0) {
      noteGarbage(); // The process may have stopped between a trim and its cleaning.
    }
    scheduleCheck(0);
  }

  /** Tells this node's cleaner, from any loop, that records in the store have become garbage. */
  public static void reportGarbage(LoopContext context) {
    context
        .messenger()
        .send(
            context.cluster().getLocalNodeId(),
            MessageTargets.CONTROL_LOOP,
            GARBAGE_NOTICE,
            MessageType.Empty.BODY);
  }

  private void noteGarbage() {
    hasNewGarbage = true;
    garbageEndPosition = context.log().getEndPosition();
  }

  private void scheduleCheck(long pauseNanos) {
    context.loop().schedule(intervalNanos + pauseNanos, this::runIfDue);
  }

  private void runIfDue() {
    if (context.log().isNearlyFull()) {
      logOwner.checkpointNode(this::run);
    } else if (hasNewGarbage
        || (scannedPosition < garbageEndPosition
            && logOwner.getLowestNeededPosition() > scannedPosition)) {
      run();
    } else {
      scheduleCheck(0);
    }
  }

  private void run() {
    hasNewGarbage = false;
    scannedPosition = logOwner.getLowestNeededPosition();
    CleanerRun.Listener listener =
        (chunkCount, hasMoreToFree) -> {
          hasNewGarbage |= hasMoreToFree;
          scheduleCheck(hasMoreToFree ? 0 : chunkCount * PAUSE_NANOS_PER_CHUNK);
        };
    new CleanerRun(context, releaser, scannedPosition, maxCopyBytes, listener).start();
  }
}
