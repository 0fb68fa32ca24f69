package io.tandemlog.server.partition.publish;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.BulkWork;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.FollowMessages.Subscribe;
import io.tandemlog.server.messages.FollowMessages.SubscribeResult;
import io.tandemlog.server.messages.FollowMessages.Tail;
import io.tandemlog.server.messages.FollowMessages.TailChange;
import io.tandemlog.server.messages.FollowMessages.Unsubscribe;
import io.tandemlog.server.messages.LiveRecord;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.StreamCache;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's new records to the gateways that subscribe to their streams, once per node.
 *
 * <p>Nothing is queued for a slow gateway. While its lane is congested only the names of the
 * changed streams are kept; it later gets their new tails, and its follows catch up from the log.
 *
 * <p>Subscriptions beyond {@code subscriptionBudget} are refused, and their gateways repeat them.
 */
public final class LivePublisher {
  /** A reset often means a failover, which needs the loop first. */
  private static final long SWEEP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LoopContext context;
  private final Messenger messenger;
  private final int partitionId;
  private final long timelineId;
  private final long budgetBytes;
  private final Budget subscriptionBudget;
  private final PartitionState state;
  private final StreamCache streams;
  private final Int2IntOpenHashMap streamCountByNode = new Int2IntOpenHashMap();
  private final Int2ObjectOpenHashMap<ObjectLinkedOpenHashSet<Stream>> staleStreamsByNode =
      new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<Sweep> sweepsByNode = new Int2ObjectOpenHashMap<>();
  private boolean isClosed;

  public LivePublisher(
      LoopContext context, PartitionState state, long budgetBytes, Budget subscriptionBudget) {
    this.subscriptionBudget = subscriptionBudget;
    this.budgetBytes = budgetBytes;
    this.context = context;
    this.messenger = context.messenger();
    this.partitionId = state.getPartitionId();
    this.state = state;
    this.timelineId = state.getTimelines().id();
    this.streams = state.getStreams();
  }

  /** {@code positionTest} gets each loaded stream for which {@code entries} have a position. */
  public void onSubscribe(
      RequestResponder<List<SubscribeResult>> responder,
      List<Subscribe> entries,
      BiPredicate<Stream, HistoryToken> positionTest) {
    int nodeId = responder.nodeId();
    Sweep sweep = sweepsByNode.get(nodeId);
    if (sweep != null) {
      // Finish the pending sweep first, because it removes every subscription of nodeId.
      sweep.visitStreams(Integer.MAX_VALUE);
    }
    SubscribeReply reply = new SubscribeReply(responder, entries, positionTest);
    for (Subscribe entry : entries) {
      Stream stream = streams.pin(entry.name());
      int loopMask = stream.findLoopMask(nodeId);
      if (loopMask != 0 || subscriptionBudget.getFreeBytes() > 0) {
        setLoopMask(stream, nodeId, loopMask | 1 << responder.loopIndex());
      } else {
        context.counters().increment("follow.subscription_refused");
      }
      reply.addStream(stream);
    }
    reply.run();
  }

  public void onUnsubscribe(int nodeId, Unsubscribe message) {
    Stream stream = streams.find(message.name());
    if (stream != null) {
      setLoopMask(stream, nodeId, stream.findLoopMask(nodeId) & ~(1 << message.loopIndex()));
    }
  }

  public void publishRecord(Stream stream, long offset, long timestamp, long position, int length) {
    state.countLeaderRecord();
    context.activity().recordPublication(stream.getBytes(), length);
    for (int i = 0; i < stream.getSubscriberCount(); i++) {
      int nodeId = stream.getSubscriberNode(i);
      if (deferIfCongested(stream, nodeId)) {
        continue;
      }
      // A gateway cannot refuse a push, so it fetches a record that is large for the budget.
      if (length
          > Math.min(
              budgetBytes / 8, messenger.getAvailableBytes(nodeId, Lane.DELIVERY, budgetBytes))) {
        context.counters().increment("follow.live_record_over_budget");
        sendTail(stream, nodeId);
        continue;
      }
      int target = MessageTargets.ofLoopMask(stream.getSubscriberLoopMask(i));
      ByteBuf output = messenger.begin(nodeId, target, LiveRecord.TYPE);
      LiveRecord.writeHeader(
          output, partitionId, stream, stream.getHistoryVersion(), timelineId, offset, timestamp);
      if (StoredRecord.readCached(
          context.log(), position, length, Wire.reserveBytes(output, length))) {
        messenger.end();
      } else {
        context.counters().increment("follow.live_record_not_cached");
        messenger.cancel();
        sendTail(stream, nodeId);
      }
    }
  }

  public void publishTail(Stream stream) {
    for (int i = 0; i < stream.getSubscriberCount(); i++) {
      if (!deferIfCongested(stream, stream.getSubscriberNode(i))) {
        sendTail(stream, stream.getSubscriberNode(i));
      }
    }
  }

  public void onDrained(int nodeId) {
    ObjectLinkedOpenHashSet<Stream> staleStreams = staleStreamsByNode.get(nodeId);
    while (staleStreams != null && !staleStreams.isEmpty()) {
      if (messenger.isCongested(nodeId, Lane.DELIVERY)) {
        return;
      }
      sendTail(staleStreams.removeFirst(), nodeId);
    }
    staleStreamsByNode.remove(nodeId);
  }

