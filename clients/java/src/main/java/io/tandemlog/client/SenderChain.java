package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.client.PendingCommit.State;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import org.jspecify.annotations.Nullable;

/**
 * One sender's unfinished transactions in submission order, and the rules for what to send next.
 *
 * <p>Those with a sequence come first. An aborted one keeps its sequence until no other can still
 * commit: a successor that is sent again must name it, or the successor could overtake it.
 */
final class SenderChain {
  private static final int MAX_WINDOW = 1 << 30;

  /** A chain whose window has grown past this has recovered, and loses its priority. */
  private static final int MAX_RETRYING_WINDOW = 64;

  /** The window after the first answer that ends a failure. */
  private static final int RESUMED_WINDOW = 32;

  /** The sender's name, or the transaction itself if it is exempt from sender order. */
  final Object key;

  boolean isQueuedToSend;
  boolean isQueuedByAge;
  boolean isQueuedToRetry;
  boolean isQueuedAsBacklog;
  boolean isQueuedToRetransmit;

  // The ordinal of the head when the chain entered the queues of retries and of the backlog.
  long retryOrdinal;
  long backlogOrdinal;

  /** The ordinal of its next transaction to send when it entered the queue by age. */
  long ageOrdinal;

  /** When the chain was created, or one of its transactions last got its result. */
  long progressNanos;

  boolean isBackingOff;
  int failureCount;
  @Nullable ErrorDetail lastError;

  /** The cause that this chain's next answer tests, for the chains that still wait on it. */
  RetryScheduler.@Nullable Cause probedCause;

  /** The index that has this chain, if it waits for an outage. */
  @Nullable OutageChains outageChains;

  private final SequenceTable sequences;
  private @Nullable PendingCommit head;
  private @Nullable PendingCommit tail;

  /** Everything before this transaction is in flight or aborted. */
  private @Nullable PendingCommit sendCursor;

  /** Null until a transaction checks a stream other than the sender. */
  private @Nullable StreamUses streamUses;

  /** The transactions with lower ordinals have waited for an outage. */
  private long backlogEndOrdinal;

  private long bufferBytes;
  private int inFlightCount;
  private int unresolvedCount;
  private int abortedCount;
  private int window = MAX_WINDOW;

  SenderChain(Object key, SequenceTable sequences) {
    this.key = key;
    this.sequences = sequences;
  }

  @Nullable PendingCommit getHead() {
    return head;
  }

  @Nullable PendingCommit getTail() {
    return tail;
  }

  /** Returns what its transactions are charged against the submission buffer. */
  long getBufferBytes() {
    return bufferBytes;
  }

  /** Records that all its present transactions have waited for an outage. */
  void markBacklog() {
    backlogEndOrdinal = requireNonNull(tail).ordinal + 1;
  }

  boolean hasBacklog() {
    return head != null && head.ordinal < backlogEndOrdinal;
  }

  /** Returns the next transaction to send or an earlier one, and null only if there is none. */
  @Nullable PendingCommit peekSendable() {
    return sendCursor != null && sendCursor.state == State.IN_FLIGHT ? sendCursor.next : sendCursor;
  }

  boolean hasAborted() {
    return abortedCount > 0;
  }

  boolean hasUnresolved() {
    return unresolvedCount > 0;
  }

  boolean isRetrying() {
    return unresolvedCount > 0 || window <= MAX_RETRYING_WINDOW;
  }

  void append(PendingCommit commit) {
    OutageChains index = leaveOutageChains();
    bufferBytes += commit.content.getBufferBytes();
    commit.chain = this;
    commit.previous = tail;
    if (tail == null) {
      head = commit;
    } else {
      tail.next = commit;
    }
    tail = commit;
    if (sendCursor == null) {
      sendCursor = commit;
    }
    if (index != null) {
      index.addChain(this);
    }
  }

  /** Returns the index that had this chain, or null. */
  @Nullable OutageChains leaveOutageChains() {
    OutageChains index = outageChains;
    if (index != null) {
      index.removeChain(this);
    }
    return index;
  }

