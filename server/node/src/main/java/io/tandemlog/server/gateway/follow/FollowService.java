package io.tandemlog.server.gateway.follow;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.ClientOutput;
import io.tandemlog.server.gateway.output.OutputMonitor;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.ReplayThrottle;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.messages.DataMessages;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequests;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One loop's subscriptions at partition leaders. A leader pushes every new record of a subscribed
 * stream; a follow takes it if it is the next one and there is credit, and otherwise falls behind.
 */
public final class FollowService {
  final LoopContext context;
  final UpstreamRequests upstream;
  final CatchUpScheduler catchUp;
  final FollowMemory memory;
  final ReplayThrottle throttle;
  private final Int2ObjectOpenHashMap<PartitionSubscriptions> subscriptionsByPartition =
      new Int2ObjectOpenHashMap<>();

  public FollowService(
      LoopContext context,
      UpstreamRequests upstream,
      OutputMonitor outputMonitor,
      FollowMemory memory) {
    this.memory = memory;
    this.context = context;
    this.upstream = upstream;
    throttle = new ReplayThrottle(context);
    catchUp = new CatchUpScheduler(context, upstream, outputMonitor);
    Messenger messenger = context.messenger();
    messenger.register(DataMessages.LIVE_RECORD, (source, _, body) -> onLiveRecord(source, body));
    messenger.registerWarmer(DataMessages.LIVE_RECORD, (_, body, warmer) -> warmPush(body, warmer));
    messenger.register(DataMessages.TAIL, (source, _, body) -> onTail(source, body));
    messenger.register(
        DataMessages.FOLLOW_LAG_QUERY, (source, _, body) -> onLagQuery(source, body));
  }

  public ConnectionFollows createConnectionFollows(ClientOutput output, Access access) {
    return new ConnectionFollows(this, output, access);
  }

  /** Subscribes again to all streams of a partition whose leader may have forgotten them. */
  public void onRouteReset(int partitionId) {

    PartitionSubscriptions subscriptions = subscriptionsByPartition.get(partitionId);
    if (subscriptions != null) {
      subscriptions.discardHistoryIfRecovered();
      context.counters().increment("follow.resubscribed");
      subscriptions.resubscribeStreams();
    }
  }

  void attach(Follow follow, StreamName name) {
    int partitionId = name.getPartition(context.cluster().getPartitionCount());
    PartitionSubscriptions subscriptions = subscriptionsByPartition.get(partitionId);
    if (subscriptions == null) {
      subscriptions = new PartitionSubscriptions(context, upstream, partitionId);
      subscriptionsByPartition.put(partitionId, subscriptions);
    }
    Subscription subscription = subscriptions.find(name);
    if (subscription == null) {
      subscription = new Subscription(name, partitionId);
      subscriptions.add(subscription);
    }
    subscription.link(follow);
  }

  void detach(Follow follow) {
    Subscription subscription = requireNonNull(follow.subscription);
    subscription.unlink(follow);
    if (!subscription.isEnded()) {
      return;
    }
    int partitionId = subscription.partitionId;
    PartitionSubscriptions subscriptions =
        requireNonNull(subscriptionsByPartition.get(partitionId));
    subscriptions.remove(subscription);
    if (subscriptions.isEmpty()) {
      subscriptionsByPartition.remove(partitionId);
    }
    unsubscribe(context.cluster().getLeader(partitionId), partitionId, subscription);
  }

  private @Nullable Subscription find(int partitionId, StreamName name) {
    PartitionSubscriptions subscriptions = subscriptionsByPartition.get(partitionId);
    return subscriptions == null ? null : subscriptions.find(name);
  }

  private void unsubscribe(int nodeId, int partitionId, StreamName name) {
    if (nodeId != ClusterView.NO_NODE) {
      Messenger messenger = context.messenger();
      ByteBuf output =
          messenger.begin(nodeId, Lane.DELIVERY, DataMessages.UNSUBSCRIBE, partitionId);
      name.writeName(output.writeByte(context.loop().getIndex()));
      messenger.end();
    }
  }

  /** Reads a push's stream, and cancels the subscription at its source if it has ended here. */
  private @Nullable Subscription readSubscription(int sourceNodeId, ByteBuf body) {
    int partitionId = Wire.readVarintAsInt(body);
    StreamName name = StreamName.read(body);
    Subscription subscription = find(partitionId, name);
    if (subscription == null) {
      unsubscribe(sourceNodeId, partitionId, name);
    }
    return subscription;
  }

  private void warmPush(ByteBuf body, CacheWarmer warmer) {
    PartitionSubscriptions subscriptions = subscriptionsByPartition.get(Wire.readVarintAsInt(body));
    if (subscriptions != null) {
      subscriptions.warmLookup(StreamName.read(body), warmer);
    }
  }

  private void onLiveRecord(int sourceNodeId, ByteBuf body) {
    Subscription subscription = readSubscription(sourceNodeId, body);
    if (subscription == null) {
      return;
    }
    long offset = Wire.readVarint(body);
    long timestamp = body.readLong();
    for (Follow follow = subscription.firstFollow; follow != null; follow = follow.next) {
      follow.owner.offerRecord(follow, offset, timestamp, body, body.readableBytes());
    }
    subscription.updateTail(offset + 1, false);
  }

  private void onTail(int sourceNodeId, ByteBuf body) {
    Subscription subscription = readSubscription(sourceNodeId, body);
    if (subscription != null) {
      subscription.updateTail(Wire.readVarint(body), body.readBoolean());
    }
  }

  private void onLagQuery(int sourceNodeId, ByteBuf body) {
    Subscription subscription = find(Wire.readVarintAsInt(body), StreamName.read(body));
    int followCount = 0;
    int stalledCount = 0;
    long lowestOffset = Long.MAX_VALUE;
    Follow follow = subscription == null ? null : subscription.firstFollow;
    for (; follow != null; follow = follow.next) {
      followCount++;
      stalledCount += follow.owner.canDeliver(follow) ? 0 : 1;
      if (follow.nextOffset != Follow.UNRESOLVED) {
        lowestOffset = Math.min(lowestOffset, follow.nextOffset);
      }
    }
    int target = MessageTargets.ofLoop(body.readByte());
    Messenger messenger = context.messenger();
    ByteBuf output =
        messenger.begin(sourceNodeId, Lane.DELIVERY, DataMessages.FOLLOW_LAG_REPORT, target);
    Wire.writeVarint(output.writeLong(body.readLong()), followCount);
    Wire.writeVarint(output, stalledCount);
    Wire.writeVarint(output, lowestOffset);
    messenger.end();
  }
}
