package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.StartKind;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Opens an ordinary follow for each stream that a {@link NameWatch} finds.
 *
 * <p>The watch's events call the handler, so they run in order on the handler executor. The monitor
 * guards the mutable fields, and is never held while application code runs.
 */
final class HandlerPrefixFollow implements PrefixFollow, NameWatch.Listener {
  private final ClientCore core;
  private final ClientContext context;
  private final NameWatch watch;
  private final FollowOptions options;
  private final FollowHandler handler;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private final Map<String, Member> members = new LinkedHashMap<>();

  /** The streams whose follows have ended, or are about to resume. */
  private final Map<String, IdleStream> idleStreams = new LinkedHashMap<>();

  private final DeferredOpens deferredOpens = new DeferredOpens();
  private final ArrayDeque<Runnable> events = new ArrayDeque<>();
  private boolean isRunningEvents;

  /** The initial members that have not opened, plus one until the first listing is complete. */
  private int unopenedCount = 1;

  private boolean isClosed;

  private record IdleStream(Position position, boolean isDeleted) {}

  private enum MemberKind {
    /** {@link #whenOpened} waits for it. */
    INITIAL,
    LATER,
    /**
     * It continues an ended follow, so that the leader checks that position. The handler gets its
     * start events only if it has a record.
     */
    CHECK
  }

  private final class Member extends HandlerFollow {
    private final Position start;
    private final MemberKind kind;
    private final boolean isRetry;
    private final long endedCountAtStart;
    private boolean isAnswered;
    private boolean isDeferred;
    private boolean isWithholding;
    private boolean hasWithheldCaughtUp;

    /** The caller holds the monitor. */
    Member(String stream, Position start, MemberKind kind, boolean isRetry) {
      super(core.follows, stream, options.withStart(start), handler);
      this.start = start;
      this.kind = kind;
      this.isRetry = isRetry;
      isWithholding = kind == MemberKind.CHECK;
      endedCountAtStart = deferredOpens.onStarted();
    }

    @Override
    boolean tryWithhold(Object item) {
      if (!(item instanceof TandemException error)) {
        hasWithheldCaughtUp |= isWithholding && item == Event.CAUGHT_UP;
        return isWithholding && item != Event.HISTORY_UPDATED;
      } else if (!isRefusal(error)) {
        return isWithholding && error.isEndOfStream() && getNextOffset() <= start.value;
      }
      synchronized (HandlerPrefixFollow.this) {
        isDeferred =
            deferredOpens.tryDefer(
                endedCountAtStart, isRetry, () -> startMember(getStream(), start, kind, true));
      }
      return isDeferred;
    }

    @Override
    void beforeRecord(StreamRecord record) {
      if (isWithholding) {
        isWithholding = false;
        handler.onOpened(getStream(), record.getOffset());
        if (hasWithheldCaughtUp) {
          handler.onCaughtUp(getStream());
        }
      }
    }

    private boolean isRefusal(TandemException error) {
      return error.getCode() == ErrorCode.LIMIT_EXCEEDED && getNextOffset() < 0;
    }

    Position getPosition() {
      Position position = getNextPosition();
      return position != null ? position : start;
    }

    @Override
    boolean endsAtExpiry() {
      return true;
    }

    @Override
    void afterOpened() {
      if (isAnswered) {
        return;
      }
      isAnswered = true;
      synchronized (HandlerPrefixFollow.this) {
        deferredOpens.onAnswered();
      }
      if (kind == MemberKind.INITIAL && !isDeferred) {
        countOpened();
      }
    }

    @Override
    void afterEnded(TandemException error) {
      if (!isRefusal(error)) {
        synchronized (HandlerPrefixFollow.this) {
          deferredOpens.onEnded();
        }
      }
      afterOpened();
      if (!isDeferred) {
        context.post(() -> submitEvent(() -> removeMember(this, error)));
      }
    }
  }

  HandlerPrefixFollow(
      ClientCore core, String prefix, FollowOptions options, FollowHandler handler) {
    this.core = core;
    this.options = options;
    this.handler = requireNonNull(handler, "handler");
    context = core.follows.context;
    watch = new NameWatch(core.watches, prefix, this);
  }

  void start(Map<String, Position> positions, boolean isResumed) {
    ErrorDetail error = checkArguments(positions, isResumed);
    synchronized (this) {
      positions.forEach(
          (stream, position) ->
              idleStreams.put(stream, new IdleStream(position, /* isDeleted= */ false)));
    }
    Map<String, Position> starts = new LinkedHashMap<>(positions);
    Runnable begin =
        () -> {
          if (error != null) {
            onWatchFailed(TandemException.ofFailure(error));
            return;
          }
          // A stream that has been deleted or lost since must report that, and is not announced.
          submitEvent(
              () ->
                  starts.forEach((stream, start) -> addMember(stream, start, MemberKind.INITIAL)));
          starts.keySet().forEach(watch::addKnownName);
          core.watches.addWatch(watch);
        };
    if (!context.post(begin)) {
      context.handlerExecutor.execute(() -> fail(context.createClosedError()));
    }
  }

  private @Nullable ErrorDetail checkArguments(Map<String, Position> positions, boolean isResumed) {
    Position start = options.start();
    String problem = null;
    if (start.history != null) {
      problem = "the start of a prefix follow has a history, which belongs to one stream";
    } else if (isResumed && start.isRelative) {
      problem =
          "a prefix follow that resumes cannot start at tail, last or a relative time, which would skip records of new streams; use earliest or an absolute time";
    }
    for (String stream : positions.keySet()) {
      if (!stream.startsWith(watch.prefix)) {
        problem = "stream \"%s\" lacks the prefix \"%s\"".formatted(stream, watch.prefix);
      }
    }
    return problem != null
        ? ErrorDetail.of(ErrorCode.INVALID_REQUEST, problem)
        : NameChecks.checkText("prefix", watch.prefix);
  }

