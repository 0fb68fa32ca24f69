package io.tandemlog.client;

/**
 * How far a cursor is behind its stream.
 *
 * @param cursor its value. If it does not exist, the offset at which the stream began.
 */
public record StreamLag(String stream, long nextOffset, long cursor, long firstOffset) {
  /**
   * Returns the next offset minus the higher of the cursor and the first offset, and so counts no
   * trimmed record.
   */
  public long lag() {
    return nextOffset - Math.max(cursor, firstOffset);
  }
}
