package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.Wire;
import java.util.ArrayDeque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one listing. Leaders keep a timestamp's states only briefly, so it requests the
 * pages without waiting for their consumer, and holds them encoded. Thread-safe.
 */
final class PageQueue {
  private final RequestSubmitter requests;
  private final Query query;
  private final ArrayDeque<CompletableFuture<Page>> pages = new ArrayDeque<>();
  private ListingSnapshot snapshot = ListingSnapshot.NEW;
  private String after;
  private long remainingCount;
  private long heldBytes;
  private boolean isWaiting;

  /**
   * @param limit the most streams of all pages
   * @param states null if the pages have no states
   */
  record Query(String prefix, String after, long limit, @Nullable StateQuery states) {
    static Query ofPrefix(String prefix, @Nullable StateQuery states) {
      return new Query(prefix, "", Long.MAX_VALUE, states);
    }
  }

  /** {@code result} is that of a LIST_STREAMS. */
  record Page(ByteBuf result, boolean isLast) {}

  PageQueue(RequestSubmitter requests, Query query) {
    this.requests = requests;
    this.query = query;
    after = query.after;
    remainingCount = query.limit;
  }

  /** Must be called only after the previous page has arrived, and only if that is not the last. */
  CompletableFuture<Page> takePage() {
    CompletableFuture<Page> next;
    synchronized (this) {
      requestNextPage();
      next = pages.poll();
    }
    return next == null
        ? CompletableFuture.failedFuture(new CancellationException("the listing is closed"))
        : next.thenApply(this::releasePage);
  }

  synchronized void close() {
    remainingCount = 0;
    pages.clear();
  }

  private synchronized Page releasePage(Page page) {
    heldBytes -= page.result.readableBytes();
    requestNextPage();
    return page;
  }

  private void requestNextPage() {
    if (!isWaiting && remainingCount > 0 && heldBytes < requests.pageBufferBytes) {
      isWaiting = true;
      int pageSize = (int) Math.min(remainingCount, Limits.MAX_LIST_PAGE_STREAMS);
      pages.add(
          requests.submitListing(
              query.prefix,
              after,
              pageSize,
              snapshot,
              query.states,
              result -> receivePage(result, pageSize)));
    }
  }

  /** Runs on the loop, so a consumer that blocks delays no request. */
  private synchronized Page receivePage(ByteBuf result, int pageSize) {
    ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(result));
    snapshot = ListingSnapshot.read(result);
    int count = Wire.readLength(result);
    for (int i = 0; i < count; i++) {
      if (i < count - 1) {
        Wire.skipBytes(result);
      } else {
        after = Wire.readString(result);
      }
      Wire.readVarint(result);
      Wire.readVarint(result);
    }
    boolean isLast = count < pageSize || count == remainingCount;
    remainingCount = isLast ? 0 : Math.max(0, remainingCount - count);
    heldBytes += copy.readableBytes();
    isWaiting = false;
    requestNextPage();
    return new Page(copy, isLast);
  }
}