  private static boolean isRelativeToTail(Position start) {
    return start.kind == StartKind.TAIL || start.kind == StartKind.LAST;
  }

  @Override
  public CompletableFuture<Void> whenOpened() {
    return opened.copy();
  }

  @Override
  public synchronized @Nullable Follow getFollow(String stream) {
    return members.get(stream);
  }

  @Override
  public synchronized int size() {
    return members.size();
  }

  @Override
  public synchronized int getKnownStreamCount() {
    return members.size() + idleStreams.size();
  }

  @Override
  public synchronized Map<String, Position> getPositions() {
    Map<String, Position> positions = new LinkedHashMap<>();
    idleStreams.forEach(
        (stream, idle) -> {
          if (!idle.isDeleted) {
            positions.put(stream, idle.position);
          }
        });
    members.forEach((stream, member) -> positions.put(stream, member.getPosition()));
    return positions;
  }

  @Override
  public void close() {
    if (stop()) {
      opened.completeExceptionally(
          TandemException.ofFailure(ErrorCode.CLIENT_CLOSED, "the prefix follow is closed"));
    }
  }

  @Override
  public boolean needsStartOffsets() {
    return true;
  }

  @Override
  public void onStreamFound(StreamSummary stream, boolean isInitial) {
    submitEvent(() -> addFoundMember(stream, isInitial));
  }

  @Override
  public void onStreamForgotten(String stream) {
    submitEvent(
        () -> {
          synchronized (this) {
            idleStreams.remove(stream);
          }
        });
  }

  @Override
  public void onListed() {
    submitEvent(this::countOpened);
  }

  @Override
  public void onWatchFailed(TandemException error) {
    submitEvent(() -> fail(error));
  }

  private void addFoundMember(StreamSummary stream, boolean isInitial) {
    IdleStream idle;
    synchronized (this) {
      idle = idleStreams.get(stream.name());
    }
    if (idle == null) {
      addMember(
          stream.name(),
          selectStart(stream, isInitial),
          isInitial ? MemberKind.INITIAL : MemberKind.LATER);
    } else {
      boolean isReused = stream.nextOffset() > stream.firstOffset();
      addMember(stream.name(), idle.position, isReused ? MemberKind.LATER : MemberKind.CHECK);
    }
  }

  private Position selectStart(StreamSummary stream, boolean isInitial) {
    Position start = options.start();
    if (start.kind == StartKind.OFFSET || start.kind == StartKind.CURSOR) {
      return start;
    } else if (!isInitial) {
      // Resolved by its follow, the start would skip what a new stream gets until that opens.
      return Position.offset(stream.firstOffset());
    }
    return isRelativeToTail(start)
        ? Position.offset(Math.max(stream.firstOffset(), stream.nextOffset() - start.value))
        : start;
  }

  private void addMember(String stream, Position start, MemberKind kind) {
    synchronized (this) {
      if (isClosed || members.containsKey(stream)) {
        return;
      }
    }
    if (kind != MemberKind.CHECK && !handler.acceptsStream(stream)) {
      return;
    }
    synchronized (this) {
      if (isClosed) {
        return;
      }
      idleStreams.remove(stream);
      unopenedCount += kind == MemberKind.INITIAL ? 1 : 0;
      startMember(stream, start, kind, /* isRetry= */ false);
    }
  }

  private synchronized void startMember(
      String stream, Position start, MemberKind kind, boolean isRetry) {
    if (!isClosed) {
      Member member = new Member(stream, start, kind, isRetry);
      members.put(stream, member);
      member.start();
    }
  }

  private void removeMember(Member member, TandemException error) {
    String stream = member.getStream();
    long endOffset = error.isEndOfStream() ? member.getNextOffset() : NameWatch.NO_END_OFFSET;
    boolean isDeleted = error.getCode() == ErrorCode.STREAM_DELETED;
    synchronized (this) {
      members.remove(stream);
      idleStreams.put(stream, new IdleStream(member.getPosition(), isDeleted));
    }
    if (error.getCode() == ErrorCode.OFFSET_TRIMMED) {
      addMember(stream, Position.earliest(), MemberKind.LATER);
    } else {
      context.post(() -> watch.markEnded(stream, endOffset));
    }
  }

  private void countOpened() {
    synchronized (this) {
      if (--unopenedCount > 0) {
        return;
      }
    }
    opened.complete(null);
  }

  private void fail(TandemException error) {
    if (stop()) {
      opened.completeExceptionally(error);
      handler.onPrefixError(watch.prefix, error);
    }
  }

  /** Returns false if it has stopped before. */
  private synchronized boolean stop() {
    if (isClosed) {
      return false;
    }
    isClosed = true;
    members.values().forEach(Member::close);
    context.post(() -> core.watches.removeWatch(watch));
    return true;
  }

  /** Called on the loop. */
  private void submitEvent(Runnable event) {
    synchronized (this) {
      events.add(event);
      if (isRunningEvents) {
        return;
      }
      isRunningEvents = true;
    }
    context.dispatcher.execute(this::runEvents);
  }

  private void runEvents() {
    for (Runnable event = pollEvent(); event != null; event = pollEvent()) {
      try {
        event.run();
      } catch (RuntimeException e) {
        fail(TandemException.ofHandlerFailure(watch.prefix, e));
      }
    }
  }

  private synchronized @Nullable Runnable pollEvent() {
    Runnable event = events.poll();
    isRunningEvents = event != null;
    return event;
  }
}
