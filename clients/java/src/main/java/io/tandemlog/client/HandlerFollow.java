package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.Executor;

/** A follow whose items go to a {@link FollowHandler}, in a task on the handler executor. */
class HandlerFollow extends BufferedFollow implements Runnable {
  private static final int ITEMS_PER_TURN = 1024;

  private final FollowHandler handler;
  private volatile boolean isRunning;

  HandlerFollow(FollowTable table, String stream, FollowOptions options, FollowHandler handler) {
    super(table, stream, options);
    this.handler = requireNonNull(handler, "handler");
  }

  @Override
  final void wakeConsumer(Executor executor) {
    executor.execute(this);
  }

  @Override
  final boolean isWaitingForThread() {
    return !isRunning;
  }

  @Override
  public final void run() {
    for (int count = 0; count < ITEMS_PER_TURN; count++) {
      // Once take returns null another run may start, so the flag is not written after that.
      Object item = take();
      if (item == null) {
        return;
      } else if (item instanceof TandemException error) {
        reportEnd(error);
        return;
      }
      isRunning = true;
      try {
        deliver(item);
      } catch (Throwable e) {
        close();
        reportEnd(TandemException.ofHandlerFailure(getStream(), e));
        return;
      }
      isRunning = false;
    }
    table.context.dispatcher.requeue(this);
  }

  /** Called after the handler's {@code onOpened}. */
  void afterOpened() {}

  /** Called before each {@code onRecord} of the handler. */
  void beforeRecord(StreamRecord record) {}

  /** Called after the handler's last event, even if that has thrown. */
  void afterEnded(TandemException error) {}

  /** Called once for each {@link Event} and error. Returns whether the handler does not get it. */
  boolean tryWithhold(Object item) {
    return false;
  }

  private void deliver(Object item) {
    if (item instanceof StreamRecord record) {
      beforeRecord(record);
      handler.onRecord(record);
      return;
    }
    if (!tryWithhold(item)) {
      reportEvent(item);
    }
    if (item == Event.OPENED) {
      afterOpened();
    }
  }

  private void reportEvent(Object event) {
    if (event == Event.OPENED) {
      handler.onOpened(getStream(), getNextOffset());
    } else if (event == Event.HISTORY_UPDATED) {
      handler.onHistoryUpdated(getStream());
    } else {
      handler.onCaughtUp(getStream());
    }
  }

  private void reportEnd(TandemException error) {
    close();
    try {
      if (tryWithhold(error)) {
        return;
      }
      switch (error.getCode()) {
        case OFFSET_TRIMMED -> handler.onTrimmed(getStream(), error.getActualValue(), error);
        case STREAM_CLOSED -> handler.onClosed(getStream(), error);
        case STREAM_DELETED -> handler.onDeleted(getStream(), error);
        default -> handler.onError(getStream(), error);
      }
    } finally {
      afterEnded(error);
    }
  }
}
