package io.tandemlog.server.partition;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.DataMessages;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.commit.EntryWriter;
import io.tandemlog.server.partition.commit.LeaderSettings;
import io.tandemlog.server.partition.publish.LivePublisher;
import io.tandemlog.server.partition.read.Explanation;
import io.tandemlog.server.partition.read.ListingQueue;
import io.tandemlog.server.partition.read.StreamBarriers;
import io.tandemlog.server.partition.read.StreamHistory;
import io.tandemlog.server.partition.read.StreamListing;
import io.tandemlog.server.partition.read.StreamRequests;
import io.tandemlog.server.partition.read.UndoQueue;
import io.tandemlog.server.partition.retention.RetentionEnforcer;
import io.tandemlog.server.partition.state.PartitionObserver;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.Transaction;
import io.tandemlog.server.replication.Replica;
import java.util.List;

/** Everything that a replica does only while it leads. One instance lives for one term. */
public final class PartitionLeader implements PartitionObserver {
  private final LoopContext context;
  private final PartitionState state;
  private final EntryWriter entries;
  private final CommitDriver commits;
  private final LivePublisher publisher;
  private final StreamBarriers barriers;
  private final StreamHistory history;
  private final StreamRequests requests;
  private final ListingQueue listings;
  private final RetentionEnforcer retention;

  public PartitionLeader(
      LoopContext context,
      Replica replica,
      PartitionState state,
      LeaderSettings settings,
      UndoQueue undoQueue) {
    this.context = context;
    this.state = state;
    entries = new EntryWriter(context, replica, settings.targetEntryBytes());
    commits = new CommitDriver(context, replica, state, entries, settings);
    publisher = new LivePublisher(context, state, settings.deliveryBudgetBytes());
    barriers = new StreamBarriers(state, context.counters());
    history = new StreamHistory(context.loop(), undoQueue, state.getClock());
    requests = new StreamRequests(context, replica, state, entries, barriers, history);
    listings = new ListingQueue(context, replica, state.getStreams());
    long batchBytes = settings.deliveryBudgetBytes() / 2 / context.cluster().getPartitionCount();
    retention =
        new RetentionEnforcer(
            context,
            state.getRetentionIndex(),
            new RetentionAdapter(replica, state, entries, batchBytes));
  }

  public void start() {
    state.setObserver(this);
    commits.start();
  }

  public void close() {
    state.setObserver(PartitionObserver.NONE);
    commits.close();
    entries.close();
    publisher.close();
    barriers.close();
    listings.close();
    retention.close();
  }

  public EntryWriter getEntries() {
    return entries;
  }

  public StreamHistory getHistory() {
    return history;
  }

  /** Handles a message of one of the types in {@link DataMessages} that go to a partition. */
  public void onMessage(int messageType, int sourceNodeId, ByteBuf body) {
    switch (messageType) {
      case DataMessages.PREPARE -> commits.onPrepare(sourceNodeId, body);
      case DataMessages.VOTE -> commits.onVote(body);
      case DataMessages.PUBLISHED -> commits.onPublished(body);
      case DataMessages.SETTLED -> commits.onSettled(body);
      case DataMessages.QUERY -> commits.onQuery(body);
      case DataMessages.FINISH -> commits.onFinish(body);
      case DataMessages.RETENTION_POLL -> retention.onPoll(sourceNodeId, body);
      case DataMessages.RETENTION_PERMIT -> retention.onPermit(body);
      case DataMessages.UNSUBSCRIBE -> publisher.onUnsubscribe(sourceNodeId, body);
      default ->
          onRequest(
              messageType,
              RequestResponder.read(
                  context.messenger(), sourceNodeId, state.getPartitionId(), body),
              body);
    }
  }

  public void warmMessage(int messageType, ByteBuf body, CacheWarmer warmer) {
    if (messageType == DataMessages.PREPARE) {
      commits.warmPrepare(body, warmer);
    } else {
      commits.warmAttempt(TransactionId.read(body), warmer);
    }
  }

  public void onRouteReset(int partitionId) {
    commits.getInDoubtResolver().onRouteReset(partitionId);
  }

  public void onPeerReset(int nodeId) {
    commits.getInDoubtResolver().onPeerReset(nodeId);
    publisher.onPeerReset(nodeId);
  }

  public void onDeliveryLaneDrained(int nodeId) {
    publisher.onDrained(nodeId);
  }

  @Override
  public void onIgnored(TransactionId id) {
    commits.onIgnored(id);
  }

  @Override
  public void warmProgress(TransactionId id, CacheWarmer warmer) {
    commits.warmAttempt(id, warmer);
  }

  @Override
  public void onProgress(Transaction transaction) {
    commits.onProgress(transaction);
  }

  @Override
  public void onRecord(Stream stream, long offset, long timestamp, long position, int length) {
    publisher.publishRecord(stream, offset, timestamp, position, length);
  }

  @Override
  public void beforeCursorChanges(Stream stream, long timestamp, List<CursorChange> changes) {
    history.recordCursorChanges(stream, timestamp, changes);
  }

  @Override
  public void beforeTrim(Stream stream) {
    history.recordTrim(stream, state.getClock());
  }

  @Override
  public void onWriteResolved(Stream stream, Transaction transaction) {
    barriers.onWriteResolved(stream, transaction);
  }

  @Override
  public void onStreamAdvanced(Stream stream) {
    if (stream.isDeleted()) {
      publisher.publishDeletion(stream);
    }
    barriers.onStreamAdvanced(stream);
  }

  private void onRequest(int messageType, RequestResponder responder, ByteBuf body) {
    if (LoadAdmission.refuseIfFull(context, state.getStreams(), responder)) {
      return;
    }
    switch (messageType) {
      case DataMessages.SUBSCRIBE -> publisher.onSubscribe(responder, body);
      case DataMessages.STAT -> requests.onStat(responder, body);
      case DataMessages.STAT_AT -> requests.onStatAt(responder, body);
      case DataMessages.TRIM -> requests.onTrim(responder, body);
      case DataMessages.DELETE -> requests.onDelete(responder, body);
      case DataMessages.LIST ->
          listings.submit(new StreamListing(state.getPartitionId(), body), responder);
      case DataMessages.EXPLAIN ->
          barriers.whenLoaded(
              StreamName.read(body),
              stream ->
                  responder.sendResult(
                      Lane.DELIVERY,
                      output -> Explanation.write(output, stream, context.cluster(), commits)));
      case DataMessages.CHECK_DISKS ->
          responder.sendResult(
              Lane.DELIVERY, output -> output.writeBoolean(commits.isAnyDiskFull()));
      default -> throw new IllegalStateException("unknown request type " + messageType);
    }
  }
}
