package io.tandemlog.client;

import static io.tandemlog.client.GroupContext.COMMIT_TIMEOUT_NANOS;
import static io.tandemlog.client.InboxState.MIN_WAIT_NANOS;
import static io.tandemlog.client.InboxState.NO_OFFSET;

import io.tandemlog.client.AttemptMemory.Reservation;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one stream of a consumer group, and passes one input at a time to a {@link GroupAttempt}.
 * It holds an input only during that attempt. After any outcome but a reply or a dead letter, it
 * follows its stream again. Runs on the loop.
 */
final class GroupInbox implements GroupAttempt.Listener {
  /** The end offset that an inbox reports after a stop. */
  static final long STOPPED = Long.MIN_VALUE;

  private static final long ERROR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How long a granted reservation waits for its input to arrive again. */
  private static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An inbox waits behind the others for memory at its first input, and then once in this many. */
  private static final int INPUTS_PER_TURN = 64;

  /** Receives the end of an inbox. */
  interface Listener {
    /** Gets the end offset of a stream that has ended, or {@link #STOPPED}. */
    void onInboxEnded(String stream, long endOffset);

    void onInboxFailed(TandemException error);
  }

  final InboxState state;
  private final GroupContext context;
  private final Listener listener;
  private @Nullable InputFollow follow;

  /** Whether a step runs that ends with {@link #resumeSteps}. It stays set after the end. */
  private boolean isBusy;

  /** Whether the position must be checked before the next follow. */
  private boolean isCheckDue;

  /** Set from the wait for memory until the input has arrived again. */
  private @Nullable Reservation reservation;

  GroupInbox(InboxState state, Listener listener) {
    this.state = state;
    this.listener = listener;
    context = state.context;
  }

  boolean isBusy() {
    return isBusy;
  }

  /** Starts the inbox, or makes it act on a stop, a stale state or its follow's events. */
  void wake() {
    state.notifyChange();
    while (!isBusy && takeStep()) {}
  }

  /** Ends the inbox at once, as its host ends. */
  void cancel() {
    state.isStopped = true;
    isBusy = true;
    closeFollow();
    if (state.slot != null) {
      context.attempts.releaseSlot(state.slot);
    }
  }

  /** Returns whether its handler waits in {@link System#exit} for the shutdown hooks. */
  boolean isExiting() {
    BooleanSupplier exitCheck = state.exitCheck;
    return exitCheck != null && exitCheck.getAsBoolean();
  }

  /** Returns a transaction that gives up the inbox, whose input has not killed this host. */
  Transaction createRelease() {
    InboxCursors.Names names = context.cursorNames;
    return GroupContext.createBuilder(state.stream)
        .expectCursor(state.stream, names.owner(), context.hostId)
        .setCursor(state.stream, names.owner(), 0)
        .removeCursor(state.stream, names.suspectAttempts())
        .removeCursor(state.stream, names.isolatedAttempts())
        .build();
  }

  @Override
  public void onAttemptEnded(boolean isConsumed, @Nullable TandemException error) {
    if (error != null) {
      retryAfterError(error);
      return;
    } else if (!isConsumed) {
      closeFollow();
    }
    resumeSteps();
  }

  /** Returns false if the inbox must wait for its follow. */
  private boolean takeStep() {
    if (state.isStale) {
      state.isStale = false;
      isCheckDue |= state.lastSubmitted != null;
      closeFollow();
    }
    if (state.isStopped) {
      isBusy = true;
      closeFollow();
      releaseInbox();
    } else if (follow == null) {
      isBusy = true;
      long delayNanos = state.retryDelayNanos;
      state.retryDelayNanos = 0;
      state.waitThen(delayNanos, this::checkThenFollow);
    } else {
      Object item = follow.take();
      if (item instanceof StreamRecord input) {
        startAttempt(follow, input);
      } else if (item instanceof TandemException error) {
        onFollowEnded(error, follow.getNextOffset());
      } else if (item == BufferedFollow.Event.OPENED) {
        onFollowOpened(follow);
      }
      return item != null;
    }
    return true;
  }

  /** The post keeps a run of steps that end at once from growing the stack. */
  private void resumeSteps() {
    context.post(
        () -> {
          isBusy = false;
          wake();
        });
  }

  private void checkThenFollow() {
    if (isCheckDue && !state.isStopped) {
      long connectionNumber = context.getConnectionNumber();
      state.readState(stream -> checkPosition(stream, connectionNumber), this::retryAfterError);
    } else {
      openFollow(Position.cursor(context.cursorNames.position()));
    }
  }

  private void openFollow(Position start) {
    Reservation awaited = reservation;
    isCheckDue = false;
    state.waitUntil(
        () -> awaited == null || awaited.isGranted(),
        () -> {
          if (awaited != null) {
            context.schedule(RESERVATION_NANOS, awaited::release);
          }
          if (!state.isStopped) {
            follow = new InputFollow(context, state.stream, start, this::wake);
            follow.start();
          }
          resumeSteps();
        });
  }

  private void closeFollow() {
    if (follow != null) {
      follow.close();
      follow = null;
    }
    releaseReservation();
    state.cursors = null;
    state.skippedEndOffset = 0;
  }

  private void releaseReservation() {
    if (reservation != null) {
      reservation.release();
      reservation = null;
    }
  }

