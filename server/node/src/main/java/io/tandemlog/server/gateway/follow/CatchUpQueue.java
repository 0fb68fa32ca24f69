package io.tandemlog.server.gateway.follow;

import java.util.ArrayDeque;

/**
 * One connection's follows that wait for a fetch. Urgent follows go first, but get only half of the
 * bytes while others wait. See {@code journal/catch-up-convergence.md}.
 */
final class CatchUpQueue {
  private static final int CONNECTION_BUDGET_BYTES = 3 << 20;

  final ConnectionFollows owner;

  /** Decides how many fetches fit the budget, and so the disk's queue depth. */
  int estimatedRecordBytes = CatchUpScheduler.MIN_FETCH_BYTES;

  int outstandingBytes;
  boolean isActive;
  private ArrayDeque<Follow> urgentFollows = new ArrayDeque<>(0);
  private ArrayDeque<Follow> otherFollows = new ArrayDeque<>(0);
  private int endedCount;

  /** How many more bytes the urgent follows have fetched than the others, while those waited. */
  private int urgentSurplusBytes;

  CatchUpQueue(ConnectionFollows owner) {
    this.owner = owner;
  }

  void add(Follow follow, boolean isUrgent) {
    (isUrgent ? urgentFollows : otherFollows).add(follow);
  }

  boolean canFetch() {
    return !getNextFollows().isEmpty()
        && outstandingBytes < Math.min(CONNECTION_BUDGET_BYTES, owner.getAvailableCatchUpBytes());
  }

  boolean isUrgentTurn() {
    return !urgentFollows.isEmpty()
        && (otherFollows.isEmpty() || urgentSurplusBytes < CONNECTION_BUDGET_BYTES);
  }

  Follow peekFollow() {
    return getNextFollows().element();
  }

  /** Moves the next follow behind all others. */
  void skipFollow() {
    otherFollows.add(getNextFollows().remove());
  }

  /** Removes the next follow, which may have ended. */
  Follow takeFollow() {
    Follow follow = getNextFollows().remove();
    endedCount -= follow.getPhase() == Follow.Phase.ENDED ? 1 : 0;
    if (urgentFollows.isEmpty() && otherFollows.isEmpty()) {
      shrinkQueues();
    }
    return follow;
  }

  void recordFetch(int maxBytes, boolean isUrgent) {
    outstandingBytes += maxBytes;
    int surplusBytes = urgentSurplusBytes + (isUrgent ? maxBytes : -maxBytes);
    urgentSurplusBytes = otherFollows.isEmpty() ? 0 : Math.max(0, surplusBytes);
  }

  /** Records that a waiting follow has ended. They are removed once they are the majority. */
  void onFollowEnded() {
    if (++endedCount > (urgentFollows.size() + otherFollows.size()) / 2) {
      urgentFollows.removeIf(follow -> follow.getPhase() == Follow.Phase.ENDED);
      otherFollows.removeIf(follow -> follow.getPhase() == Follow.Phase.ENDED);
      endedCount = 0;
      shrinkQueues();
    }
  }

  private ArrayDeque<Follow> getNextFollows() {
    return isUrgentTurn() ? urgentFollows : otherFollows;
  }

  /** An {@code ArrayDeque} never shrinks by itself. */
  private void shrinkQueues() {
    urgentFollows = new ArrayDeque<>(urgentFollows);
    otherFollows = new ArrayDeque<>(otherFollows);
  }
}
