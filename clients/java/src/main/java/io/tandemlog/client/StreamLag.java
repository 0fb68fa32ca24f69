package io.tandemlog.client;

/**
 * How far a cursor is behind its stream.
 *
 * @param cursor its value. If it does not exist, the offset at which the stream began.
 */
public record StreamLag(String stream, long nextOffset, long cursor) {
  /** Returns the next offset minus the cursor, or {@link Long#MAX_VALUE} if that overflows. */
  public long lag() {
    return cursor < 0 && nextOffset - cursor < 0 ? Long.MAX_VALUE : nextOffset - cursor;
  }
}
