package io.tandemlog.server.gateway.follow;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.messages.ListMessages;
import io.tandemlog.server.messages.ListMessages.ListRange;
import io.tandemlog.server.messages.ListMessages.ListResult;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.WatchMessages;
import io.tandemlog.server.messages.WatchMessages.NamePoll;
import io.tandemlog.server.messages.WatchMessages.NamePollResult;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link NameWatch} for one prefix at one partition. It polls the leader for new
 * names, and lists the older ones whenever the leader starts a new registration.
 */
final class PartitionWatch {
  private static final int PAGE_LIMIT = 512;

  final int partitionId;
  private final NameWatch watch;
  private final ConnectionWatches owner;
  private final byte[] prefix;
  private final long watchKey;
  private final Poll poll;
  private long cursor = WatchMessages.NO_CURSOR;

  /** The node that got the latest poll. Any earlier one has lost its term or its session. */
  private int polledNodeId = ClusterView.NO_NODE;

  /** The next page of a listing that is unfinished. It may be unsent. */
  private @Nullable Page page;

  private boolean isPageSent;
  private boolean hasListed;

  PartitionWatch(NameWatch watch, int partitionId, byte[] prefix) {
    this.watch = watch;
    this.partitionId = partitionId;
    this.prefix = prefix;
    owner = watch.owner;
    watchKey = owner.context.loop().getRandom().nextLong();
    poll = new Poll();
  }

  /** Returns whether it has sent every name that existed when it began. */
  boolean hasListed() {
    return hasListed;
  }

  void sendPoll() {
    owner.upstream.submit(poll);
  }

  void sendPage() {
    if (page != null) {
      isPageSent = true;
      owner.upstream.submit(page);
    }
  }

  void close() {
    owner.upstream.cancel(poll);
    dropPage();
    owner.removeFromQueues(this);
    if (polledNodeId != ClusterView.NO_NODE
        && owner.context.cluster().getPartitions().containsId(partitionId)) {
      owner.context.messenger().send(polledNodeId, partitionId, WatchMessages.UNWATCH, watchKey);
    }
  }

  private void queuePage(byte[] startName, long timestamp) {
    page =
        new Page(new ListRange(startName, ListMessages.getEndName(prefix), PAGE_LIMIT, timestamp));
    owner.queuePage(this);
  }

  private void dropPage() {
    if (page != null && isPageSent) {
      owner.upstream.cancel(page);
      owner.onPageEnded();
    }
    page = null;
    isPageSent = false;
  }

  private final class Poll extends UpstreamRequest<NamePoll, NamePollResult> {
    Poll() {
      super(PartitionWatch.this.partitionId, NamePoll.TYPE);
    }

    @Override
    protected NamePoll createBody() {
      polledNodeId = owner.context.cluster().getLeader(getPartitionId());
      return new NamePoll(watchKey, cursor, prefix);
    }

    @Override
    protected void onResult(NamePollResult result) {
      if (result.entries().isEmpty()) {
        if (cursor != WatchMessages.NO_CURSOR) {
          owner.context.counters().increment("watch.listed_again");
        }
        dropPage();
        queuePage(prefix, result.timestamp());
      } else {
        watch.sendNames(result.entries(), /* isListed= */ false);
      }
      cursor = result.cursor();
      owner.queuePoll(PartitionWatch.this);
      owner.sendRequests();
    }

    @Override
    protected void onPartitionRetired() {
      watch.onPartitionRetired(getPartitionId());
    }
  }

  private final class Page extends UpstreamRequest<ListRange, ListResult> {
    private final ListRange range;

    Page(ListRange range) {
      super(PartitionWatch.this.partitionId, ListRange.TYPE);
      this.range = range;
    }

    @Override
    protected ListRange createBody() {
      return range;
    }

    @Override
    protected void onResult(ListResult result) {
      dropPage();
      watch.sendNames(result.entries(), /* isListed= */ true);
      if (result.resumeName().length > 0) {
        queuePage(result.resumeName(), range.timestamp());
      } else if (!hasListed) {
        hasListed = true;
        watch.onPartitionListed();
      }
      owner.sendRequests();
    }

    @Override
    protected void onPartitionRetired() {
      watch.onPartitionRetired(getPartitionId());
    }
  }
}
