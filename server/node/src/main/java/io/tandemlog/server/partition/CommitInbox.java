package io.tandemlog.server.partition;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.LoopScheduler;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.Phase;
import io.tandemlog.server.messages.operation.CommitProtocol;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.VoteMessage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects a cycle's PREPAREs and votes for all partitions, and handles them in order, in batches
 * whose state is prefetched together. One partition alone gets too few for that.
 */
final class CommitInbox {
  private static final int MAX_MESSAGE_COUNT = 64;

  /** The copies stay in the processor's cache. A larger payload is handled without a copy. */
  private static final int MAX_PAYLOAD_BYTES = 32 << 10;

  private final PartitionHost host;
  private final LeaderRouter router;
  private final LoopScheduler.Task handleTask;
  private final Message[] messages = new Message[MAX_MESSAGE_COUNT];
  private int messageCount;
  private @Nullable ByteBuf payloads;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  /** A PREPARE or a vote. */
  private static final class Message {
    int sourceNodeId;
    int partitionId;
    @Nullable Prepare prepare;
    long seenTimestamp;
    @Nullable VoteMessage vote;
  }

  CommitInbox(PartitionHost host, LeaderRouter router) {
    this.host = host;
    this.router = router;
    handleTask = host.context.scheduler().createTask(Phase.HANDLE, this::handleMessages);
    Arrays.setAll(messages, _ -> new Message());
  }

  void registerHandlers() {
    Messenger messenger = host.context.messenger();
    messenger.register(CommitProtocol.PREPARE, this::onPrepare);
    messenger.register(
        CommitProtocol.VOTE,
        (sourceNodeId, partitionId, vote) -> addMessage(sourceNodeId, partitionId).vote = vote);
  }

  private void onPrepare(int sourceNodeId, int partitionId, CommitProtocol.PrepareView view) {
    Prepare prepare = view.getPrepare();
    if (prepare.payloadBytes
        > MAX_PAYLOAD_BYTES - (payloads == null ? 0 : payloads.writerIndex())) {
      handleMessages();
    }
    if (prepare.payloadBytes > MAX_PAYLOAD_BYTES) {
      handlePrepare(sourceNodeId, partitionId, prepare, view.getSeenTimestamp(), view.getPayload());
      return;
    }
    Message message = addMessage(sourceNodeId, partitionId);
    message.prepare = prepare;
    message.seenTimestamp = view.getSeenTimestamp();
    if (payloads == null) {
      payloads = host.context.loop().getAllocator().buffer(MAX_PAYLOAD_BYTES);
    }
    payloads.writeBytes(view.getPayload());
  }

  private Message addMessage(int sourceNodeId, int partitionId) {
    if (messageCount == MAX_MESSAGE_COUNT) {
      handleMessages();
    }
    handleTask.markReady();
    Message message = messages[messageCount++];
    message.sourceNodeId = sourceNodeId;
    message.partitionId = partitionId;
    return message;
  }

  private void handleMessages() {
    prefetchState();
    int payloadIndex = 0;
    for (int i = 0; i < messageCount; i++) {
      Message message = messages[i];
      Prepare prepare = message.prepare;
      if (prepare != null) {
        ByteBuf payload =
            requireNonNull(payloads).setIndex(payloadIndex, payloadIndex + prepare.payloadBytes);
        payloadIndex += prepare.payloadBytes;
        handlePrepare(
            message.sourceNodeId, message.partitionId, prepare, message.seenTimestamp, payload);
      } else {
        handleVote(message.sourceNodeId, message.partitionId, requireNonNull(message.vote));
      }
      message.prepare = null;
      message.vote = null;
    }
    messageCount = 0;
    if (payloads != null) {
      payloads.release();
      payloads = null;
    }
  }

  private void handlePrepare(
      int sourceNodeId, int partitionId, Prepare prepare, long seenTimestamp, ByteBuf payload) {
    PartitionLeader leader = router.findLeader(sourceNodeId, partitionId);
    if (leader != null) {
      leader.getCommits().onPrepare(sourceNodeId, prepare, seenTimestamp, payload);
    }
  }

  private void handleVote(int sourceNodeId, int partitionId, VoteMessage vote) {
    PartitionLeader leader = router.findLeader(sourceNodeId, partitionId);
    if (leader != null) {
      leader.getCommits().onVote(vote);
    }
  }

  private void prefetchState() {
    for (int i = 0; i < messageCount; i++) {
      Message message = messages[i];
      PartitionLeader leader = host.findLeader(message.partitionId);
      if (leader != null && message.prepare != null) {
        leader.getCommits().prefetchPrepare(message.prepare);
      } else if (leader != null) {
        leader.getCommits().prefetchVote(requireNonNull(message.vote));
      }
    }
    for (int i = 0; i < messageCount; i++) {
      Prepare prepare = messages[i].prepare;
      PartitionLeader leader = host.findLeader(messages[i].partitionId);
      if (prepare != null && leader != null) {
        checksum += leader.getCommits().prefetchClient(prepare.clientId);
      }
    }
    host.leaderServices.prefetcher().loadWithWrites();
  }
}