  private void startAttempt(InputFollow source, StreamRecord input) {
    if (input.getOffset() < state.skippedEndOffset) {
      return;
    }
    if (state.unansweredOffset == NO_OFFSET) {
      state.unansweredOffset = input.getOffset();
    }
    boolean hasPriority = source.takenInputCount++ % INPUTS_PER_TURN != 0 || reservation != null;
    releaseReservation();
    Reservation granted = context.inputMemory.tryReserve(input.getContentBytes(), hasPriority);
    if (granted == null) {
      closeFollow();
      reservation =
          context.inputMemory.requestReservation(input.getContentBytes(), state::notifyChange);
    } else {
      isBusy = true;
      new GroupAttempt(state, source, input, granted, this).start();
    }
  }

  private void onFollowOpened(InputFollow source) {
    if (source.isPastTail()) {
      isCheckDue = true;
      state.retryDelayNanos = MIN_WAIT_NANOS;
      closeFollow();
    } else if (state.unansweredOffset != NO_OFFSET
        && state.unansweredOffset < source.getNextOffset()) {
      // Another host has answered that input, or it has expired.
      isBusy = true;
      state.readState(
          stream -> {
            state.unansweredOffset = NO_OFFSET;
            resumeSteps();
          },
          this::retryAfterError);
    }
  }

  private void onFollowEnded(TandemException error, long nextOffset) {
    closeFollow();
    if (error.getCode() == ErrorCode.OFFSET_TRIMMED) {
      isCheckDue = true;
      if (state.unansweredOffset == NO_OFFSET) {
        state.unansweredOffset = nextOffset;
      }
      return;
    }
    isBusy = true;
    if (!error.isEndOfStream()) {
      retryAfterError(error);
    } else if (state.unansweredOffset == NO_OFFSET) {
      listener.onInboxEnded(state.stream, nextOffset);
    } else {
      state.readState(
          stream -> listener.onInboxEnded(state.stream, nextOffset), this::retryAfterError);
    }
  }

  /** Moves the position to the first input that needs a reply, and then opens the follow. */
  private void checkPosition(StreamState stream, long connectionNumber) {
    if (stream.isDeleted()) {
      openFollow(Position.earliest());
      return;
    }
    InboxCursors stored = InboxCursors.read(context.cursorNames, stream.cursors());
    long position = state.getPosition(stream);
    long inRange = Math.min(Math.max(position, stream.firstOffset()), stream.nextOffset());
    LongConsumer moveToAtMost =
        offset -> movePosition(stored, position, Math.min(inRange, offset), connectionNumber);
    InboxState.InputId last = state.lastSubmitted;
    boolean isOwnPosition = stored.owner() == context.hostId && inRange == position;
    if (last != null && isOwnPosition && position <= last.endOffset()) {
      // The records that have replaced lost inputs are newer than those inputs.
      Position start = Position.time(last.timestamp() + 1);
      PositionProbe.resolvePosition(
          state, start, COMMIT_TIMEOUT_NANOS, moveToAtMost, this::retryAfterError);
    } else {
      moveToAtMost.accept(inRange);
    }
  }

  private void movePosition(
      InboxCursors stored, long position, long corrected, long connectionNumber) {
    Runnable onChecked =
        () -> {
          state.lastSubmitted = null;
          state.unansweredOffset = NO_OFFSET;
          openFollow(Position.cursor(context.cursorNames.position()));
        };
    // A warning comes first, because a commit with an unknown outcome is not repeated.
    if (corrected == position) {
      onChecked.run();
      return;
    } else if (corrected > position) {
      GroupContext.LOG.warn(
          "offsets {} to {} of \"{}\" were trimmed before they were consumed",
          position,
          corrected - 1,
          state.stream);
    } else {
      GroupContext.LOG.warn(
          "position {} of \"{}\" is past the answered inputs, and moves back to {}",
          position,
          state.stream,
          corrected);
    }
    InboxCursors changed = InboxCursors.withoutCounts(corrected, stored.owner());
    context.commitOnInbox(
        stored.createChange(context.cursorNames, state.stream, changed).build(),
        connectionNumber,
        COMMIT_TIMEOUT_NANOS,
        result -> onChecked.run(),
        this::retryAfterError);
  }

  /** Logs an error that needs attention, and follows the stream again after a delay. */
  private void retryAfterError(TandemException error) {
    ErrorCode code = error.getCode();
    boolean isOnInbox = error.getStream().equals(state.stream);
    boolean isExpected =
        code == ErrorCode.CONDITION_FAILED
            || code == ErrorCode.CLIENT_CLOSED
            || (code == ErrorCode.STREAM_DELETED && isOnInbox);
    long delayNanos = MIN_WAIT_NANOS;
    if (code == ErrorCode.PERMISSION_DENIED && isOnInbox) {
      listener.onInboxFailed(error);
    } else if (code == ErrorCode.HISTORY_CHANGED) {
      isCheckDue = true;
      state.unansweredOffset = NO_OFFSET;
      GroupContext.LOG.warn("replies of \"{}\" may be lost or repeated", state.stream, error);
    } else if (!isExpected && !GroupContext.isTransient(error)) {
      GroupContext.LOG.error("cannot consume \"{}\", and will try again", state.stream, error);
      delayNanos = ERROR_DELAY_NANOS;
    }
    state.retryDelayNanos = Math.max(state.retryDelayNanos, delayNanos);
    closeFollow();
    resumeSteps();
  }

  /** If this fails, the next host claims the inbox after the handover's timeout. */
  private void releaseInbox() {
    Runnable onDone = () -> listener.onInboxEnded(state.stream, STOPPED);
    if (state.mayBeOwner) {
      context.commitOnInbox(
          createRelease(),
          CommitSubmitter.ANY_CONNECTION,
          COMMIT_TIMEOUT_NANOS,
          result -> onDone.run(),
          error -> onDone.run());
    } else {
      onDone.run();
    }
  }
}
