package io.tandemlog.server.gateway.follow;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.messages.StreamName;
import org.jspecify.annotations.Nullable;

/**
 * One loop's interest in a stream, shared by all its follows of that stream. Its fields are sized
 * to fit 32 bytes; a cluster has at most 16,384 partitions.
 */
final class Subscription extends StreamName implements CacheWarmer.Source {
  static final long UNKNOWN_TAIL = -1;

  final short partitionId;
  long tailOffset = UNKNOWN_TAIL;
  boolean isDeleted;
  @Nullable Follow firstFollow;

  /** The low bits of the highest epoch that a replica has reported for the stream. */
  byte epoch;

  Subscription(StreamName name, int partitionId) {
    super(name);
    this.partitionId = (short) partitionId;
  }

  void link(Follow follow) {
    follow.subscription = this;
    follow.next = firstFollow;
    if (firstFollow != null) {
      firstFollow.previous = follow;
    }
    firstFollow = follow;
  }

  void unlink(Follow follow) {
    if (follow.previous == null) {
      firstFollow = follow.next;
    } else {
      follow.previous.next = follow.next;
    }
    if (follow.next != null) {
      follow.next.previous = follow.previous;
    }
    follow.subscription = null;
    follow.previous = null;
    follow.next = null;
  }

  boolean isEnded() {
    return firstFollow == null;
  }

  /**
   * Returns false if a message with {@code reportedEpoch} is from a history that has been replaced.
   * A newer epoch ends the follows that have opened.
   */
  boolean acceptEpoch(int reportedEpoch) {
    byte distance = (byte) (reportedEpoch - epoch);
    if (distance < 0 && tailOffset != UNKNOWN_TAIL) {
      return false;
    }
    if (distance != 0) {
      epoch = (byte) reportedEpoch;
      discardHistory();
    }
    return true;
  }

  /** Records what a replica reported. On a change it advances every follow, and returns true. */
  boolean updateTail(long nextOffset, boolean isNowDeleted) {
    if (nextOffset > tailOffset || (isNowDeleted && !isDeleted)) {
      tailOffset = Math.max(tailOffset, nextOffset);
      isDeleted |= isNowDeleted;
      advanceFollows();
      return true;
    }
    return false;
  }

  /** Forgets the stream's state, and ends the follows that have opened. */
  void discardHistory() {
    tailOffset = UNKNOWN_TAIL;
    isDeleted = false;
    Follow follow = firstFollow;
    while (follow != null) {
      Follow next = follow.next;
      if (follow.getPhase() != Follow.Phase.OPENING) {
        follow.owner.endWithHistoryChange(follow, this);
      }
      follow = next;
    }
  }

  void endFollows(ErrorDetail error) {
    while (firstFollow != null) {
      firstFollow.owner.end(firstFollow, error);
    }
  }

  void advanceFollows() {
    Follow follow = firstFollow;
    while (follow != null) {
      Follow next = follow.next; // A follow that ends unlinks itself.
      follow.owner.advanceFollow(follow);
      follow = next;
    }
  }

  @Override
  public void addReferences(CacheWarmer warmer) {
    warmer.addLeaf(getBytes());
    warmer.addLeaf(firstFollow);
  }
}
