package io.tandemlog.server.gateway.follow;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.messages.ListMessages;
import io.tandemlog.server.messages.ListMessages.ListEntry;
import io.tandemlog.server.messages.ListMessages.ListRange;
import io.tandemlog.server.messages.ListMessages.ListResult;
import io.tandemlog.server.messages.ListMessages.ListWatched;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.WatchMessages;
import io.tandemlog.server.messages.WatchMessages.NamePoll;
import io.tandemlog.server.messages.WatchMessages.NamePollResult;
import java.util.List;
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
  private @Nullable Page<?> page;

  private boolean isPageSent;
  private boolean hasInitialNames;
  private boolean hasListed;

  /** The leader announces the streams that are created above this timestamp. */
  private long registeredTimestamp;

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

  private void startListing() {
    long initialTimestamp = watch.selectInitialTimestamp(registeredTimestamp, hasInitialNames);
    boolean isInitial = initialTimestamp >= 0;
    queuePage(prefix, isInitial ? initialTimestamp : registeredTimestamp, isInitial);
  }

  private void queuePage(byte[] startName, long timestamp, boolean isInitial) {
    var range = new ListRange(startName, ListMessages.getEndName(prefix), PAGE_LIMIT, timestamp);
    boolean needsStarts = !isInitial && watch.needsStartOffsets;
    page =
        owner.context.cluster().getFormatLevel() >= FormatLevel.RELEASE_0_3_1
            ? new Page<>(
                ListWatched.TYPE, new ListWatched(range, needsStarts), range, isInitial, false)
            : new Page<>(ListRange.TYPE, range, range, isInitial, needsStarts);
    owner.queuePage(this);
  }

  private void dropPage() {
    if (page != null && isPageSent) {
      page.cancel();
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
        registeredTimestamp = result.timestamp();
        startListing();
      } else {
        watch.sendNames(result.entries(), /* isInitial= */ false);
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

  private final class Page<B> extends UpstreamRequest<B, ListResult> {
    private final B body;
    private final ListRange range;

    private final boolean isInitial;
    private final boolean needsLookup;
    private @Nullable StartOffsetLookup lookup;

    Page(
        RequestType<B, ListResult> type,
        B body,
        ListRange range,
        boolean isInitial,
        boolean needsLookup) {
      super(PartitionWatch.this.partitionId, type);
      this.body = body;
      this.range = range;
      this.isInitial = isInitial;
      this.needsLookup = needsLookup;
    }

    void cancel() {
      owner.upstream.cancel(this);
      if (lookup != null) {
        lookup.cancel();
      }
    }

    @Override
    protected B createBody() {
      return body;
    }

    @Override
    protected void onResult(ListResult result) {
      watch.recordBranch(getPartitionId(), result.branch());
      if (!needsLookup) {
        finishPage(result.entries(), result.resumeName());
      } else {
        lookup =
            new StartOffsetLookup(
                owner.upstream,
                getPartitionId(),
                result.entries(),
                entries -> finishPage(entries, result.resumeName()),
                this::onPartitionRetired);
        lookup.sendRequests();
      }
    }

    private void finishPage(List<ListEntry> entries, byte[] resumeName) {
      dropPage();
      watch.sendNames(entries, isInitial);
      hasInitialNames |= resumeName.length == 0;
      if (resumeName.length > 0) {
        queuePage(resumeName, range.timestamp(), isInitial);
      } else if (range.timestamp() < registeredTimestamp) {
        startListing();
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
