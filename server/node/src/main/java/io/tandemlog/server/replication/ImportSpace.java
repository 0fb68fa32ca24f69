package io.tandemlog.server.replication;

import io.tandemlog.storage.SpaceLedger;
import org.jspecify.annotations.Nullable;

/**
 * Admits the parts of one snapshot to the disk. A disk inside its reserve refuses commits, so an
 * import enters the reserve only if a quorum needs it, or if the cleaner cannot help.
 *
 * <p>An old replica becomes garbage only when its import ends. So while space is short, such
 * imports take turns, instead of filling the disk with unfinished ones.
 */
final class ImportSpace {
  /** The first run that ends during a wait may have started before that wait. */
  private static final int REQUIRED_EXHAUSTED_RUN_COUNT = 2;

  private static final long TURN_POLL_NANOS = 20_000_000;

  private final HostServices host;
  private final boolean hasOldReplica;
  private final Runnable retry;

  /** It is in the node's {@code importTickets} while this import has parts to write. */
  private final long ticket;

  private boolean hasRequestedSinceTick;
  private @Nullable Runnable endCleanerWait;
  private long exhaustedRunCountAtWait;
  private boolean mayUseReserve;
  private boolean lacksStoreSpace;
  private boolean isRetryScheduled;

  /** {@code retry} runs some time after a refusal. */
  ImportSpace(HostServices host, boolean hasOldReplica, Runnable retry) {
    this.host = host;
    this.hasOldReplica = hasOldReplica;
    this.retry = retry;
    ticket = host.node.lastImportTicket.incrementAndGet();
  }

  /** Returns whether the ledger has refused the last part, although it may use the reserve. */
  boolean lacksStoreSpace() {
    return lacksStoreSpace;
  }

  boolean isWaitingForCleaner() {
    return endCleanerWait != null;
  }

  /** Returns the space for the store's entries of the next part, or null if it must wait. */
  SpaceLedger.@Nullable Reservation tryReserve(
      long logBytes, long storeBytes, boolean isNeededForQuorum) {
    hasRequestedSinceTick = true;
    if (isRetryScheduled) {
      return null;
    }
    lacksStoreSpace = false;
    SpaceLedger.Reservation reservation = null;
    if (!isNeededForQuorum && !takeTurn()) {
      stopWaitingForCleaner();
      isRetryScheduled = true;
      host.loop.schedule(TURN_POLL_NANOS, this::runRetry);
      return null;
    } else if (isNeededForQuorum || hasSpace(logBytes + 2 * storeBytes)) {
      stopWaitingForCleaner();
      reservation =
          host.log.getSpaceLedger().tryReserve(SpaceLedger.Job.REPLICA_CREATION, storeBytes);
      lacksStoreSpace = reservation == null;
    } else if (endCleanerWait == null) {
      host.counters.increment("replication.import_waited_for_cleaner");
      endCleanerWait = host.log.getSpaceLedger().addWaitingJob();
      exhaustedRunCountAtWait = host.node.getExhaustedRunCount();
    }
    if (reservation == null) {
      isRetryScheduled = true;
      host.retryWhenSampled(this::runRetry);
    }
    return reservation;
  }

  /** Returns whether an earlier import has the turn. */
  boolean isWaitingForTurn() {
    return hasOldReplica
        && host.node.importTickets.lower(ticket) != null
        && host.log.getSpacePressure() > 0;
  }

  /** Called every second. An import that gets no parts gives up its turn. */
  void onTick() {
    if (!hasRequestedSinceTick) {
      host.node.importTickets.remove(ticket);
    }
    hasRequestedSinceTick = false;
  }

  boolean hasTurn() {
    return host.node.importTickets.contains(ticket)
        && host.node.importTickets.lower(ticket) == null;
  }

  void close() {
    host.node.importTickets.remove(ticket);
    stopWaitingForCleaner();
  }

  private boolean takeTurn() {
    if (hasOldReplica) {
      host.node.importTickets.add(ticket);
    }
    return !isWaitingForTurn();
  }

  /** An old replica is discarded before its import uses the reserve. */
  private boolean hasSpace(long byteCount) {
    mayUseReserve |=
        isWaitingForCleaner()
            && !hasOldReplica
            && host.node.getExhaustedRunCount() - exhaustedRunCountAtWait
                >= REQUIRED_EXHAUSTED_RUN_COUNT;
    return mayUseReserve || host.log.hasSpareSpace(byteCount);
  }

  private void stopWaitingForCleaner() {
    if (endCleanerWait != null) {
      endCleanerWait.run();
      endCleanerWait = null;
    }
  }

  private void runRetry() {
    isRetryScheduled = false;
    retry.run();
  }
}
