package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reports each stream with a prefix once, from the gateway's announcements, which repeat names.
 * Runs on the loop.
 *
 * <p>No announcement says that a stream is gone. The watch therefore opens again whenever the
 * number of known names has doubled, and forgets those that the new listing lacks.
 */
final class NameWatch {
  /** As an end offset, it keeps a stream from being reported again while it exists. */
  static final long NO_END_OFFSET = Long.MAX_VALUE;

  private static final int MIN_REOPEN_NAME_COUNT = 4096;
  private static final int LISTED_FLAG = 1;
  private static final int CAUGHT_UP_FLAG = 2;

  final String prefix;
  final Listener listener;

  /** Its {@code watch_id} on the current connection, or 0. Owned by {@link WatchTable}. */
  long id;

  private final WatchTable table;
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private int reopenNameCount = Integer.MAX_VALUE;
  private boolean hasCaughtUp;

  /** Receives the changes of a watch, on the loop. */
  interface Listener {
    /**
     * Reports a new name, or one that is used again after {@link #markEnded}.
     *
     * @param isInitial whether the stream is from the watch's first listing. Otherwise its first
     *     offset is that of the first record that the listener has not had, even if that is
     *     trimmed.
     */
    void onStreamFound(StreamSummary stream, boolean isInitial);

    /** Reports that the stream is deleted or has expired. It can come much later. */
    void onStreamForgotten(String stream);

    /** Reports that every stream which existed when the watch was added has been found. */
    void onListed();

    void onWatchFailed(TandemException error);
  }

  private static final class Entry {
    /** The latest {@code watch_id} that has announced it. */
    long watchId;

    /** The highest announced next offset. */
    long nextOffset;

    long endOffset = NO_END_OFFSET;
  }

  NameWatch(WatchTable table, String prefix, Listener listener) {
    this.table = table;
    this.prefix = prefix;
    this.listener = listener;
  }

  Iterable<String> getNames() {
    return entries.keySet();
  }

  /**
   * Records that a follow of the found {@code stream} has ended before {@code endOffset}, or with
   * -1 before it opened. The stream is reported again once it has a later record.
   */
  void markEnded(String stream, long endOffset) {
    Entry entry = entries.get(stream);
    if (entry != null) {
      entry.endOffset = endOffset < 0 ? entry.nextOffset : endOffset;
      reportIfReused(stream, entry);
    } else if (hasCaughtUp) {
      listener.onStreamForgotten(stream);
    }
  }

  /** Takes the fields of WATCH_NAMES that follow {@code watch_id}. */
  void onNames(ByteBuf body) {
    int flags = Wire.readUnsignedByte(body);
    for (int remaining = Wire.readVarintAsInt(body); remaining > 0; remaining--) {
      var stream =
          new StreamSummary(Wire.readString(body), Wire.readVarint(body), Wire.readVarint(body));
      Entry known = entries.get(stream.name());
      Entry entry = known != null ? known : new Entry();
      entry.watchId = id;
      entry.nextOffset = Math.max(entry.nextOffset, stream.nextOffset());
      if (known == null) {
        entries.put(stream.name(), entry);
        boolean isListed = (flags & LISTED_FLAG) != 0;
        // A later listing does not show how much of a new stream is trimmed already.
        listener.onStreamFound(
            isListed && hasCaughtUp
                ? new StreamSummary(stream.name(), 0, stream.nextOffset())
                : stream,
            isListed && !hasCaughtUp);
      } else {
        reportIfReused(stream.name(), entry);
      }
    }
    if ((flags & CAUGHT_UP_FLAG) != 0) {
      onCaughtUp();
    } else if (entries.size() >= reopenNameCount) {
      reopenNameCount = Integer.MAX_VALUE;
      table.reopenWatch(this);
    }
  }

  private void reportIfReused(String stream, Entry entry) {
    if (entry.nextOffset > entry.endOffset) {
      StreamSummary summary = new StreamSummary(stream, entry.endOffset, entry.nextOffset);
      entry.endOffset = NO_END_OFFSET;
      listener.onStreamFound(summary, /* isInitial= */ false);
    }
  }

  private void onCaughtUp() {
    List<String> missingNames = new ArrayList<>();
    entries.forEach(
        (name, entry) -> {
          if (entry.watchId != id) {
            missingNames.add(name);
          }
        });
    missingNames.forEach(entries::remove);
    missingNames.forEach(listener::onStreamForgotten);
    reopenNameCount = Math.max(MIN_REOPEN_NAME_COUNT, 2 * entries.size());
    if (!hasCaughtUp) {
      hasCaughtUp = true;
      listener.onListed();
    }
  }
}
