package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The senders that wait for the transactions which the client has dropped. A dropped transaction
 * stores its own position, so a stopped sender takes constant memory.
 *
 * <p>The loop decides the order. Application threads only refuse new transactions at the call.
 */
final class StoppedSenders {
  private final Map<String, Gap> gaps = new ConcurrentHashMap<>();

  /** The dropped transactions of one sender. They follow all the transactions of its chain. */
  static final class Gap {
    // The range of their indexes. The loop owns both.
    private long firstIndex;
    private long endIndex;

    /** How many of them no call has committed again. */
    private final AtomicLong missingCount = new AtomicLong();

    /** Whether its removal has been posted to the loop. */
    private volatile boolean isDiscarded;
  }

  /** The position of a dropped transaction in its sender's order. */
  record GapPosition(Gap gap, long index) {
    /** Records that a call has posted the transaction to the loop again. */
    void markResubmitted() {
      gap.missingCount.decrementAndGet();
    }
  }

  static ErrorDetail createRefusal(String sender) {
    String message =
        "sender \""
            + sender
            + "\" waits for earlier transactions that the client has dropped; commit those again"
            + " in their order, or call discardFailed";
    return new ErrorDetail(
        ErrorCode.ABORTED, message, sender, TandemException.STOPPED_SENDER_CONDITION, 0);
  }

  /**
   * Returns whether a call must be refused. May be called from any thread.
   *
   * @param position that of the transaction's previous submission, or null if that was not dropped
   */
  boolean refusesCall(EncodedTransaction content, @Nullable GapPosition position) {
    Gap gap = findGap(content);
    return gap != null
        && !gap.isDiscarded
        && gap.missingCount.get() > 0
        && (position == null || !position.gap.equals(gap));
  }

  /** Returns whether {@code commit} may enter its chain. Otherwise it counts as dropped. */
  boolean tryAdmit(PendingCommit commit) {
    Gap gap = findGap(commit.content);
    if (gap == null) {
      return true;
    }
    GapPosition position = commit.gapPosition;
    if (position == null || !position.gap.equals(gap)) {
      // Its call was accepted before the drop, so it keeps its position as the others do.
      if (commit.content.keepsPosition()) {
        addToGap(commit, gap, gap.endIndex++);
      }
      return false;
    } else if (position.index != gap.firstIndex) {
      addToGap(commit, gap, position.index);
      return false;
    }
    commit.gapPosition = null;
    if (++gap.firstIndex == gap.endIndex) {
      gaps.remove(commit.content.sender);
    }
    return true;
  }

  /** Records the drop of {@code commit}. The drops of its successors must be recorded already. */
  void recordDrop(PendingCommit commit) {
    if (commit.content.keepsPosition()) {
      Gap gap = gaps.computeIfAbsent(commit.content.sender, unused -> new Gap());
      addToGap(commit, gap, --gap.firstIndex);
    }
  }

  /**
   * Stops the sender again if {@code commit} was dropped and discarded before the loop got a call
   * that has joined it. That call is later than the discard, and fails too.
   */
  void restoreDiscardedDrop(PendingCommit commit) {
    GapPosition position = commit.gapPosition;
    if (position != null && !position.gap.equals(findGap(commit.content))) {
      Gap gap = gaps.computeIfAbsent(commit.content.sender, unused -> new Gap());
      addToGap(commit, gap, gap.endIndex++);
    }
  }

  /**
   * May be called from any thread. Earlier calls that have not reached the loop keep their order,
   * so {@code loopQueue} must be the queue that carries them.
   */
  void discardGap(String sender, Consumer<Runnable> loopQueue) {
    Gap gap = gaps.get(sender);
    if (gap != null) {
      loopQueue.accept(() -> gaps.remove(sender, gap));
      gap.isDiscarded = true;
    }
  }

  private @Nullable Gap findGap(EncodedTransaction content) {
    return gaps.isEmpty() || !content.isOrdered ? null : gaps.get(content.sender);
  }

  private static void addToGap(PendingCommit commit, Gap gap, long index) {
    commit.gapPosition = new GapPosition(gap, index);
    gap.missingCount.incrementAndGet();
  }
}
