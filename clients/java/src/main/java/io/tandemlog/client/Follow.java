package io.tandemlog.client;

import org.jspecify.annotations.Nullable;

/** An open follow of one stream. It resumes by itself after a reconnect. Thread-safe. */
public interface Follow extends AutoCloseable {
  String getStream();

  /** Returns the offset after the last record passed to the handler, or -1 before it has opened. */
  long getNextOffset();

  /**
   * Returns the text that identifies the history of this follow's offsets, or null before it has
   * opened. It names the latest record that the follow knows of, so store the current text with
   * each offset, and pass both to {@link Position#offset(long, String)}.
   */
  @Nullable String getHistory();

  /**
   * Returns the position of {@link #getNextOffset}, or null before the follow has opened. See
   * {@link StreamRecord#getNextPosition}.
   */
  default @Nullable Position getNextPosition() {
    long offset = getNextOffset();
    String history = getHistory();
    return history == null || offset < 0 ? null : Position.offset(offset, history);
  }

  /** Adds to the demand of a follow opened {@link FollowOptions#withManualDemand}. */
  void request(long recordCount);

  /** Ends the follow without an event. A handler call that has already begun still completes. */
  @Override
  void close();
}