  /** Drops the node's subscriptions. It gets the same reset, and subscribes again. */
  public void onPeerReset(int nodeId) {
    if (streamCountByNode.get(nodeId) > 0 && !sweepsByNode.containsKey(nodeId)) {
      Sweep sweep = new Sweep(nodeId);
      sweepsByNode.put(nodeId, sweep);
      context
          .loop()
          .schedule(
              SWEEP_DELAY_NANOS,
              () -> context.bulkWork().submit(() -> sweep.visitStreams(BulkWork.ITEMS_PER_STEP)));
    }
    staleStreamsByNode.remove(nodeId);
  }

  public void close() {
    isClosed = true;
    for (Stream stream : streams.listSubscribed()) {
      subscriptionBudget.releaseBytes(stream.getSubscribedBytes());
      stream.clearSubscribers();
      streams.evictIfUnused(stream);
    }
  }

  private void setLoopMask(Stream stream, int nodeId, int loopMask) {
    int countBefore = stream.getSubscriberCount();
    int bytesBefore = stream.getSubscribedBytes();
    stream.setLoopMask(nodeId, loopMask);
    subscriptionBudget.chargeBytes((long) stream.getSubscribedBytes() - bytesBefore);
    streamCountByNode.addTo(nodeId, stream.getSubscriberCount() - countBefore);
    if (loopMask == 0) {
      Set<Stream> staleStreams = staleStreamsByNode.get(nodeId);
      if (staleStreams != null) {
        staleStreams.remove(stream);
      }
      streams.evictIfUnused(stream);
    }
  }

  private boolean deferIfCongested(Stream stream, int nodeId) {
    if (!sweepsByNode.isEmpty() && sweepsByNode.containsKey(nodeId)) {
      return true;
    }
    if (!messenger.isCongested(nodeId, Lane.DELIVERY)) {
      return false;
    }
    if (staleStreamsByNode
        .computeIfAbsent(nodeId, _ -> new ObjectLinkedOpenHashSet<>())
        .add(stream)) {
      context.counters().increment("follow.delivery_lane_congested");
    }
    return true;
  }

  private void sendTail(Stream stream, int nodeId) {
    messenger.send(
        nodeId,
        MessageTargets.ofLoopMask(stream.findLoopMask(nodeId)),
        TailChange.TYPE,
        new TailChange(partitionId, stream, state.getClock(), getTail(stream)));
  }

  private Tail getTail(Stream stream) {
    return new Tail(
        stream.getNextOffset(),
        stream.isDeleted(),
        stream.getCloseVersion(),
        stream.isExpired(),
        stream.getHistoryVersion(),
        timelineId);
  }

  /** Answers a SUBSCRIBE once all its streams are loaded. It runs once more than it has streams. */
  private final class SubscribeReply implements Runnable {
    private final RequestResponder<List<SubscribeResult>> responder;
    private final List<Subscribe> entries;
    private final BiPredicate<Stream, HistoryToken> positionTest;
    private final List<Stream> pinnedStreams = new ArrayList<>();
    private int remainingRunCount = 1;

    SubscribeReply(
        RequestResponder<List<SubscribeResult>> responder,
        List<Subscribe> entries,
        BiPredicate<Stream, HistoryToken> positionTest) {
      this.entries = entries;
      this.positionTest = positionTest;
      this.responder = responder;
    }

    void addStream(Stream stream) {
      pinnedStreams.add(stream);
      remainingRunCount++;
      streams.whenOffsetsLoaded(stream, this);
    }

    @Override
    public void run() {
      if (--remainingRunCount > 0) {
        return;
      }
      if (!isClosed) {
        responder.sendResult(
            Lane.DELIVERY,
            IntStream.range(0, entries.size()).mapToObj(this::createResult).toList());
      }
      pinnedStreams.forEach(streams::unpin);
    }

    private SubscribeResult createResult(int index) {
      Stream stream = pinnedStreams.get(index);
      HistoryToken position = entries.get(index).position();
      int loopMask = stream.findLoopMask(responder.nodeId());
      return new SubscribeResult(
          getTail(stream),
          (loopMask & 1 << responder.loopIndex()) != 0,
          position != null && positionTest.test(stream, position));
    }
  }

  /** Drops a node's subscriptions. Until it has, the node is sent nothing. */
  private final class Sweep {
    private final int nodeId;
    private @Nullable List<Stream> snapshot;
    private int nextIndex;

    Sweep(int nodeId) {
      this.nodeId = nodeId;
    }

    /** Returns whether streams remain. */
    boolean visitStreams(int maxCount) {
      if (snapshot == null) {
        snapshot = streams.copyStreams();
      }
      for (int i = 0; i < maxCount && nextIndex < snapshot.size() && !isClosed; i++) {
        Stream stream = snapshot.get(nextIndex++);
        // A stream without this subscriber may have been evicted and replaced.
        if (stream.findLoopMask(nodeId) != 0) {
          setLoopMask(stream, nodeId, 0);
        }
      }
      if (nextIndex < snapshot.size() && !isClosed) {
        return true;
      }
      sweepsByNode.remove(nodeId, this);
      return false;
    }
  }
}
