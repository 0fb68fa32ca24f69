package io.tandemlog.client;

import io.tandemlog.client.PendingCommit.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;

/**
 * The chains that wait for an outage, indexed so that no step visits all their transactions. A
 * chain must be removed while its transactions change. Runs on the loop.
 */
final class OutageChains {
  private static final Comparator<PendingCommit> NEWEST_FIRST =
      Comparator.comparingLong(commit -> -commit.ordinal);

  private final TreeSet<PendingCommit> tails = new TreeSet<>(NEWEST_FIRST);
  private long bufferBytes;

  /** Returns what their transactions are charged against the submission buffer. */
  long getBufferBytes() {
    return bufferBytes;
  }

  void addChain(SenderChain chain) {
    chain.outageChains = this;
    bufferBytes += chain.getBufferBytes();
    if (chain.getTail() != null) {
      tails.add(chain.getTail());
    }
  }

  void removeChain(SenderChain chain) {
    chain.outageChains = null;
    bufferBytes -= chain.getBufferBytes();
    if (chain.getTail() != null) {
      tails.remove(chain.getTail());
    }
  }

  /**
   * Returns the newest unsent transactions that free {@code excessBytes}, oldest first. The oldest
   * unsent one is never among them.
   */
  List<PendingCommit> listNewestUnsent(long excessBytes) {
    List<PendingCommit> selected = new ArrayList<>();
    // The predecessors of the selected transactions, and the newest tail that is not selected.
    PriorityQueue<PendingCommit> candidates = new PriorityQueue<>(NEWEST_FIRST);
    Iterator<PendingCommit> remainingTails = tails.iterator();
    if (excessBytes > 0) {
      takeNextTail(remainingTails, candidates);
    }
    for (long remainingBytes = excessBytes; remainingBytes > 0 && !candidates.isEmpty(); ) {
      PendingCommit commit = candidates.remove();
      if (commit.next == null) {
        takeNextTail(remainingTails, candidates);
      }
      if (commit.previous != null && commit.previous.state == State.UNSENT) {
        candidates.add(commit.previous);
      }
      if (!candidates.isEmpty()) {
        selected.add(commit);
        remainingBytes -= commit.content.getBufferBytes();
      }
    }
    Collections.reverse(selected);
    return selected;
  }

  private static void takeNextTail(
      Iterator<PendingCommit> remainingTails, PriorityQueue<PendingCommit> candidates) {
    while (remainingTails.hasNext()) {
      PendingCommit tail = remainingTails.next();
      if (tail.state == State.UNSENT) {
        candidates.add(tail);
        return;
      }
    }
  }
}
