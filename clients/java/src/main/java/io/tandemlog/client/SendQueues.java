package io.tandemlog.client;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which chain sends next. Runs on the loop. A chain may be in several queues, and its
 * second turn may then have nothing to send.
 */
final class SendQueues {
  /** Serves the chains in turn, so that one pipelining sender cannot keep the whole window. */
  private final ArrayDeque<SenderChain> newQueue = new ArrayDeque<>();

  /**
   * The chains that had more to send after a turn, oldest transaction first. It alternates with
   * {@code newQueue}, in which a busy sender would fall behind without limit during an overload.
   */
  private final PriorityQueue<SenderChain> ageQueue =
      new PriorityQueue<>(Comparator.comparingLong(chain -> chain.ageOrdinal));

  private boolean isTurnOfAge;

  /**
   * The chains that repeat transactions, oldest first, ahead of the new ones. A repetition can take
   * three rounds, and each would otherwise wait behind all that was submitted during a failover.
   */
  private final PriorityQueue<SenderChain> retryQueue =
      new PriorityQueue<>(Comparator.comparingLong(chain -> chain.retryOrdinal));

  /**
   * The chains with transactions of unknown outcome. Other transactions can wait for those at the
   * leaders, and fill the window meanwhile, so a retransmission does not wait for the window.
   */
  private final ArrayDeque<SenderChain> retransmissionQueue = new ArrayDeque<>();

  /** The chains with the backlog of an outage, oldest first. It can take long to drain. */
  private final PriorityQueue<SenderChain> backlogQueue =
      new PriorityQueue<>(Comparator.comparingLong(chain -> chain.backlogOrdinal));

  void addChain(SenderChain chain) {
    PendingCommit head = chain.getHead();
    if (chain.isBackingOff || head == null) {
      return;
    }
    if (chain.hasUnresolved() && !chain.isQueuedToRetransmit) {
      chain.isQueuedToRetransmit = true;
      retransmissionQueue.add(chain);
    }
    if (chain.hasBacklog()) {
      if (!chain.isQueuedAsBacklog) {
        chain.isQueuedAsBacklog = true;
        chain.backlogOrdinal = head.ordinal;
        backlogQueue.add(chain);
      }
    } else if (!chain.isRetrying()) {
      if (!chain.isQueuedToSend) {
        chain.isQueuedToSend = true;
        newQueue.add(chain);
      }
    } else if (!chain.isQueuedToRetry) {
      chain.isQueuedToRetry = true;
      chain.retryOrdinal = head.ordinal;
      retryQueue.add(chain);
    }
  }

  /** Adds a chain that has just had a turn, and may have more to send. */
  void addServedChain(SenderChain chain) {
    addChain(chain);
    PendingCommit next = chain.peekSendable();
    if (chain.isQueuedToSend && !chain.isQueuedByAge && next != null) {
      chain.isQueuedByAge = true;
      chain.ageOrdinal = next.ordinal;
      ageQueue.add(chain);
    }
  }

  boolean hasRetransmission() {
    return !retransmissionQueue.isEmpty();
  }

  SenderChain takeRetransmission() {
    retransmissionQueue.element().isQueuedToRetransmit = false;
    return retransmissionQueue.remove();
  }

  boolean hasChain(boolean includesBacklog) {
    return !newQueue.isEmpty()
        || !ageQueue.isEmpty()
        || !retryQueue.isEmpty()
        || (includesBacklog && !backlogQueue.isEmpty());
  }

  @Nullable SenderChain pollChain(boolean includesBacklog) {
    if (includesBacklog && !backlogQueue.isEmpty()) {
      backlogQueue.element().isQueuedAsBacklog = false;
      return backlogQueue.remove();
    } else if (!retryQueue.isEmpty()) {
      retryQueue.element().isQueuedToRetry = false;
      return retryQueue.remove();
    }
    isTurnOfAge = !isTurnOfAge;
    if (!ageQueue.isEmpty() && (isTurnOfAge || newQueue.isEmpty())) {
      ageQueue.element().isQueuedByAge = false;
      return ageQueue.remove();
    } else if (!newQueue.isEmpty()) {
      newQueue.element().isQueuedToSend = false;
    }
    return newQueue.poll();
  }
}
