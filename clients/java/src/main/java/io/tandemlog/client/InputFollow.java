package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.HistoryToken;
import java.util.concurrent.Executor;

/** The follow of a consumer group's inbox. Its consumer runs on the loop. */
final class InputFollow extends BufferedFollow {
  static final long NO_CONNECTION = Long.MIN_VALUE;

  long takenInputCount;
  private final GroupContext context;
  private final Runnable onReady;
  private long openedConnectionNumber = NO_CONNECTION;
  private boolean isPastTail;

  InputFollow(GroupContext context, String stream, Position start, Runnable onReady) {
    super(context.core.follows, stream, FollowOptions.from(start));
    this.context = context;
    this.onReady = onReady;
  }

  @Override
  boolean endsAtExpiry() {
    return true;
  }

  @Override
  void wakeConsumer(Executor executor) {
    context.post(onReady);
  }

  @Override
  void onPositionChecked(long offset, HistoryToken history) {
    openedConnectionNumber = context.getConnectionNumber();
    isPastTail = offset > history.getEndOffset();
  }

  boolean isPastTail() {
    return isPastTail;
  }

  /** Returns the latest connection on which the stream had all the taken inputs. */
  long getCheckedConnectionNumber() {
    TandemException error = peekError();
    boolean hasHistoryChanged = error != null && error.getCode() == ErrorCode.HISTORY_CHANGED;
    return hasHistoryChanged ? NO_CONNECTION : openedConnectionNumber;
  }
}
