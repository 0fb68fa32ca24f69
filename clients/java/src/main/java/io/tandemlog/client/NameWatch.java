package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.TaggedFields;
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
  private static final int INITIAL_FLAG = 1;
  private static final int CAUGHT_UP_FLAG = 2;
  private static final int HISTORY_CHANGED_FLAG = 4;

  final String prefix;
  final Listener listener;

  /** Its {@code watch_id} on the current connection, or 0. Owned by {@link WatchTable}. */
  long id;

  private final WatchTable table;
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private int reopenNameCount = Integer.MAX_VALUE;
  private boolean hasCaughtUp;

  /** That of the latest WATCH_NAMES. The next watch continues from it. */
  private byte[] state = new byte[0];

  /** Receives the changes of a watch, on the loop. */
  interface Listener {
    /**
     * Reports a new name. After {@link #markEnded} it reports the name again if that is used again,
     * or if its history may have changed.
     *
     * @param isInitial whether the stream existed at the start. Otherwise, with {@link
     *     #needsStartOffsets}, its first offset is that of the first record that the listener has
     *     not had, even if that is trimmed.
     */
    void onStreamFound(StreamSummary stream, boolean isInitial);

    /** Reports that the stream is deleted or has expired. It can come much later. */
    void onStreamForgotten(String stream);

    /** Reports that every stream which existed when the watch was added has been found. */
    void onListed();

    void onWatchFailed(TandemException error);

    /** Reports that a partition may have lost records, as in a restore or a recovery. */
    default void onHistoryChanged() {}

    default boolean needsStartOffsets() {
      return false;
    }
  }

  private static final class Entry {
    /** The latest {@code watch_id} that has announced it. */
    long watchId;

    /** The highest next offset that was announced since it was last reported again. */
    long nextOffset;

    long endOffset = NO_END_OFFSET;

    /** Whether its history may have changed since it was last reported. */
    boolean needsCheck;

    /** Whether its latest report has had its {@link #markEnded}. */
    boolean isEnded;
  }

  NameWatch(WatchTable table, String prefix, Listener listener) {
    this.table = table;
    this.prefix = prefix;
    this.listener = listener;
  }

  Iterable<String> getNames() {
    return entries.keySet();
  }

  /** Makes it report {@code stream} only after {@link #markEnded}. */
  void addKnownName(String stream) {
    entries.put(stream, new Entry());
  }

  /** Writes the fields of WATCH_OPEN that follow {@code watch_id}. */
  void writeOpen(ByteBuf output) {
    Wire.writeString(output, prefix);
    TaggedFields.writeField(
        output,
        FieldTag.WATCH_OPEN_STATE,
        value -> Wire.writeBytes(value.writeBoolean(listener.needsStartOffsets()), state));
  }

  /**
   * Records that a follow of the found {@code stream} has ended before {@code endOffset}, or with
   * -1 before it opened. The stream is reported again once it has a later record.
   */
  void markEnded(String stream, long endOffset) {
    Entry entry = entries.get(stream);
    if (entry != null) {
      entry.isEnded = true;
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
        listener.onStreamFound(stream, (flags & INITIAL_FLAG) != 0);
      } else {
        reportIfReused(stream.name(), entry);
      }
    }
    state = Wire.readBytes(body);
    if ((flags & HISTORY_CHANGED_FLAG) != 0) {
      onHistoryChanged();
    }
    if ((flags & CAUGHT_UP_FLAG) != 0) {
      onCaughtUp();
    } else if (entries.size() >= reopenNameCount) {
      reopenNameCount = Integer.MAX_VALUE;
      table.reopenWatch(this);
    }
  }

  private void reportIfReused(String stream, Entry entry) {
    long endOffset = entry.endOffset;
    if (entry.nextOffset > endOffset || (entry.needsCheck && endOffset != NO_END_OFFSET)) {
      var summary = new StreamSummary(stream, endOffset, Math.max(endOffset, entry.nextOffset));
      entry.endOffset = NO_END_OFFSET;
      entry.nextOffset = 0;
      entry.needsCheck = false;
      entry.isEnded = false;
      listener.onStreamFound(summary, /* isInitial= */ false);
    }
  }

  void onHistoryChanged() {
    listener.onHistoryChanged();
    new LinkedHashMap<>(entries)
        .forEach(
            (name, entry) -> {
              entry.needsCheck = true;
              reportIfReused(name, entry);
            });
  }

  private void onCaughtUp() {
    List<String> missingNames = new ArrayList<>();
    // A restore can bring a deleted stream back, so it forgets names only to bound its memory.
    if (entries.size() >= MIN_REOPEN_NAME_COUNT) {
      entries.forEach(
          (name, entry) -> {
            if (entry.watchId != id && (entry.isEnded || !entry.needsCheck)) {
              missingNames.add(name);
            }
          });
    }
    missingNames.forEach(entries::remove);
    missingNames.forEach(listener::onStreamForgotten);
    reopenNameCount = Math.max(MIN_REOPEN_NAME_COUNT, 2 * entries.size());
    if (!hasCaughtUp) {
      hasCaughtUp = true;
      listener.onListed();
    }
  }
}
