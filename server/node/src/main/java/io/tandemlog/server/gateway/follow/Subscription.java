package io.tandemlog.server.gateway.follow;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.messages.FollowMessages.Tail;
import io.tandemlog.server.messages.StreamName;
import org.jspecify.annotations.Nullable;

/**
 * One loop's interest in a stream, shared by all its follows of that stream. Its fields are sized
 * to fit 32 bytes; a cluster has at most 16,384 partitions.
 *
 * <p>A follow that has missed a push can take no later one until it has fetched. It is
 * <em>suspended</em> until its credit, its position or its phase changes, and a new record does not
 * visit it. The list has the suspended follows last, and the first follow's {@code previous} is the
 * last follow.
 */
final class Subscription extends StreamName implements CacheWarmer.Source {
  static final long UNKNOWN_TAIL = -1;

  /** The {@code tailState} after a report of records, which precedes any close at its offset. */
  private static final byte APPENDED = -2;

  private static final byte DELETED = -1;
  private static final int EXPIRED_BIT = 1;
  private static final int CLOSED_BIT = 2;
  private static final int VERSION_MASK = 0x7F;

  final short partitionId;
  long tailOffset = UNKNOWN_TAIL;

  /**
   * {@link #APPENDED}, {@link #DELETED} or the latest version at {@code tailOffset}: the low bits
   * of twice the close version, plus 1 after an expiry. That number only rises while no record is
   * added.
   */
  private byte tailState = APPENDED;

  @Nullable Follow firstFollow;

  /** The low bits of the highest epoch that a replica has reported for the stream. */
  byte epoch;

  Subscription(StreamName name, int partitionId) {
    super(name);
    this.partitionId = (short) partitionId;
  }

  void link(Follow follow) {
    follow.subscription = this;
    insertFirst(follow);
  }

  void unlink(Follow follow) {
    remove(follow);
    follow.subscription = null;
  }

  /** Makes new records visit {@code follow} again. */
  void resumeFollow(Follow follow) {
    if (follow.isSuspended()) {
      follow.setSuspended(false);
      remove(follow);
      insertFirst(follow);
    }
  }

  /** Suspends the follows that have not taken the pushes below {@code nextOffset}. */
  void suspendFollowsBelow(long nextOffset, Counters counters) {
    Follow follow = firstFollow;
    while (follow != null && !follow.isSuspended()) {
      Follow next = follow.next;
      // Only advanceFollows queues a follow that has stayed idle for lack of a leader.
      boolean awaitsLeader = follow.getPhase() == Follow.Phase.IDLE && follow.hasCredit();
      if (follow.nextOffset < nextOffset && !awaitsLeader) {
        follow.setSuspended(true);
        remove(follow);
        insertLast(follow);
        counters.increment("follow.missed_push");
      }
      follow = next;
    }
  }

  boolean isEnded() {
    return firstFollow == null;
  }

  /**
   * Returns false if a message with {@code reportedEpoch} is from a history that has been replaced.
   * After a newer epoch the follows open again, so that the leader checks their positions.
   */
  boolean acceptEpoch(int reportedEpoch) {
    byte distance = (byte) (reportedEpoch - epoch);
    if (distance < 0 && tailOffset != UNKNOWN_TAIL) {
      return false;
    }
    if (distance != 0) {
      epoch = (byte) reportedEpoch;
      discardHistory(
          ErrorDetail.of(
              ErrorCode.UNAVAILABLE, "a recovery may have changed stream \"" + this + "\""));
    }
    return true;
  }

  boolean isDeleted() {
    return tailState == DELETED;
  }

  boolean isClosed() {
    return tailState > 0 && (tailState & CLOSED_BIT) != 0;
  }

  boolean isExpired() {
    return tailState > 0 && (tailState & EXPIRED_BIT) != 0;
  }

  /** Records what a leader reported. On a change it advances the follows, and returns true. */
  boolean updateTail(Tail tail) {
    int version = 2 * tail.closeVersion() + (tail.isExpired() ? EXPIRED_BIT : 0);
    return updateTail(
        tail.nextOffset(), tail.isDeleted() ? DELETED : (byte) (version & VERSION_MASK));
  }

  /** Records the tail that came with records. The leader reports a close separately. */
  void updateTail(long nextOffset, boolean isDeleted) {
    updateTail(nextOffset, isDeleted ? DELETED : APPENDED);
  }

  /** A closed stream opens again when it expires, and reports can overtake each other. */
  private boolean updateTail(long nextOffset, byte newState) {
    if (nextOffset > tailOffset
        || (!isDeleted()
            && (newState == DELETED || (nextOffset == tailOffset && isLaterVersion(newState))))) {
      tailOffset = Math.max(tailOffset, nextOffset);
      tailState = isDeleted() ? DELETED : newState;
      advanceFollows();
      return true;
    }
    return false;
  }

  private boolean isLaterVersion(byte newState) {
    // The shift makes the distance between two numbers of 7 bits signed.
    return newState != APPENDED
        && (tailState == APPENDED || (byte) ((newState - tailState) << 1) > 0);
  }

  /** Forgets the stream's state, and ends the follows that have opened. */
  void discardHistory(ErrorDetail error) {
    tailOffset = UNKNOWN_TAIL;
    tailState = APPENDED;
    Follow follow = firstFollow;
    while (follow != null) {
      Follow next = follow.next;
      if (follow.getPhase() != Follow.Phase.OPENING) {
        follow.owner.end(follow, error);
      }
      follow = next;
    }
  }

  void endFollows(ErrorDetail error) {
    while (firstFollow != null) {
      firstFollow.owner.end(firstFollow, error);
    }
  }

  /** Advances the follows that are not suspended, and all follows of a deleted stream. */
  void advanceFollows() {
    Follow follow = firstFollow;
    while (follow != null && (isDeleted() || !follow.isSuspended())) {
      Follow next = follow.next; // A follow that ends unlinks itself.
      follow.owner.advanceFollow(follow);
      follow = next;
    }
  }

  private void insertFirst(Follow follow) {
    follow.next = firstFollow;
    follow.previous = firstFollow == null ? follow : firstFollow.previous;
    if (firstFollow != null) {
      firstFollow.previous = follow;
    }
    firstFollow = follow;
  }

  private void insertLast(Follow follow) {
    if (firstFollow == null) {
      insertFirst(follow);
    } else {
      follow.previous = firstFollow.previous;
      requireNonNull(follow.previous).next = follow;
      firstFollow.previous = follow;
    }
  }

  private void remove(Follow follow) {
    Follow previous = requireNonNull(follow.previous);
    if (previous.next == null) {
      firstFollow = follow.next;
    } else {
      previous.next = follow.next;
    }
    Follow successor = follow.next != null ? follow.next : firstFollow;
    if (successor != null) {
      successor.previous = previous;
    }
    follow.previous = null;
    follow.next = null;
  }

  @Override
  public long loadReferences() {
    return (long) getBytes().length
        + (firstFollow == null ? 0 : firstFollow.id + firstFollow.byteCredit);
  }
}
