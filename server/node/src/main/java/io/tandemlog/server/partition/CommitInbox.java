package io.tandemlog.server.partition;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.DeferredTask;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.operation.CommitProtocol;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.VoteMessage;
import io.tandemlog.server.partition.commit.AttemptPrefetcher;
import io.tandemlog.server.partition.state.StreamCache;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the PREPAREs and the votes for one loop's partitions, and handles them in batches whose
 * state is prefetched together. One partition alone gets too few for that. A PREPARE can overtake a
 * vote.
 */
final class CommitInbox implements Messenger.Listener {
  private final PartitionHost host;
  private final LeaderRouter router;
  private final DeferredTask handleTask;

  /** The buffers of the queued PREPAREs. Consecutive ones share a reference. */
  private final List<ByteBuf> retainedBuffers = new ArrayList<>();

  // Each batch gets a new list, because G1 executes a memory fence for a store into an old one.
  private List<QueuedPrepare> prepares = new ArrayList<>();
  private List<QueuedVote> votes = new ArrayList<>();

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  /** The payload starts at {@code payloadIndex} of the {@code buffer} in which it arrived. */
  private record QueuedPrepare(
      int sourceNodeId,
      int replyLoopIndex,
      int partitionId,
      Prepare prepare,
      long seenTimestamp,
      long tokenVersion,
      @Nullable ErrorDetail refusal,
      ByteBuf buffer,
      int payloadIndex) {}

  private record QueuedVote(int sourceNodeId, int partitionId, VoteMessage message) {}

  CommitInbox(PartitionHost host, LeaderRouter router) {
    this.host = host;
    this.router = router;
    handleTask = new DeferredTask(host.context.loop(), this::handleMessages);
  }

  void registerHandlers() {
    Messenger messenger = host.context.messenger();
    messenger.register(CommitProtocol.VOTE, this::addVote);
    messenger.register(CommitProtocol.PREPARE, this::addPrepare);
    messenger.addListener(this);
  }

  /** The recovery that a reset starts must find the PREPAREs that arrived before it. */
  @Override
  public void onPeerReset(int nodeId) {
    handlePrepares();
  }

  @SuppressWarnings("ReferenceEquality")
  private void addPrepare(int sourceNodeId, int partitionId, CommitProtocol.PrepareView view) {
    ByteBuf payload = view.getPayload();
    if (retainedBuffers.isEmpty() || retainedBuffers.getLast() != payload) {
      retainedBuffers.add(payload.retain());
    }
    prepares.add(
        new QueuedPrepare(
            sourceNodeId,
            view.getReplyLoopIndex(),
            partitionId,
            view.getPrepare(),
            view.getSeenTimestamp(),
            view.getTokenVersion(),
            view.getRefusal(),
            payload,
            payload.readerIndex()));
    if (prepares.size() == AttemptPrefetcher.BATCH_SIZE) {
      handlePrepares();
    } else {
      handleTask.markReady();
    }
  }

  private void addVote(int sourceNodeId, int partitionId, VoteMessage message) {
    votes.add(new QueuedVote(sourceNodeId, partitionId, message));
    if (votes.size() == AttemptPrefetcher.BATCH_SIZE) {
      handleMessages();
    } else {
      handleTask.markReady();
    }
  }

  /** A query that overtook its PREPARE would fence the transaction. */
  private void handleMessages() {
    handlePrepares();
    handleVotes();
  }

  private void handlePrepares() {
    if (prepares.isEmpty()) {
      return;
    }
    List<QueuedPrepare> batch = prepares;
    prepares = new ArrayList<>(AttemptPrefetcher.BATCH_SIZE);
    prefetchPrepares(batch);
    for (QueuedPrepare queued : batch) {
      PartitionLeader leader = router.findLeader(queued.sourceNodeId, queued.partitionId);
      if (leader != null) {
        ByteBuf buffer = queued.buffer;
        int readerIndex = buffer.readerIndex();
        int writerIndex = buffer.writerIndex();
        buffer.setIndex(queued.payloadIndex, queued.payloadIndex + queued.prepare.payloadBytes);
        leader
            .getCommits()
            .onPrepare(
                queued.sourceNodeId,
                queued.replyLoopIndex,
                queued.prepare,
                queued.seenTimestamp,
                queued.tokenVersion,
                queued.refusal,
                buffer);
        buffer.setIndex(readerIndex, writerIndex);
      }
    }
    retainedBuffers.forEach(ByteBuf::release);
    retainedBuffers.clear();
  }

  private void prefetchPrepares(List<QueuedPrepare> batch) {
    StreamCache[] caches = new StreamCache[batch.size()];
    int[] nameHashes = new int[batch.size()];
    int count = 0;
    for (QueuedPrepare queued : batch) {
      PartitionLeader leader = host.findLeader(queued.partitionId);
      if (leader != null) {
        checksum += leader.getCommits().prefetchPrepare(queued.prepare);
        caches[count] = leader.getStreams();
        nameHashes[count++] = queued.prepare.getFirstNameHash();
      }
    }
    // Only the iterations of a short loop overlap.
    for (int pass = 0; pass < StreamCache.PREFETCH_PASS_COUNT; pass++) {
      for (int i = 0; i < count; i++) {
        checksum += caches[i].prefetchStream(nameHashes[i], pass);
      }
    }
  }

  private void handleVotes() {
    if (votes.isEmpty()) {
      return;
    }
    List<QueuedVote> batch = votes;
    votes = new ArrayList<>(AttemptPrefetcher.BATCH_SIZE);
    prefetchAttempts(batch);
    for (QueuedVote queued : batch) {
      PartitionLeader leader = router.findLeader(queued.sourceNodeId, queued.partitionId);
      if (leader != null) {
        leader.getCommits().onVote(queued.message);
      }
    }
  }

  private void prefetchAttempts(List<QueuedVote> batch) {
    long[] ordinals = new long[batch.size()];
    for (int i = 0; i < ordinals.length; i++) {
      QueuedVote queued = batch.get(i);
      PartitionLeader leader = host.findLeader(queued.partitionId);
      ordinals[i] = leader == null ? 0 : leader.getCommits().guessOrdinal(queued.message.id());
    }
    AttemptPrefetcher prefetcher = new AttemptPrefetcher();
    for (int i = 0; i < ordinals.length; i++) {
      PartitionLeader leader = host.findLeader(batch.get(i).partitionId);
      checksum += leader == null ? 0 : leader.getCommits().prefetchAttempt(ordinals[i], prefetcher);
    }
    checksum += prefetcher.loadAttempts();
  }
}
