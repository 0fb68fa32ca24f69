package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import org.slf4j.LoggerFactory;

/**
 * Receives the records and events of follows.
 *
 * <p>The calls for one follow are made one at a time, in order. Calls for different follows may be
 * concurrent. A call may block, which stalls only its follow. If it throws, the follow ends with
 * {@link #onError}.
 */
@FunctionalInterface
public interface FollowHandler {
  void onRecord(StreamRecord record);

  /** Reports the offset of the follow's first record. Called once, before any record. */
  default void onOpened(String stream, long offset) {}

  /**
   * Reports that earlier values of {@link Follow#getHistory} are not valid for later offsets, as
   * after a reboot of all machines. The follow continues without a gap. A handler that stores
   * {@link StreamRecord#getNextPosition} does not need this call.
   */
  default void onHistoryUpdated(String stream) {}

  /** Reports that the follow has reached the tail for the first time. Called once. */
  default void onCaughtUp(String stream) {}

  /** Ends the follow, because its next offset is below {@code firstOffset}. */
  default void onTrimmed(String stream, long firstOffset, TandemException error) {
    onError(stream, error);
  }

  /** Ends the follow normally, after the last record of a closed stream. */
  default void onClosed(String stream, TandemException reason) {
    onError(stream, reason);
  }

  /** Ends the follow, because its stream is deleted. */
  default void onDeleted(String stream, TandemException error) {
    onError(stream, error);
  }

  /** Ends the follow for any other reason, except {@link Follow#close}. */
  default void onError(String stream, TandemException error) {
    if (error.getCode() != ErrorCode.CLIENT_CLOSED && error.getCode() != ErrorCode.STREAM_CLOSED) {
      LoggerFactory.getLogger(FollowHandler.class).warn("follow of \"{}\" ended", stream, error);
    }
  }

  /**
   * Returns whether a {@link PrefixFollow} opens a follow of {@code stream}, which it has found.
   */
  default boolean acceptsStream(String stream) {
    return true;
  }

  /** Ends a {@link PrefixFollow} and all its follows. */
  default void onPrefixError(String prefix, TandemException error) {
    onError(prefix, error);
  }
}
