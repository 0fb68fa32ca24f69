package io.tandemlog.checker.history;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction writes and requires. However often it is submitted, it may commit only once.
 *
 * @param id unique in the history; each record carries it, with the index of its append
 */
public record Content(
    int id,
    String sender,
    boolean isOrdered,
    @Nullable String key,
    List<Append> appends,
    List<CursorOperation> cursors) {

  /** Returns the streams that it appends to or has cursors on, in order of first use. */
  public Set<String> getStreams() {
    Set<String> streams = new LinkedHashSet<>();
    appends.forEach(append -> streams.add(append.stream));
    cursors.forEach(cursor -> streams.add(cursor.stream));
    return streams;
  }

  /** One record, and the offset that it must get, if any. */
  public record Append(
      String stream, int dataLength, int dataHash, @Nullable Long expectedOffset) {}

  /** A check of a cursor, a change of it, or both. */
  public record CursorOperation(
      String stream, String name, @Nullable Long expectedValue, @Nullable Long newValue) {}
}
