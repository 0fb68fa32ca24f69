package io.tandemlog.server.gateway.follow;

import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.LiveRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Delivers consecutive live records after loading their subscriptions and follows into the cache.
 * The loads of one pass are independent, so their misses overlap.
 */
final class LiveRecordBatch implements Messenger.Handler<LiveRecord> {
  private static final int MAX_RECORD_COUNT = 64;

  private final FollowService service;
  private final List<LiveRecord> records = new ArrayList<>();
  private final @Nullable Object[] candidates = new Object[MAX_RECORD_COUNT];
  private int sourceNodeId;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  LiveRecordBatch(FollowService service) {
    this.service = service;
  }

  @Override
  public void onMessage(int sourceNodeId, int target, LiveRecord live) {
    this.sourceNodeId = sourceNodeId;
    records.add(live);
    if (records.size() == MAX_RECORD_COUNT) {
      onBatchEnd();
    }
  }

  @Override
  public void onBatchEnd() {
    int count = records.size();
    for (int i = 0; i < count; i++) {
      candidates[i] = service.guessSubscription(records.get(i));
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += candidates[i] instanceof Subscription candidate ? candidate.tailOffset : 0;
    }
    for (int i = 0; i < count; i++) {
      if (candidates[i] instanceof Subscription candidate && candidate.firstFollow != null) {
        sum +=
            candidate.getBytes().length
                + candidate.firstFollow.nextOffset
                + candidate.firstFollow.historyId;
      }
      candidates[i] = null;
    }
    checksum = sum;
    for (int i = 0; i < count; i++) {
      service.deliverLiveRecord(sourceNodeId, records.get(i));
    }
    records.clear();
  }
}
