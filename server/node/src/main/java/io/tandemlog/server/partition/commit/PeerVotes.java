package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.PartitionMap;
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

  /** The votes of a transaction without peers. It never changes. */
  static final PeerVotes NONE = new PeerVotes(new int[0]);

  /** Ascending. Each is a partition id, above its flags. */
  private final int[] peers;

  private long highestVote;
  private int lowestRecoveryNumber = Integer.MAX_VALUE;
  private int highestRecoveryNumber;
  private int highestEpoch;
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

  /** {@code epoch} is the number of the last recovery that may have changed {@code vote}. */
  void addVote(int index, Vote vote, int epoch) {
    lowestRecoveryNumber = Math.min(lowestRecoveryNumber, vote.recoveryNumber());
    highestRecoveryNumber = Math.max(highestRecoveryNumber, vote.recoveryNumber());
    highestEpoch = Math.max(highestEpoch, epoch);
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

  /**
   * Returns whether a vote is {@link Vote#MIXED}, or the votes were logged under different numbers
   * and a participant was recovered after the first.
   */
  boolean isMixedWith(int ownRecoveryNumber, int ownEpoch) {
    int lowestNumber = Math.min(lowestRecoveryNumber, ownRecoveryNumber);
    return Math.max(highestRecoveryNumber, ownRecoveryNumber) > lowestNumber
        && Math.max(highestEpoch, ownEpoch) > lowestNumber;
  }

  boolean hasPeerOutside(PartitionMap partitions) {
    for (int i = 0; i < peers.length; i++) {
      if (!partitions.containsId(getPartition(i))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns no votes from {@code newPeers}. The offsets of a retired peer count for its successors.
   */
  PeerVotes withPeers(int[] newPeers, PartitionMap partitions) {
    boolean hasRetiredOffsets = true;
    for (int i = 0; i < peers.length; i++) {
      hasRetiredOffsets &= partitions.containsId(getPartition(i)) || hasAnyFlag(i, SENT_OFFSETS);
    }
    PeerVotes votes = new PeerVotes(newPeers);
    for (int i = 0; i < votes.getCount(); i++) {
      int index = findIndex(votes.getPartition(i));
      if (index < 0 ? hasRetiredOffsets : hasAnyFlag(index, SENT_OFFSETS)) {
        votes.setFlag(i, SENT_OFFSETS);
      }
    }
    return votes;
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
    lowestRecoveryNumber = Integer.MAX_VALUE;
    highestRecoveryNumber = 0;
    highestEpoch = 0;
    abortReason = null;
  }
}
