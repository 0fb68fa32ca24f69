package io.tandemlog.server.gateway.follow;

import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.server.gateway.follow.FollowSummary.SlowFollow;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Computes a {@link FollowSummary} on demand, so that delivery keeps no statistics. The scan is
 * spread over loop iterations, so that it does not delay commits.
 */
public final class FollowScan {
  private static final int FOLLOWS_PER_ITERATION = 2048;

  private final EventLoop loop;
  private final Iterator<ConnectionFollows> connections;
  private final Consumer<FollowSummary> consumer;
  private final PriorityQueue<SlowFollow> slowest = new PriorityQueue<>(FollowSummary.BY_LAG);
  private Follow[] follows = new Follow[0];
  private int nextIndex;
  private int followCount;
  private int stalledCount;
  private int behindCount;

  private FollowScan(
      EventLoop loop, List<ConnectionFollows> connections, Consumer<FollowSummary> consumer) {
    this.loop = loop;
    this.connections = connections.iterator();
    this.consumer = consumer;
  }

  /** Scans the follows of {@code connections}, which belong to {@code loop}. */
  public static void start(
      EventLoop loop, List<ConnectionFollows> connections, Consumer<FollowSummary> consumer) {
    new FollowScan(loop, connections, consumer).scanBatch();
  }

  private void scanBatch() {
    for (int count = 0; count < FOLLOWS_PER_ITERATION; count++) {
      if (nextIndex < follows.length) {
        addFollow(follows[nextIndex++]);
      } else if (connections.hasNext()) {
        follows = connections.next().copyFollows();
        nextIndex = 0;
      } else {
        List<SlowFollow> sorted = slowest.stream().sorted(FollowSummary.BY_LAG.reversed()).toList();
        consumer.accept(new FollowSummary(followCount, stalledCount, behindCount, sorted));
        return;
      }
    }
    loop.schedule(0, this::scanBatch);
  }

  private void addFollow(Follow follow) {
    Subscription subscription = follow.subscription;
    if (subscription == null) {
      return;
    }
    followCount++;
    if (follow.nextOffset == Follow.UNRESOLVED || follow.nextOffset >= subscription.tailOffset) {
      return;
    }
    boolean isStalled = !follow.owner.canDeliver(follow);
    if (isStalled) {
      stalledCount++;
    } else {
      behindCount++;
    }
    long lag = subscription.tailOffset - follow.nextOffset;
    if (slowest.size() == FollowSummary.MAX_SLOWEST_COUNT) {
      if (lag <= slowest.element().lag()) {
        return;
      }
      slowest.remove();
    }
    slowest.add(new SlowFollow(subscription.toString(), lag, isStalled));
  }
}
