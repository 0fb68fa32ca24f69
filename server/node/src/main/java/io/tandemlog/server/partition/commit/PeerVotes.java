package io.tandemlog.server.partition.commit;

import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.Vote;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a leader has heard from the other partitions of one transaction. */
final class PeerVotes {
  static final int VOTED = 1;
  static final int VOTED_NO = 2;
  static final int SENT_OFFSETS = 4;

  /** The peer has reported its result as durable. */
  static final int DURABLE = 8;

  private static final int FLAG_BITS = 4;
  private static final int NO_NUMBER = -2;

  /** The votes of a transaction without peers. It never changes. */
  static final PeerVotes NONE = new PeerVotes(new int[0]);

  /** Ascending. Each is a partition id, above its flags. */
  private final int[] peers;

  private long highestVote;
  private int commonRecoveryNumber = NO_NUMBER;
  private @Nullable AbortReason abortReason;

  /** Takes ownership of {@code partitionIds}, which must be ascending. */
  PeerVotes(int[] partitionIds) {
    peers = partitionIds;
    for (int i = 0; i < peers.length; i++) {
      peers[i] <<= FLAG_BITS;
    }
  }

  int getCount() {
    return peers.length;
  }

  int getPartition(int index) {
    return peers[index] >> FLAG_BITS;
  }

  long[] listPartitions() {
    long[] partitionIds = new long[peers.length];
    Arrays.setAll(partitionIds, this::getPartition);
    return partitionIds;
  }

  /** Returns the peer's index, or -1 if the partition is not a peer. */
  int findIndex(int partitionId) {
    int index = Arrays.binarySearch(peers, partitionId << FLAG_BITS);
    index = index < 0 ? -1 - index : index;
    return index < peers.length && getPartition(index) == partitionId ? index : -1;
  }

  boolean hasAnyFlag(int index, int flags) {
    return (peers[index] & flags) != 0;
  }

  /** Returns whether each peer has at least one of {@code flags}. */
  boolean allHaveAnyFlag(int flags) {
    for (int peer : peers) {
      if ((peer & flags) == 0) {
        return false;
      }
    }
    return true;
  }

  void setFlag(int index, int flag) {
    peers[index] |= flag;
  }

  void addVote(int index, Vote vote) {
    boolean isCommon =
        commonRecoveryNumber == NO_NUMBER || commonRecoveryNumber == vote.recoveryNumber();
    commonRecoveryNumber = isCommon ? vote.recoveryNumber() : Vote.MIXED;
    highestVote = Math.max(highestVote, vote.value());
    peers[index] |= vote.value() == Vote.ABORT ? VOTED | VOTED_NO : VOTED;
    if (vote.value() == Vote.ABORT && (abortReason == null || vote.reason().isFinal())) {
      abortReason = vote.reason();
    }
  }

  /** Returns the reason of a no vote, or null if there is none. */
  @Nullable AbortReason getAbortReason() {
    return abortReason;
  }

  long getHighestVote() {
    return highestVote;
  }

  /** Returns whether a vote was logged under another number than {@code recoveryNumber}. */
  boolean isMixedWith(int recoveryNumber) {
    return commonRecoveryNumber != NO_NUMBER && commonRecoveryNumber != recoveryNumber;
  }

  void discardOffsets() {
    for (int i = 0; i < peers.length; i++) {
      peers[i] &= ~SENT_OFFSETS;
    }
  }

  /** Discards all but the offsets. */
  void discardVotes() {
    for (int i = 0; i < peers.length; i++) {
      peers[i] &= ~(VOTED | VOTED_NO | DURABLE);
    }
    highestVote = 0;
    commonRecoveryNumber = NO_NUMBER;
    abortReason = null;
  }
}
