package io.tandemlog.server.partition;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.FollowMessages;
import io.tandemlog.server.messages.FollowMessages.Subscribe;
import io.tandemlog.server.messages.FollowMessages.SubscribeResult;
import io.tandemlog.server.messages.FollowMessages.Unsubscribe;
import io.tandemlog.server.messages.ListMessages;
import io.tandemlog.server.messages.ListMessages.ListRange;
import io.tandemlog.server.messages.ListMessages.ListWatched;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StartFollow;
import io.tandemlog.server.messages.StreamMessages;
import io.tandemlog.server.messages.StreamMessages.ConfirmSnapshot;
import io.tandemlog.server.messages.StreamMessages.Delete;
import io.tandemlog.server.messages.StreamMessages.DeleteListed;
import io.tandemlog.server.messages.StreamMessages.ExplainResult;
import io.tandemlog.server.messages.StreamMessages.SelectedStatAt;
import io.tandemlog.server.messages.StreamMessages.StatAt;
import io.tandemlog.server.messages.StreamMessages.Trim;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.WatchMessages;
import io.tandemlog.server.messages.WatchMessages.NamePoll;
import io.tandemlog.server.messages.operation.CommitProtocol;
import io.tandemlog.server.messages.operation.WriteConditions;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.commit.LeaderServices;
import io.tandemlog.server.partition.commit.LeaderSettings;
import io.tandemlog.server.partition.commit.PublicationListener;
import io.tandemlog.server.partition.publish.LivePublisher;
import io.tandemlog.server.partition.publish.NameAnnouncer;
import io.tandemlog.server.partition.read.Explanation;
import io.tandemlog.server.partition.read.FollowStarter;
import io.tandemlog.server.partition.read.ListingQueue;
import io.tandemlog.server.partition.read.StampFinder;
import io.tandemlog.server.partition.read.StreamBarriers;
import io.tandemlog.server.partition.read.StreamHistory;
import io.tandemlog.server.partition.read.StreamRequests;
import io.tandemlog.server.partition.read.UndoQueue;
import io.tandemlog.server.partition.retention.RetentionEnforcer;
import io.tandemlog.server.partition.retention.RetentionMessages;
import io.tandemlog.server.partition.state.PartitionObserver;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.StreamCache;
import io.tandemlog.server.partition.upgrade.MisplacedNameFinder;
import io.tandemlog.server.replication.api.Replica;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Everything that a replica does only while it leads. One instance lives for one term. */
public final class PartitionLeader implements PartitionObserver, PublicationListener {
  private final LoopContext context;
  private final PartitionState state;

  private final CommitDriver commits;
  private final LivePublisher publisher;
  private final NameAnnouncer announcer;
  private final StreamBarriers barriers;
  private final StreamHistory history;
  private final StreamRequests requests;
  private final StampFinder stampFinder;
  private final FollowStarter followStarter;
  private final ListingQueue listings;
  private final RetentionEnforcer retention;
  private boolean isClosed;

  public PartitionLeader(
      LoopContext context,
      Replica replica,
      PartitionState state,
      LeaderServices services,
      UndoQueue undoQueue,
      Budget subscriptionBudget,
      BudgetQueue listingPages) {
    LeaderSettings settings = services.settings();
    this.context = context;
    this.state = state;
    commits = new CommitDriver(context, replica, state, services, this);
    publisher =
        new LivePublisher(context, state, settings.deliveryBudgetBytes(), subscriptionBudget);
    announcer = new NameAnnouncer(context, replica, subscriptionBudget);
    barriers =
        new StreamBarriers(
            context, state.getStreams(), commits.getClock(), settings.deliveryBudgetBytes());
    history =
        new StreamHistory(
            context.loop(), undoQueue, commits.getClock().getMicros(), state.getRemovalTimestamp());
    stampFinder = new StampFinder(context, state);
    requests = new StreamRequests(context, replica, state, commits, barriers, history, stampFinder);
    followStarter = new FollowStarter(context, state, requests, barriers, history, stampFinder);
    listings = new ListingQueue(context, replica, state, history, commits, listingPages);
    LongSupplier batchBytes =
        () -> settings.deliveryBudgetBytes() / 2 / context.cluster().getPartitions().getCount();
    retention =
        new RetentionEnforcer(
            context,
            state.getRetentionIndex(),
            new RetentionAdapter(replica, state, commits, batchBytes));
  }

  public void start() {
    state.setObserver(this);
    commits.start();
  }

  public void close() {
    isClosed = true;
    state.setObserver(PartitionObserver.NONE);
    commits.close();
    publisher.close();
    announcer.close();
    barriers.close();
    stampFinder.close();
    listings.close();
    retention.close();
  }

  public CommitDriver getCommits() {
    return commits;
  }

  boolean isRestoring() {
    return state.getRestore().isBlocking();
  }

  StreamCache getStreams() {
    return state.getStreams();
  }

  public StreamHistory getHistory() {
    return history;
  }

