package io.tandemlog.http;

import io.netty.channel.EventLoop;
import io.tandemlog.http.bridge.Quota;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Bounds the sum of the small buffers that wait for their receivers in viewers' connections. Above
 * the limit it closes the viewers that have made no progress for longest, which can resume. A
 * thread closes its own such viewers before it goes on, so it cannot allocate faster than it
 * releases. Thread-safe.
 */
final class StalledBuffers {
  final Quota quota;

  /** In order of their last progress. */
  private final SequencedMap<Holder, Long> bytesByHolder = new LinkedHashMap<>();

  private final Map<EventLoop, List<Holder>> evictedByThread = new HashMap<>();

  interface Holder {
    EventLoop getThread();

    /** Closes the connection, and releases its buffers at once. Called on {@link #getThread}. */
    void abortConnection();
  }

  StalledBuffers(Quota quota) {
    this.quota = quota;
  }

  /** Called on the thread of {@code holder}, whose connection it may abort. */
  void addBytes(Holder holder, long byteCount) {
    chargeBytes(holder, byteCount);
    abortEvicted(holder.getThread());
  }

  synchronized void removeBytes(Holder holder, long byteCount) {
    Long heldBytes = bytesByHolder.remove(holder);
    if (heldBytes != null) {
      quota.release(Math.min(heldBytes, byteCount));
      if (heldBytes > byteCount) {
        bytesByHolder.put(holder, heldBytes - byteCount);
      }
    }
  }

  private synchronized void chargeBytes(Holder holder, long byteCount) {
    bytesByHolder.merge(holder, byteCount, Long::sum);
    if (quota.tryAcquire(byteCount)) {
      return;
    }
    quota.forceAcquire(byteCount);
    while (quota.getUsedAmount() > quota.getLimit()) {
      Map.Entry<Holder, Long> oldest = bytesByHolder.pollFirstEntry();
      quota.release(oldest.getValue());
      EventLoop thread = oldest.getKey().getThread();
      evictedByThread.computeIfAbsent(thread, _ -> new ArrayList<>()).add(oldest.getKey());
      if (!thread.inEventLoop()) {
        thread.execute(() -> abortEvicted(thread));
      }
    }
  }

  private void abortEvicted(EventLoop thread) {
    takeEvicted(thread).forEach(Holder::abortConnection);
  }

  private synchronized List<Holder> takeEvicted(EventLoop thread) {
    return Objects.requireNonNullElse(evictedByThread.remove(thread), List.of());
  }
}
