package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps a client's follows to subscriptions on the current connection. Runs on the loop. */
final class FollowTable {
  private static final Logger LOG = LoggerFactory.getLogger(FollowTable.class);
  private static final int REOPEN_BACKOFF_LEVEL = 7;
  private static final int REOPENS_PER_PROBE = 16;
  private static final int REOPENS_PER_SUCCESS = 2;

  /** A gateway handles all that it has received at once, so a bulk open is paced. */
  private static final int OPENS_PER_BURST = 512;

  /** A resumption costs a gateway about half as much as a first opening. */
  private static final int RESUMPTIONS_PER_OPEN = 2;

  private static final int MAX_BURST_COST = OPENS_PER_BURST * RESUMPTIONS_PER_OPEN;

  private static final long BURST_INTERVAL_NANOS = 2_000_000;

  final ClientContext context;
  final DeliveryBudget budget;
  final GatewayConnection gateway;
  private final StallMonitor stallMonitor;
  private final FollowRefusals refusals;

  /** An entry is null from FOLLOW_CLOSE on; its id is free once FOLLOW_CLOSED arrives. */
  private final List<@Nullable BufferedFollow> followsById = new ArrayList<>();

  private final BitSet usedIds = new BitSet();

  /** Of the ids in use, those that have had FOLLOW_OPENED. */
  private final BitSet openedIds = new BitSet();

  private final ArrayDeque<BufferedFollow> openQueue = new ArrayDeque<>();

  /** The follows with a retryable error. A timer reopens a few, and each success some more. */
  private final ArrayDeque<BufferedFollow> refusedFollows = new ArrayDeque<>();

  private @Nullable BufferedFollow firstFollow;
  private int followCount;
  private int lowestFreeId;
  private int burstCost;
  private boolean isSendDeferred;
  private boolean isProbeScheduled;

  /** A refusal overtakes the confirmations of earlier opens, so those show no free capacity. */
  private boolean isRefusedSinceProbe;

  FollowTable(ClientContext context, GatewayConnection gateway, int budgetBytes) {
    this.context = context;
    this.gateway = gateway;
    this.refusals = new FollowRefusals(context.loop, gateway::getAddressCount);
    this.budget = new DeliveryBudget(context, gateway, budgetBytes);
    this.stallMonitor = new StallMonitor(context, budget, this::deferSend);
  }

  /** Opens, closes or grants credit, whichever the state of {@code follow} calls for. */
  void update(BufferedFollow follow) {
    follow.onUpdateStarted();
    if (!follow.isInTable && followCount >= Limits.MAX_FOLLOWS_PER_CONNECTION) {
      follow.end(
          TandemException.ofFailure(
              ErrorDetail.ofLimit(
                  "follow count", followCount + 1L, Limits.MAX_FOLLOWS_PER_CONNECTION)));
    }
    if (follow.isEnded()) {
      unsubscribe(follow);
      unlink(follow);
      follow.notifyConsumer();
    } else if (follow.id != BufferedFollow.NO_ID) {
      follow.grantCredit(gateway);
    } else {
      link(follow);
      queueToOpen(follow);
    }
  }

  void onDisconnected() {
    budget.onDisconnected();
    refusals.onDisconnected();
    for (BufferedFollow follow : followsById) {
      if (follow != null) {
        follow.id = BufferedFollow.NO_ID;
        follow.onUnsubscribed();
        queueToOpen(follow);
      }
    }
    reopenRefusedFollows(Integer.MAX_VALUE);
    // If the next gateway has no room for all, those that have been open keep theirs.
    List<BufferedFollow> unopened = new ArrayList<>();
    for (int remaining = openQueue.size(); remaining > 0; remaining--) {
      BufferedFollow follow = openQueue.remove();
      (follow.getNextOffset() >= 0 ? openQueue : unopened).add(follow);
    }
    openQueue.addAll(unopened);
    followsById.clear();
    usedIds.clear();
    lowestFreeId = 0;
  }