  /**
   * Returns the next transaction that may be sent now, marked as in flight, or null. A cancelled
   * one is returned unchanged, and the caller removes it.
   */
  @Nullable PendingCommit pollSendable() {
    PendingCommit commit = sendCursor;
    while (commit != null && (commit.state == State.IN_FLIGHT || commit.state == State.ABORTED)) {
      commit = commit.next;
    }
    sendCursor = commit;
    if (commit != null && commit.isCancelled) {
      return commit;
    }
    // The head ignores the window, because the transactions that fill it may be waiting for it.
    if (commit == null || isBackingOff || (inFlightCount >= window && commit != head)) {
      return null;
    }
    if (commit.state == State.UNSENT) {
      if (abortedCount > 0 || conflictsWithPredecessor(commit)) {
        return null;
      }
      sequences.assign(commit);
      countStreamUses(commit, 1);
    } else {
      commit.isRetransmitted = true;
    }
    setState(commit, State.IN_FLIGHT);
    return commit;
  }

  void markUnresolved(PendingCommit commit) {
    setState(commit, State.UNRESOLVED);
    if (sendCursor == null
        || sendCursor.state == State.UNSENT
        || commit.sequence < sendCursor.sequence) {
      sendCursor = commit;
    }
  }

  void markAborted(PendingCommit commit) {
    setState(commit, State.ABORTED);
    renumberIfResolved();
  }

  void remove(PendingCommit commit) {
    OutageChains index = leaveOutageChains();
    bufferBytes -= commit.content.getBufferBytes();
    releaseSequence(commit);
    if (sendCursor == commit) {
      sendCursor = commit.next;
    }
    if (commit.previous == null) {
      head = commit.next;
    } else {
      commit.previous.next = commit.next;
    }
    if (commit.next == null) {
      tail = commit.previous;
    } else {
      commit.next.previous = commit.previous;
      if (commit.next.abandonedPredecessor == 0) {
        boolean stopsSeries = commit.content.series != null && commit.isAbandoned();
        commit.next.abandonedPredecessor =
            stopsSeries ? commit.sequence : commit.abandonedPredecessor;
        commit.next.abandonedSubmitMicros =
            stopsSeries ? commit.submitMicros : commit.abandonedSubmitMicros;
      }
    }
    commit.previous = null;
    commit.next = null;
    commit.chain = null;
    renumberIfResolved();
    if (index != null) {
      index.addChain(this);
    }
  }

  /** One more per answer doubles the window in each round trip. */
  void growWindow() {
    window = Math.min(MAX_WINDOW, window + 1);
  }

  /** Grows the window for a final answer. Only a contended cause calls for a slow start. */
  void recordAnswer() {
    growWindow();
    ErrorCode cause = lastError == null ? null : lastError.code();
    if (failureCount > 0 && cause != ErrorCode.CONFLICT && !RetryScheduler.isContended(cause)) {
      window = Math.max(window, RESUMED_WINDOW);
    }
  }

  void resetWindow() {
    window = 1;
  }

  /** Stops the series of {@code commit}, if it has one, and cancels its later transactions. */
  void stopSeries(PendingCommit commit) {
    TransactionSeries series = commit.content.series;
    if (series != null && !commit.isCancelled) {
      series.hasAbandoned = true;
      for (PendingCommit later = commit.next; later != null; later = later.next) {
        later.isCancelled |= series.equals(later.content.series);
      }
    }
  }

  /** All the predecessors of {@code commit} have a sequence. */
  private boolean conflictsWithPredecessor(PendingCommit commit) {
    if (streamUses == null && !commit.content.checkedStreams.isEmpty()) {
      streamUses = new StreamUses();
      for (PendingCommit earlier = commit.previous; earlier != null; earlier = earlier.previous) {
        countStreamUses(earlier, 1);
      }
    }
    return streamUses != null && streamUses.conflictsWith(commit.content);
  }

  private void countStreamUses(PendingCommit commit, int delta) {
    if (streamUses != null) {
      streamUses.countTransaction(commit.content, delta);
    }
  }

  private void renumberIfResolved() {
    if (abortedCount > 0 && inFlightCount + unresolvedCount == 0) {
      for (PendingCommit commit = head; abortedCount > 0; commit = commit.next) {
        releaseSequence(requireNonNull(commit));
      }
      sendCursor = head;
      resetWindow();
    }
  }

  private void releaseSequence(PendingCommit commit) {
    if (commit.state != State.UNSENT) {
      sequences.finishCommit(commit);
      countStreamUses(commit, -1);
      setState(commit, State.UNSENT);
    }
  }

  private void setState(PendingCommit commit, State state) {
    addToCount(commit.state, -1);
    commit.state = state;
    addToCount(state, 1);
  }

  private void addToCount(State state, int delta) {
    switch (state) {
      case IN_FLIGHT -> inFlightCount += delta;
      case UNRESOLVED -> unresolvedCount += delta;
      case ABORTED -> abortedCount += delta;
      case UNSENT -> {}
    }
  }
}
