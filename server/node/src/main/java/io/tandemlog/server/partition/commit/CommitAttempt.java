package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Transaction;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A leader's volatile state for one unfinished transaction. Recovery can rebuild all of it, from
 * the partition's state and by asking the other partitions.
 */
final class CommitAttempt extends TransactionId implements CacheWarmer.Source {
  private static final int[] NO_PEERS = {};
  private static final ErrorDetail REUSED_ID =
      ErrorDetail.of(ErrorCode.ABORTED, "the client sent this sequence with different contents");

  /** Null until the PREPARE or FENCE is applied. */
  @Nullable Transaction transaction;

  /** The partitions that need this one's vote. */
  int[] peers = NO_PEERS;

  boolean isCoordinator;
  int gatewayNodeId = ClusterView.NO_NODE;

  long startNanos;
  long recoveryNanos;

  /** Whether a PREPARE or FENCE for the id is on its way into the log. */
  boolean isAdmitted;

  boolean isVoteSent;
  boolean isDecideLogged;
  boolean isPublicationReported;
  boolean isSettleLogged;

  PartitionSet voters = new PartitionSet();
  long highestVote;
  @Nullable ErrorDetail remoteRefusal;

  /** The content digest of the yes votes so far, unless they differ. */
  private int voteDigest;

  private boolean hasMixedDigests;

  /** For the coordinator: the participants that have published, and the offsets so far. */
  @Nullable PartitionSet publishers;

  long @Nullable [] offsets;
  private boolean hasOwnOffsets;

  /** Why this leader logged a FENCE instead of the PREPARE: a refusal, or the key's original. */
  @Nullable ErrorDetail localRefusal;

  @Nullable KeyResult original;
  boolean isKeyMismatch;
  boolean hasClaimedKey;
  long claimedKeyHash;

  CommitAttempt(TransactionId id, long nowNanos) {
    super(id);
    startNanos = nowNanos;
  }

  void addPeer(int partitionId) {
    if (!hasPeer(partitionId)) {
      peers = Arrays.copyOf(peers, peers.length + 1);
      peers[peers.length - 1] = partitionId;
    }
  }

  boolean hasPeer(int partitionId) {
    for (int peer : peers) {
      if (peer == partitionId) {
        return true;
      }
    }
    return false;
  }

  /**
   * Connects the applied PREPARE. If a vote that came before it was for another use of the id, all
   * are dropped, and recovery asks again.
   */
  void attach(Transaction prepared) {
    transaction = prepared;
    prepared.setLeaderState(this);
    Prepare prepare = prepared.getPrepare();
    peers = prepare.peers();
    isCoordinator = prepare.isCoordinator();
    boolean isOtherContent =
        highestVote > 0 && (hasMixedDigests || voteDigest != prepare.contentDigest());
    if (isOtherContent || !voters.isSubsetOf(peers)) {
      voters = new PartitionSet();
      highestVote = 0;
      remoteRefusal = null;
    }
  }

  /**
   * Returns whether the applied PREPARE excludes the partition, which then has other content under
   * this id.
   */
  boolean isForeignPartition(int partitionId) {
    return transaction != null && Arrays.binarySearch(peers, partitionId) < 0;
  }

  void detach() {
    if (transaction != null) {
      transaction.setLeaderState(null);
    }
  }

  void addYesVote(int partitionId, long vote, int contentDigest) {
    if (transaction != null && contentDigest != transaction.getPrepare().contentDigest()) {
      addNoVote(partitionId, REUSED_ID);
      return;
    }
    hasMixedDigests |= highestVote > 0 && contentDigest != voteDigest;
    voteDigest = contentDigest;
    voters.add(partitionId);
    highestVote = Math.max(highestVote, vote);
  }

  void addNoVote(int partitionId, ErrorDetail refusal) {
    voters.add(partitionId);
    if (remoteRefusal == null || !refusal.code().isRetryable()) {
      remoteRefusal = refusal;
    }
  }

  /** Returns the combined vote of all peers, or {@link Transaction#UNDECIDED}. */
  long getRemoteVote() {
    if (remoteRefusal != null) {
      return Operation.ABORT;
    }
    return voters.size() >= peers.length ? highestVote : Transaction.UNDECIDED;
  }

  /**
   * Returns the yes vote that the peers need, or {@link Transaction#UNDECIDED} if none is ready.
   */
  long getOutgoingVote(Transaction prepared) {
    if (prepared.isWaiting()) {
      return Transaction.UNDECIDED;
    }
    if (prepared.isDecided() || peers.length == 1) {
      return prepared.getOrderTimestamp();
    }
    long remoteVote = getRemoteVote();
    return remoteVote > 0
        ? Math.max(remoteVote, prepared.getOrderTimestamp())
        : Transaction.UNDECIDED;
  }

  boolean hasPublished(int partitionId) {
    return publishers != null && publishers.contains(partitionId);
  }

  boolean haveAllPeersPublished() {
    return publishers != null && publishers.size() >= peers.length;
  }

  /**
   * Returns the coordinator's result offsets, with those of its own streams once they are
   * published.
   */
  long[] collectOffsets(Transaction prepared) {
    offsets = offsets != null ? offsets : new long[prepared.getPrepare().streamCount()];
    if (!hasOwnOffsets && prepared.isPublished()) {
      hasOwnOffsets = true;
      for (PendingWrite write : prepared.getWrites()) {
        offsets[write.getStreamIndex()] = write.getOffset();
      }
    }
    return offsets;
  }

  @Override
  public void addReferences(CacheWarmer warmer) {
    warmer.addLeaf(transaction);

    warmer.addLeaf(voters);
    warmer.addLeaf(offsets);
  }
}
