package io.tandemlog.server.partition.commit;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.operation.CommitProtocol;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Transaction;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Sends a leader's messages of the commit protocol. The bodies are in {@link CommitProtocol}. */
final class CommitMessages {
  private static final ErrorDetail PARTLY_LOST =
      ErrorDetail.of(
          ErrorCode.HISTORY_CHANGED,
          "the transaction committed, but one of its partitions was recovered with data loss, so some of its records may be missing");

  /** The recovery timeout covers the no votes that exceed this. */
  private static final int MAX_RECENT_NO_VOTES = 1024;

  private final LoopContext context;
  private final Messenger messenger;
  private final ClusterView cluster;
  private final int partitionId;

  /** An abort ends its attempt, so only this can repeat a no vote that went to a stale route. */
  private final ArrayDeque<NoVote> recentNoVotes = new ArrayDeque<>();

  private record NoVote(int peer, TransactionId id, ErrorDetail reason, long sentNanos) {}

  CommitMessages(LoopContext context, int partitionId) {
    this.context = context;
    this.messenger = context.messenger();
    this.cluster = context.cluster();
    this.partitionId = partitionId;
  }

  void sendYesVote(int peer, Transaction unfinished, long timestamp) {
    sendYesVote(peer, unfinished, timestamp, unfinished.getPrepare().contentDigest());
  }

  void sendYesVote(int peer, TransactionId id, long timestamp, int contentDigest) {
    ByteBuf output = beginToPartition(peer, CommitProtocol.VOTE, id);
    if (output != null) {
      output.writeLong(timestamp).writeInt(contentDigest);
      messenger.end();
    }
  }

  void sendNoVote(int peer, TransactionId id, ErrorDetail reason) {
    dropOldNoVotes();
    // The copy does not retain the attempt or transaction that id may be.
    TransactionId idCopy = new TransactionId(id.getClientId(), id.getSequence());
    NoVote vote = new NoVote(peer, idCopy, reason, context.loop().getNanos());
    recentNoVotes.add(vote);
    writeNoVote(vote);
  }

  /**
   * Sends the recent no votes for {@code peer} to its new leader, whose queries can arrive before
   * the route to it.
   */
  void repeatNoVotes(int peer) {
    dropOldNoVotes();
    for (NoVote vote : recentNoVotes) {
      if (vote.peer == peer) {
        context.counters().increment("commit.no_vote_repeated");
        writeNoVote(vote);
      }
    }
  }

  void sendQuery(int peer, Transaction transaction) {
    ByteBuf output = beginToPartition(peer, CommitProtocol.QUERY, transaction);
    if (output != null) {
      output.writeLong(transaction.getSubmitMicros());
      output.writeBoolean(transaction.getPrepare().isCoordinator());
      output.writeInt(transaction.getPrepare().contentDigest());
      messenger.end();
    }
  }

  void sendPublished(int coordinator, Transaction transaction) {
    ByteBuf output = beginToPartition(coordinator, CommitProtocol.PUBLISHED, transaction);
    if (output != null) {
      Wire.writeVarint(
          output.writeLong(transaction.getSubmitMicros()), transaction.getWrites().length);
      for (PendingWrite write : transaction.getWrites()) {
        Wire.writeVarint(output, write.getStreamIndex());
        Wire.writeVarint(output, write.getOffset());
      }
      messenger.end();
    }
  }

  void sendSettled(int peer, TransactionId id) {
    if (beginToPartition(peer, CommitProtocol.SETTLED, id) != null) {
      messenger.end();
    }
  }

  /** A coordinator has no {@code offsets} if a recovery with data loss has made them unknown. */
  void sendOffsets(CommitAttempt attempt, int status, long timestamp, long[] offsets) {
    if (offsets.length == 0) {
      sendAborted(attempt, PARTLY_LOST);
      return;
    }
    ByteBuf output = beginResult(attempt, status);
    if (output != null) {
      Wire.writeVarints(output.writeLong(timestamp), offsets);
      messenger.end();
    }
  }

  void sendAborted(CommitAttempt attempt, ErrorDetail reason) {
    ByteBuf output = beginResult(attempt, CommitStatus.ABORTED);
    if (output != null) {
      reason.write(output);
      messenger.end();
    }
  }

  void sendExpired(CommitAttempt attempt) {
    if (beginResult(attempt, CommitStatus.EXPIRED) != null) {
      messenger.end();
    }
  }

  private void writeNoVote(NoVote vote) {
    ByteBuf output = beginToPartition(vote.peer, CommitProtocol.VOTE, vote.id);
    if (output != null) {
      vote.reason.write(output.writeLong(Operation.ABORT));
      messenger.end();
    }
  }

  private void dropOldNoVotes() {
    long nowNanos = context.loop().getNanos();
    while (recentNoVotes.size() >= MAX_RECENT_NO_VOTES
        || (!recentNoVotes.isEmpty()
            && nowNanos - recentNoVotes.element().sentNanos > InDoubtResolver.TIMEOUT_NANOS)) {
      recentNoVotes.remove();
    }
  }

  /** Returns null if the peer has no leader. The route reset that follows starts recovery. */
  private @Nullable ByteBuf beginToPartition(int peer, MessageType<?> type, TransactionId id) {
    int nodeId = cluster.getLeader(peer);
    if (nodeId == ClusterView.NO_NODE) {
      return null;
    }
    ByteBuf output = messenger.begin(nodeId, peer, type);
    id.writeId(output);
    Wire.writeVarint(output, partitionId);
    return output;
  }

  /** Returns null unless this is the coordinator and a gateway waits for the result. */
  private @Nullable ByteBuf beginResult(CommitAttempt attempt, int status) {
    if (!attempt.isCoordinator || attempt.gatewayNodeId == ClusterView.NO_NODE) {
      return null;
    }
    int target = MessageTargets.NODE;
    ByteBuf output = messenger.begin(attempt.gatewayNodeId, target, CommitProtocol.RESULT);
    attempt.writeId(output);
    attempt.gatewayNodeId = ClusterView.NO_NODE;
    return output.writeByte(status);
  }
}
