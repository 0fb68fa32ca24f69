package io.tandemlog.server.gateway.follow;

import io.tandemlog.server.messages.ListMessages.ListEntry;
import io.tandemlog.server.messages.StreamMessages;
import io.tandemlog.server.messages.StreamMessages.StatResult;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.UpstreamRequests;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Replaces the first offsets of a listed page by start offsets, with a STAT of each trimmed stream.
 * It serves clusters at format level 1, whose leaders cannot list start offsets.
 */
final class StartOffsetLookup {
  private static final int MAX_OUTSTANDING_COUNT = 32;

  private final UpstreamRequests upstream;
  private final int partitionId;
  private final List<ListEntry> entries;
  private final Consumer<List<ListEntry>> resultHandler;
  private final Runnable retirementHandler;
  private final Set<Stat> outstanding = new LinkedHashSet<>();
  private int nextIndex;

  StartOffsetLookup(
      UpstreamRequests upstream,
      int partitionId,
      List<ListEntry> entries,
      Consumer<List<ListEntry>> resultHandler,
      Runnable retirementHandler) {
    this.upstream = upstream;
    this.partitionId = partitionId;
    this.entries = new ArrayList<>(entries);
    this.resultHandler = resultHandler;
    this.retirementHandler = retirementHandler;
  }

  void sendRequests() {
    for (; nextIndex < entries.size() && outstanding.size() < MAX_OUTSTANDING_COUNT; nextIndex++) {
      if (entries.get(nextIndex).firstOffset() > 0) {
        Stat stat = new Stat(nextIndex);
        outstanding.add(stat);
        upstream.submit(stat);
      }
    }
    if (outstanding.isEmpty()) {
      resultHandler.accept(entries);
    }
  }

  void cancel() {
    outstanding.forEach(upstream::cancel);
  }

  private final class Stat extends UpstreamRequest<StreamName, StatResult> {
    private final int index;

    Stat(int index) {
      super(StartOffsetLookup.this.partitionId, StreamMessages.STAT);
      this.index = index;
    }

    @Override
    protected StreamName createBody() {
      return new StreamName(entries.get(index).name());
    }

    @Override
    protected void onResult(StatResult result) {
      ListEntry entry = entries.get(index);
      // A higher start offset is that of an expiry after the listing.
      long startOffset = Math.min(result.state().startOffset(), entry.firstOffset());
      entries.set(index, new ListEntry(entry.name(), startOffset, entry.nextOffset()));
      outstanding.remove(this);
      sendRequests();
    }

    @Override
    protected void onPartitionRetired() {
      retirementHandler.run();
    }
  }
}