  void onFrame(int frameType, ByteBuf body) {
    int frameBytes = body.readableBytes();
    int id = Wire.readVarintAsInt(body);
    if (!usedIds.get(id)) {
      throw new MalformedFrameException("frame type " + frameType + " has unused follow_id " + id);
    }
    BufferedFollow follow = followsById.get(id);
    if (frameType == FrameType.RECORD) {
      budget.spendCredit(frameBytes);
      deferSend();
    }
    if (follow == null) {
      if (frameType == FrameType.FOLLOW_CLOSED) {
        usedIds.clear(id);
        lowestFreeId = Math.min(lowestFreeId, id);
        deferSend();
      }
      return;
    }
    switch (frameType) {
      case FrameType.RECORD -> {
        follow.onRecord(Wire.readVarint(body), body, frameBytes);
        follow.onRecordBytes();
        stallMonitor.watchFollow(follow);
      }
      case FrameType.FOLLOW_OPENED -> {
        follow.onOpened(Wire.readVarint(body), body);
        openedIds.set(id);
        context.statistics.increment(Counter.FOLLOW_OPENS);
        onOpenAnswered();
      }
      case FrameType.FOLLOW_CAUGHT_UP -> follow.onCaughtUp();
      case FrameType.FOLLOW_ENDED -> onEnded(follow, ErrorDetail.read(body));
      default -> throw new MalformedFrameException("FOLLOW_CLOSED for open follow_id " + id);
    }
  }

  void onPartialFrame(ByteBuf received) {
    if (received.readableBytes() > Long.BYTES
        && received.getByte(received.readerIndex()) == FrameType.RECORD) {
      int id = Wire.readVarintAsInt(received.duplicate().skipBytes(1));
      BufferedFollow follow = usedIds.get(id) ? followsById.get(id) : null;
      if (follow != null) {
        follow.onRecordBytes();
      }
    }
  }

  /** Sends pending opens and connection credit at the end of this iteration. */
  void deferSend() {
    if (!isSendDeferred) {
      isSendDeferred = true;
      context.loop.deferWork(this::sendPending);
    }
  }

  void onRewound(BufferedFollow follow) {
    context.statistics.increment(Counter.REWINDS);
    if (!follow.isEnded()) {
      link(follow);
    }
    unsubscribe(follow);
    queueToOpen(follow);
  }

  long getClusterId() {
    return gateway.getClusterId();
  }

  /** Ends each follow after its queued records. */
  void endAll(TandemException reason) {
    for (BufferedFollow follow = firstFollow; follow != null; follow = firstFollow) {
      follow.end(reason);
      update(follow);
    }
  }

  void close(TandemException reason) {
    for (BufferedFollow follow = firstFollow; follow != null; follow = firstFollow) {
      follow.abort(reason);
      unlink(follow);
      follow.notifyConsumer();
    }
  }

  private void onEnded(BufferedFollow follow, ErrorDetail error) {
    if (error.code() == ErrorCode.UNAVAILABLE && openedIds.get(follow.id)) {
      // Nothing was refused: its position must be checked again, as after a split.
      unsubscribe(follow);
      queueToOpen(follow);
    } else if (error.code().isRetryable()) {
      unsubscribe(follow);
      follow.isQueuedToOpen = true;
      refusedFollows.add(follow);
      isRefusedSinceProbe = true;
      if (!isProbeScheduled) {
        LOG.warn("follows are refused and will be retried: {}: {}", error.code(), error.message());
        scheduleProbe();
      }
      // Retries queue behind a bulk open, so they can show no progress before its end.
      if (error.code() == ErrorCode.OVERLOADED
          && openQueue.size() < OPENS_PER_BURST
          && refusals.recordRefusal(
              gateway.getGatewayAddress(),
              refusedFollows.size(),
              followCount - refusedFollows.size() - openQueue.size(),
              follow.getNextOffset() >= 0 || follow.isContinuedRead())) {
        gateway.leaveFullGateway(error.message(), refusals.getTargetAddress());
      }
    } else {
      follow.end(TandemException.ofFailure(error));
      update(follow);
      // After a restore, the leader may refuse the positions of all follows that open again.
      if (error.code() == ErrorCode.HISTORY_CHANGED) {
        onOpenAnswered();
      }
    }
  }

