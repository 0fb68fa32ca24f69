package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one stream of a consumer group, and passes one input at a time to a {@link GroupInput}.
 * Runs on the loop.
 */
final class GroupInbox {
  /** The end offset that an inbox reports after {@link #stop}. */
  static final long STOPPED = Long.MIN_VALUE;

  static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long ERROR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  final GroupContext context;
  final String stream;

  /** As of this host's latest commit as the owner. Null if they must be read. */
  @Nullable InboxCursors cursors;

  boolean mayBeOwner;
  boolean isStopped;

  /** The inputs below this offset have been consumed. */
  long skippedEndOffset;

  /** The inputs below this offset join no batch, because one of them may have failed. */
  long unbatchedEndOffset;

  private final LongConsumer endListener;

  /** The inputs after the current one that were taken from the follow for a batch. */
  private final ArrayDeque<StreamRecord> laterInputs = new ArrayDeque<>(0);

  /** Null while the inbox waits to follow its stream again, and after its end. */
  private @Nullable InputFollow follow;

  private boolean isConsuming;
  private @Nullable Runnable afterWait;

  private final class InputFollow extends BufferedFollow {
    InputFollow(Position start) {
      super(context.core.follows, stream, FollowOptions.from(start));
    }

    @Override
    boolean endsAtExpiry() {
      return true;
    }

    @Override
    void wakeConsumer(Executor executor) {
      context.post(GroupInbox.this::takeInputs);
    }
  }

  /** {@code endListener} gets the end offset of a stream that has ended, or {@link #STOPPED}. */
  GroupInbox(GroupContext context, String stream, LongConsumer endListener) {
    this.context = context;
    this.stream = stream;
    this.endListener = endListener;
  }

  void start() {
    openFollow(Position.cursor(context.options.group()));
  }

  /** Ends the inbox after the running attempt. */
  void stop() {
    if (isStopped) {
      return;
    }
    isStopped = true;
    if (follow != null) {
      follow.close();
    }
    endWait();
    context.post(this::takeInputs);
  }

  /** Returns the current {@code input}, and the received ones that may share its transaction. */
  List<StreamRecord> createBatch(StreamRecord input) {
    int laterCount =
        input.getOffset() < unbatchedEndOffset ? 0 : context.options.maxBatchSize() - 1;
    while (laterInputs.size() < laterCount && follow != null && follow.hasRecords()) {
      if (follow.take() instanceof StreamRecord later) {
        laterInputs.add(later);
      }
    }
    List<StreamRecord> batch = new ArrayList<>(List.of(input));
    laterInputs.stream().limit(laterCount).forEach(batch::add);
    return batch;
  }

  /** Called by the current input, once the position is past it or the inbox is stopped. */
  void onInputEnded() {
    isConsuming = false;
    takeInputs();
  }

  /** Called by the current input, if it is past the position or the stream is deleted. */
  void onFollowStale() {
    isConsuming = false;
    closeFollow();
    waitThen(MIN_WAIT_NANOS, this::start);
  }

  /** Committing the same object again is a retry, never a second copy. */
  void commit(
      Transaction transaction, Consumer<CommitResult> onResult, Consumer<TandemException> onError) {
    context.commitPermits.acquire(
        release ->
            context.commit(
                transaction,
                result -> {
                  release.run();
                  onResult.accept(result);
                },
                error -> {
                  release.run();
                  if (isStopped || !error.isRetryable()) {
                    onError.accept(error);
                  } else {
                    waitThen(MIN_WAIT_NANOS, () -> commit(transaction, onResult, onError));
                  }
                }));
  }

  /** Runs {@code task} after the delay, or sooner if the inbox is stopped. */
  void waitThen(long delayNanos, Runnable task) {
    afterWait = task;
    // Only stop() ends a wait early, so a late timer can end only a wait that has no delay.
    context.schedule(isStopped ? 0 : delayNanos, this::endWait);
  }

  /** Logs an error that needs attention, and returns the delay before the next try. */
  long reportError(TandemException error) {
    ErrorCode code = error.getCode();
    boolean isExpected =
        code == ErrorCode.CONDITION_FAILED
            || code == ErrorCode.CLIENT_CLOSED
            || (code == ErrorCode.STREAM_DELETED && error.getStream().equals(stream));
    if (code == ErrorCode.HISTORY_CHANGED) {
      GroupContext.LOG.warn("replies of \"{}\" may be lost or repeated", stream, error);
    } else if (!isExpected && !GroupContext.isTransient(error)) {
      GroupContext.LOG.error("cannot consume \"{}\", and will try again", stream, error);
      return ERROR_DELAY_NANOS;
    }
    return MIN_WAIT_NANOS;
  }

  private void endWait() {
    if (afterWait != null) {
      context.post(afterWait);
      afterWait = null;
    }
  }

  private void openFollow(Position start) {
    if (isStopped) {
      releaseInbox();
      return;
    }
    cursors = null;
    skippedEndOffset = 0;
    InputFollow opened = new InputFollow(start);
    follow = opened;
    opened.start();
  }

  private void closeFollow() {
    if (follow != null) {
      follow.close();
      follow = null;
      laterInputs.clear();
    }
  }

  private void takeInputs() {
    while (follow != null && !isConsuming) {
      Object item = laterInputs.isEmpty() ? follow.take() : laterInputs.remove();
      if (isStopped) {
        closeFollow();
        releaseInbox();
      } else if (item == null) {
        return;
      } else if (item instanceof TandemException error) {
        onFollowEnded(error, follow.getNextOffset());
        return;
      } else if (item instanceof StreamRecord input && input.getOffset() >= skippedEndOffset) {
        isConsuming = true;
        new GroupInput(this, input).advance();
      }
    }
  }

  private void onFollowEnded(TandemException error, long nextOffset) {
    closeFollow();
    if (error.isEndOfStream()) {
      endListener.accept(nextOffset);
    } else if (error.getCode() == ErrorCode.OFFSET_TRIMMED) {
      openFollow(Position.earliest());
    } else {
      waitThen(reportError(error), this::start);
    }
  }

  /** If this fails, the next host claims the inbox after the handover's timeout. */
  private void releaseInbox() {
    Runnable onDone = () -> endListener.accept(STOPPED);
    if (!mayBeOwner) {
      onDone.run();
      return;
    }
    Transaction release =
        GroupContext.createBuilder(stream)
            .expectCursor(stream, context.ownerCursor, context.hostId)
            .setCursor(stream, context.ownerCursor, 0)
            .build();
    commit(release, result -> onDone.run(), error -> onDone.run());
  }
}
