package io.tandemlog.client;

import io.tandemlog.protocol.StreamState;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a {@link GroupInbox} and its attempts share. Runs on the loop. */
final class InboxState {
  static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  static final long NO_OFFSET = -1;

  /** Tells an input from one that has its offset after a restore. */
  record InputId(long endOffset, long timestamp) {
    InputId(StreamRecord input) {
      this(input.getOffset() + 1, input.getTimestamp());
    }
  }

  /** An input whose last attempt has failed. Only its dead letter stores that. */
  record ExhaustedInput(InputId id, String reason) {}

  private record Wait(BooleanSupplier isSatisfied, Runnable task) {}

  final GroupContext context;
  final String stream;
  boolean isStopped;
  boolean mayBeOwner;

  /** Whether the cluster may have lost data since the follow has opened. */
  boolean isStale;

  /** As of this host's latest reply as the owner. Null if they must be read. */
  @Nullable InboxCursors cursors;

  /** The inputs below this offset have been consumed. */
  long skippedEndOffset;

  /** The inputs below this offset join no batch, because one of them may have failed. */
  long unbatchedEndOffset;

  /** The lowest offset that this host has received, and has not seen consumed. */
  long unansweredOffset = NO_OFFSET;

  /** The latest input whose reply or dead letter may have committed. */
  @Nullable InputId lastSubmitted;

  @Nullable ExhaustedInput exhaustedInput;

  /** The consecutive attempts that an outage or a quota has ended. */
  int postponementCount;

  /** The size of a reply for which there was no memory. The next attempt reserves it first. */
  int discardedReplyBytes;

  /** Whether that reply was discarded after it had stalled. */
  boolean hasReplyStalled;

  /** That of the running attempt, for which other hosts of the process may wait. */
  AttemptScheduler.@Nullable Slot slot;

  /** Set during a call of the handler. Tests whether that call is in {@link System#exit}. */
  volatile @Nullable BooleanSupplier exitCheck;

  /** The wait before the next follow. */
  long retryDelayNanos;

  private boolean isExpiryUnobserved;
  private @Nullable Wait currentWait;

  /** {@code isInitial} says that the stream is older than this host's assignment of it. */
  InboxState(GroupContext context, String stream, boolean isInitial) {
    this.context = context;
    this.stream = stream;
    isExpiryUnobserved = isInitial;
  }

  /** Reads the stream's state, and warns of inputs that a delete or an expiry has removed. */
  void readState(Consumer<StreamState> onResult, Consumer<TandemException> onError) {
    context.claimPermits.acquire(
        release ->
            context.stat(
                stream,
                state -> {
                  release.run();
                  observeState(state);
                  onResult.accept(state);
                },
                error -> {
                  release.run();
                  onError.accept(error);
                }));
  }

  /** Returns the offset at which a follow from the position starts. */
  long getPosition(StreamState state) {
    return state.cursors().getOrDefault(context.cursorNames.position(), state.startOffset());
  }

  /** Runs {@code task} once {@code isSatisfied} holds or the inbox is stopped, maybe at once. */
  void waitUntil(BooleanSupplier isSatisfied, Runnable task) {
    if (isStopped || isSatisfied.getAsBoolean()) {
      task.run();
    } else {
      currentWait = new Wait(isSatisfied, task);
    }
  }

  /** Runs {@code task} after the delay, or sooner if the inbox is stopped. */
  void waitThen(long delayNanos, Runnable task) {
    boolean[] hasElapsed = {delayNanos == 0};
    waitUntil(() -> hasElapsed[0], task);
    if (delayNanos > 0) {
      context.schedule(
          delayNanos,
          () -> {
            hasElapsed[0] = true;
            notifyChange();
          });
    }
  }

  /** Called after any change that the inbox may wait for. */
  void notifyChange() {
    if (currentWait != null && (isStopped || currentWait.isSatisfied.getAsBoolean())) {
      context.post(currentWait.task);
      currentWait = null;
    }
  }

  private void observeState(StreamState state) {
    Long owner = state.cursors().get(context.cursorNames.owner());
    mayBeOwner |= owner != null && owner == context.hostId;
    long endOffset = state.isDeleted() ? state.nextOffset() : state.startOffset();
    if (unansweredOffset != NO_OFFSET && unansweredOffset < endOffset) {
      GroupContext.LOG.warn(
          "offsets {} to {} of \"{}\" were deleted or expired before this host answered them",
          unansweredOffset,
          endOffset - 1,
          stream);
      unansweredOffset = NO_OFFSET;
    } else if (isExpiryUnobserved && state.startOffset() > 0 && owner == null) {
      GroupContext.LOG.warn(
          "\"{}\" has expired at offset {}, and any inputs that waited then have no reply",
          stream,
          state.startOffset());
    }
    isExpiryUnobserved = false;
  }
}
