package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.Entry;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.StreamWrite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Applies entries once their streams are in memory. No disk read happens on the loop: an entry with
 * a cold stream waits, while one batch loads the cold streams of the entries that are queued, up to
 * the cache's limit of pending loads.
 */
public final class EntryApplier {
  private final PartitionState state;
  private final Runnable resumeApply;
  private final ByteBufAllocator allocator;
  private final CacheWarmer warmer;
  private final ArrayDeque<byte[]> upcomingEntries = new ArrayDeque<>();
  private final List<Stream> resolved = new ArrayList<>();
  private final Set<StreamName> loadingNames = new HashSet<>();

  /** The number of queued entries whose streams have been loaded for them. */
  private int preloadedEntryCount;

  public EntryApplier(
      PartitionState state, ByteBufAllocator allocator, CacheWarmer warmer, Runnable resumeApply) {
    this.warmer = warmer;
    this.allocator = allocator;
    this.state = state;
    this.resumeApply = resumeApply;
  }

  public void prefetchEntry(byte[] operations) {
    upcomingEntries.add(operations);
  }

  /** Applies the entry, or returns false and calls {@code resumeApply} later. */
  public boolean apply(byte[] operations, long payloadPosition) {
    if (!loadingNames.isEmpty()) {
      return false;
    }
    dropAnnouncements(operations);
    Entry entry = Entry.decode(operations, allocator);
    EntryWarmer.warmEntry(entry, state, warmer);
    resolveStreams(entry, false);
    if (!loadingNames.isEmpty()) {
      preloadStreams();
      resolved.clear();
      return false;
    }
    state.apply(entry, resolved.iterator(), payloadPosition);
    preloadedEntryCount = Math.max(0, preloadedEntryCount - 1);
    state.streams.onEntryApplied(resolved.size(), preloadedEntryCount > 0);
    resolved.clear();
    return true;
  }

  private void preloadStreams() {
    long maxLoadCount = state.streams.getMaxLoadCount();
    preloadedEntryCount = Math.max(1, preloadedEntryCount);
    while (!upcomingEntries.isEmpty() && loadingNames.size() < maxLoadCount) {
      resolveStreams(Entry.decode(upcomingEntries.remove(), allocator), true);
      preloadedEntryCount++;
    }
  }

  /** Drops the announcement of this entry, and those of earlier entries that were overwritten. */
  @SuppressWarnings("ReferenceEquality") // The replica passes the array that it announced.
  private void dropAnnouncements(byte[] operations) {
    if (upcomingEntries.contains(operations)) {
      while (upcomingEntries.element() != operations) {
        upcomingEntries.remove();
      }
      upcomingEntries.remove();
    }
  }

  private void resolveStreams(Entry entry, boolean isPreload) {
    for (Operation operation : entry.operations()) {
      if (operation instanceof Prepare prepare) {
        for (StreamWrite write : prepare.writes()) {
          resolveStream(write.name(), write.hasConditionsOrCursors(), isPreload);
        }
      } else if (operation instanceof Operation.Trim trim) {
        resolveStream(trim.name(), false, isPreload);
      } else if (operation instanceof Operation.Delete delete) {
        resolveStream(delete.name(), false, isPreload);
      }
    }
  }

  private void resolveStream(StreamName name, boolean needsCursors, boolean isPreload) {
    Stream stream = state.streams.findForWrite(name, needsCursors);
    if (stream != null) {
      resolved.add(stream);
    } else if (loadingNames.add(name)) {
      state.streams.loadForWrite(
          name,
          needsCursors,
          isPreload,
          () -> {
            loadingNames.remove(name);
            if (loadingNames.isEmpty()) {
              resumeApply.run();
            }
          });
    }
  }
}