  private void onOpenAnswered() {
    if (!isRefusedSinceProbe) {
      refusals.recordReopen();
      reopenRefusedFollows(REOPENS_PER_SUCCESS);
    }
  }

  private void scheduleProbe() {
    isProbeScheduled = true;
    context.loop.schedule(context.getBackoffNanos(REOPEN_BACKOFF_LEVEL), this::sendProbe);
  }

  private void sendProbe() {
    isProbeScheduled = false;
    isRefusedSinceProbe = false;
    if (!refusedFollows.isEmpty()) {
      reopenRefusedFollows(REOPENS_PER_PROBE);
      scheduleProbe();
    }
  }

  private void reopenRefusedFollows(int maxCount) {
    int previousSize = openQueue.size();
    while (openQueue.size() - previousSize < maxCount && !refusedFollows.isEmpty()) {
      BufferedFollow follow = refusedFollows.remove();
      follow.isQueuedToOpen = false;
      queueToOpen(follow);
    }
  }

  private void queueToOpen(BufferedFollow follow) {
    if (!follow.isQueuedToOpen && follow.needsSubscription()) {
      follow.isQueuedToOpen = true;
      if (follow.isBusy()) {
        openQueue.addFirst(follow);
      } else {
        openQueue.add(follow);
      }
      deferSend();
    }
  }

  private void sendPending() {
    isSendDeferred = false;
    // A client without follows grants nothing.
    if (!openQueue.isEmpty() || !followsById.isEmpty()) {
      budget.grantCredit();
    }
    sendOpens();
  }

  void sendOpens() {
    while (!openQueue.isEmpty() && gateway.isWritable() && burstCost < MAX_BURST_COST) {
      lowestFreeId = usedIds.nextClearBit(lowestFreeId);
      if (lowestFreeId >= Limits.MAX_FOLLOWS_PER_CONNECTION) {
        return;
      }
      BufferedFollow follow = openQueue.remove();
      follow.isQueuedToOpen = false;
      if (follow.needsSubscription()) {
        subscribe(follow, lowestFreeId);
      }
      burstCost += follow.getNextOffset() >= 0 ? 1 : RESUMPTIONS_PER_OPEN;
      if (burstCost >= MAX_BURST_COST) {
        context.loop.schedule(BURST_INTERVAL_NANOS, this::startBurst);
      }
    }
  }

  private void startBurst() {
    burstCost = 0;
    deferSend();
  }

  private void subscribe(BufferedFollow follow, int id) {
    usedIds.set(id);
    openedIds.clear(id);
    if (id == followsById.size()) {
      followsById.add(follow);
    } else {
      followsById.set(id, follow);
    }
    follow.id = id;
    follow.writeOpen(gateway.getOutput());
  }

  private void unsubscribe(BufferedFollow follow) {
    if (follow.id != BufferedFollow.NO_ID) {
      gateway.sendVarints(FrameType.FOLLOW_CLOSE, follow.id);
      followsById.set(follow.id, null);
      follow.id = BufferedFollow.NO_ID;
      follow.onUnsubscribed();
    }
  }

  private void link(BufferedFollow follow) {
    if (!follow.isInTable) {
      follow.isInTable = true;
      follow.nextInTable = firstFollow;
      if (firstFollow != null) {
        firstFollow.previousInTable = follow;
      }
      firstFollow = follow;
      followCount++;
      stallMonitor.countFollow(follow, 1);
    }
  }

  private void unlink(BufferedFollow follow) {
    if (follow.isInTable) {
      follow.isInTable = false;
      if (follow.previousInTable == null) {
        firstFollow = follow.nextInTable;
      } else {
        follow.previousInTable.nextInTable = follow.nextInTable;
      }
      if (follow.nextInTable != null) {
        follow.nextInTable.previousInTable = follow.previousInTable;
      }
      follow.previousInTable = null;
      follow.nextInTable = null;
      followCount--;
      stallMonitor.countFollow(follow, -1);
    }
  }
}
