package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A follow without demand, by which a consumer group's host lets a leader check a position. */
final class PositionProbe extends BufferedFollow {
  /** The result for a position that is trimmed, or whose stream is deleted. */
  static final long REMOVED = Long.MAX_VALUE;

  private final GroupContext context;
  private final LongConsumer onOffset;
  private final Consumer<TandemException> onError;
  private boolean isFinished;

  private PositionProbe(
      InboxState inbox, Position start, LongConsumer onOffset, Consumer<TandemException> onError) {
    super(inbox.context.core.follows, inbox.stream, new FollowOptions(start, true, 0));
    this.onOffset = onOffset;
    this.onError = onError;
    context = inbox.context;
  }

  /**
   * Passes {@code onOffset} the offset of {@code position}, or {@link #REMOVED}. The error is
   * {@code HISTORY_CHANGED} if the stream lacks the record that {@code position} names.
   */
  static void resolvePosition(
      InboxState inbox,
      Position position,
      long timeoutNanos,
      LongConsumer onOffset,
      Consumer<TandemException> onError) {
    PositionProbe probe = new PositionProbe(inbox, position, onOffset, onError);
    probe.start();
    inbox.context.clientContext.loop.schedule(timeoutNanos, probe::finishProbe);
  }

  @Override
  void wakeConsumer(Executor executor) {
    context.clientContext.post(this::finishProbe);
  }

  private void finishProbe() {
    if (isFinished) {
      return;
    }
    isFinished = true;
    long offset = getNextOffset();
    TandemException error = peekError();
    close();
    context.post(
        () -> {
          if (offset >= 0) {
            onOffset.accept(offset);
          } else if (error == null) {
            String message = "a follow of \"" + getStream() + "\" has not opened in time";
            onError.accept(TandemException.ofFailure(ErrorCode.TIMEOUT, message));
          } else if (error.getCode() == ErrorCode.OFFSET_TRIMMED
              || error.getCode() == ErrorCode.STREAM_DELETED) {
            onOffset.accept(REMOVED);
          } else {
            onError.accept(error);
          }
        });
  }
}