  /**
   * Sets the handlers of the messages that go to a partition's leader without the {@link
   * CommitInbox}.
   */
  static void registerHandlers(LeaderRouter router) {
    router.register(CommitProtocol.FINISH, (leader, _, finish) -> leader.commits.onFinish(finish));
    router.register(
        RetentionMessages.Poll.TYPE,
        (leader, source, poll) -> leader.retention.onPoll(source, poll));
    router.register(
        RetentionMessages.Permit.TYPE, (leader, _, permit) -> leader.retention.onPermit(permit));
    router.register(
        Unsubscribe.TYPE,
        (leader, source, message) -> leader.publisher.onUnsubscribe(source, message));
    router.registerStreamRequest(
        FollowMessages.SUBSCRIBE,
        entries -> entries.stream().map(Subscribe::name).toList(),
        leader -> leader::onSubscribe);
    router.registerStreamRequest(
        StartFollow.TYPE, body -> List.of(body.name()), leader -> leader.followStarter::onStart);
    router.registerStreamRequest(StreamMessages.STAT, List::of, leader -> leader.requests::onStat);
    router.registerStreamRequest(
        StreamMessages.STAT_OFFSETS, List::of, leader -> leader.requests::onStatOffsets);
    router.registerStreamRequest(
        SelectedStatAt.TYPE,
        body -> List.of(body.stat().name()),
        leader -> leader.requests::onSelectedStatAt);
    router.registerStreamRequest(
        StreamMessages.START_SNAPSHOT, names -> names, leader -> leader.requests::onStartSnapshot);
    router.registerStreamRequest(
        StatAt.TYPE, body -> List.of(body.name()), leader -> leader.requests::onStatAt);
    router.registerRequest(ConfirmSnapshot.TYPE, leader -> leader.requests::onConfirmSnapshot);
    router.registerStreamRequest(
        Trim.TYPE, body -> List.of(body.name()), leader -> leader.requests::onTrim);
    router.registerStreamRequest(
        Delete.TYPE, body -> List.of(body.name()), leader -> leader.requests::onDelete);
    router.registerStreamRequest(
        DeleteListed.TYPE,
        body -> List.of(body.delete().name()),
        leader -> leader.requests::onDeleteListed);
    router.registerRequest(
        ListMessages.READ_CLOCK,
        leader -> (responder, _) -> leader.listings.onReadClock(responder));
    router.registerRequest(NamePoll.TYPE, leader -> leader.announcer::onPoll);
    router.register(
        WatchMessages.UNWATCH, (leader, source, key) -> leader.announcer.onUnwatch(source, key));
    router.registerRequest(ListRange.TYPE, leader -> leader.listings::onList);
    router.registerRequest(ListWatched.TYPE, leader -> leader.listings::onListWatched);
    router.registerRequest(ListMessages.ListExpired.TYPE, leader -> leader.listings::onListExpired);
    router.registerRequest(MisplacedNameFinder.REQUEST, leader -> leader::onFindMisplacedName);
    router.registerRequest(StreamMessages.EXPLAIN, leader -> leader::onExplain);
    router.registerRequest(
        CommitProtocol.CHECK_DISKS,
        leader ->
            (responder, _) -> responder.sendResult(Lane.DELIVERY, leader.commits.isAnyDiskFull()));
  }

  public void onRouteReset(int partitionId) {
    commits.onRouteReset(partitionId);
  }

  public void onPeerReset(int nodeId) {
    commits.onPeerReset(nodeId);
    publisher.onPeerReset(nodeId);
    announcer.onPeerReset(nodeId);
  }

  public void onDeliveryLaneDrained(int nodeId) {
    publisher.onDrained(nodeId);
  }

  @Override
  public void onRecord(
      Stream stream, long offset, long timestamp, long position, int length, int checksum) {
    publisher.publishRecord(stream, offset, timestamp, position, length);
    if (announcer.hasRegistrations() && offset == stream.getStartOffset()) {
      announcer.announceName(stream.getBytes(), offset);
    }
  }

  @Override
  public void onRestoreStageChanged() {
    announcer.restartRegistrations();
  }

  @Override
  public void beforeChanges(Stream stream, long timestamp, WriteConditions conditions) {
    history.recordChanges(stream, timestamp, conditions);
  }

  @Override
  public void findStamp(Stream stream, long offset, Consumer<RecordStamp> callback) {
    stampFinder.findStamp(stream, offset, callback);
  }

  @Override
  public void onClosed(Stream stream) {
    publisher.publishTail(stream);
  }

  @Override
  public void beforeTrim(Stream stream, long firstOffset) {
    history.recordTrim(stream, firstOffset, state.getClock());
  }

  @Override
  public void beforeExpiry(Stream stream) {
    history.recordExpiry(stream, state.getClock());
  }

  @Override
  public void beforeDelete(Stream stream) {
    history.recordDelete(stream, state.getClock());
  }

  @Override
  public void onTailChanged(Stream stream) {
    publisher.publishTail(stream);
  }

  @Override
  public void onWriteResolved(PendingWrite write) {
    history.recordTimestamp(write.getTimestamp());
    barriers.onWriteResolved(write);
  }

  @Override
  public void onStreamAdvanced(Stream stream) {
    barriers.onStreamAdvanced(stream);
  }

  boolean refuseIfLoadsAreFull(RequestResponder<?> responder) {
    return LoadAdmission.refuseIfFull(
        context, state.getStreams().isReadQueueFull() || stampFinder.isFull(), responder);
  }

  private void onSubscribe(
      RequestResponder<List<SubscribeResult>> responder, List<Subscribe> entries) {
    publisher.onSubscribe(responder, entries, followStarter::isPositionCurrent);
  }

  private void onFindMisplacedName(RequestResponder<String> responder, HashRange range) {
    MisplacedNameFinder.answerRequest(context, state, () -> !isClosed, responder, range);
  }

  private void onExplain(RequestResponder<ExplainResult> responder, StreamName name) {
    barriers.whenLoaded(
        name,
        /* needsCursors= */ false,
        stream ->
            responder.sendResult(
                Lane.DELIVERY, Explanation.describeStream(stream, context.cluster(), commits)));
  }
}
