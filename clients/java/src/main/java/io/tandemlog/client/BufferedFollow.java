package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StartKind;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A follow's position, credit and received records: the loop adds, and one consumer takes.
 *
 * <p>The monitor guards everything except the fields that {@link FollowTable} owns. It is never
 * held while application code runs. A client can have a million instances, so records link to each
 * other, and events are flags.
 */
abstract class BufferedFollow implements Follow {
  static final int NO_ID = -1;
  private static final int INITIAL_WINDOW = 64;
  private static final int MAX_WINDOW = 16_384;
  private static final int HEADERS_ONLY_FLAG = 1;
  private static final int RESUMED_FLAG = 2;
  private static final int CAUGHT_UP_FLAG = 4;
  private static final int SNAPSHOT_FLAG = 8;
  private static final int STARTING_FLAG = 16;
  private static final int PREFETCH_FLAG = 32;
  private static final int CONTINUED_READ_FLAG = 64;
  private static final int ENDS_AT_EXPIRY_FLAG = 128;

  /** A follow is slow if its queue would take more than this many stall checks to drain. */
  private static final int MAX_BACKLOG_CHECKS = 8;

  /** The items other than records and the final error. */
  enum Event {
    OPENED,
    HISTORY_UPDATED,
    CAUGHT_UP
  }

  final FollowTable table;
  private final String stream;
  private final FollowOptions options;

  // Owned by FollowTable and its StallMonitor.
  int id = NO_ID;
  @Nullable BufferedFollow previousInTable;
  @Nullable BufferedFollow nextInTable;
  boolean isInTable;
  boolean isQueuedToOpen;
  boolean isWatched;

  private @Nullable StreamRecord head;
  private @Nullable StreamRecord tail;
  private int queuedRecordCount;
  private int queuedBytes;

  /** The offset of the consumer's next record, or -1 until the start is resolved. */
  private long nextOffset = -1;

  private long caughtUpOffset = Long.MAX_VALUE;
  private @Nullable TandemException error;
  private long demand;
  private int window = INITIAL_WINDOW;
  private int recordCredit;
  private int byteCredit;
  private int takenSinceCheck;

  /** How many rewinds have dropped all its records since the consumer last took one. */
  private int starvationCount;

  /** The token of the latest FOLLOW_OPENED. */
  private @Nullable HistoryToken openedHistory;

  private boolean hasUnreportedHistory;

  // The RecordStamp at nextOffset.
  private long takenTimestamp;
  private int takenOrdinal;
  private int takenChecksum;

  /** Whether the gateway chose its start, and it has neither caught up nor used up its credit. */
  private boolean isStarting;

  private boolean wasSlowAtLastCheck;
  private boolean isStarted;
  private boolean isClosed;
  private boolean isSubscribed;

  /** Whether records were dropped. It gets no credit until its consumer has taken the others. */
  private boolean isRewound;

  private boolean isOpenedReported;
  private boolean isCaughtUpReported;
  private boolean isConsumerNotified;
  private boolean isUpdatePosted;

  BufferedFollow(FollowTable table, String stream, FollowOptions options) {
    this.table = table;
    this.stream = stream;
    this.options = options;
    this.demand = options.initialDemand();
    this.isStarting = options.start().kind != StartKind.OFFSET;
  }

  /** Tells the consumer to call {@link #take} until it returns null. */
  abstract void wakeConsumer(Executor executor);

  /** Returns whether it serves a read. Its start's history then ends where the read does. */
  boolean isSnapshot() {
    return false;
  }

  /** Called on the loop when a record, or a part of one, has arrived. */
  void onRecordBytes() {}

  /** Called on the loop at each FOLLOW_OPENED, which confirms the received records. */
  void onPositionChecked(long offset, HistoryToken history) {}

  /** Returns whether it belongs to a read that has not reached its stream yet. */
  boolean isPrefetch() {
    return false;
  }

  /** Returns whether it continues a read, and so waits at its token's limit instead of failing. */
  boolean isContinuedRead() {
    return false;
  }

  /** Returns whether a watch reports when its stream is used again, so that it need not wait. */
  boolean endsAtExpiry() {
    return false;
  }

  /** Returns whether the consumer waits for a thread, in which case it is not slow itself. */
  boolean isWaitingForThread() {
    return false;
  }

  @Override
  public final String getStream() {
    return stream;
  }

  @Override
  public final synchronized long getNextOffset() {
    return nextOffset;
  }

  @Override
  public final synchronized @Nullable String getHistory() {
    if (openedHistory == null) {
      return null;
    }
    return (nextOffset < openedHistory.getEndOffset() ? openedHistory : getTakenHistory())
        .toString();
  }

  @Override
  public final synchronized @Nullable Position getNextPosition() {
    return nextOffset < 0 ? null : Position.createInHistory(nextOffset, getTakenHistory());
  }

  @Override
  public final void request(long recordCount) {
    ClientBuilder.checkAtLeast("recordCount", recordCount, 0);
    synchronized (this) {
      demand = demand + recordCount < 0 ? Long.MAX_VALUE : demand + recordCount;
      if (needsCredit()) {
        postUpdate();
      }
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      if (!isClosed) {
        isClosed = true;
        dropRecords();
        postUpdate();
      }
    }
  }

  final void start() {
    ErrorDetail nameError = NameChecks.checkStreamName(stream);
    synchronized (this) {
      if (nameError != null) {
        abort(TandemException.ofFailure(nameError));
      }
      isStarted = true;
      if (postUpdate()) {
        return;
      }
      abort(table.context.createClosedError());
    }
    wakeConsumer(table.context.handlerExecutor);
  }

  /** Ends the follow with {@code cause}, ahead of its queued records. Any thread may call this. */
  final synchronized void abort(TandemException cause) {
    dropRecords();
    end(cause);
    postUpdate();
  }

  /** Returns the next record, {@link Event} or final {@link TandemException}, or null. */
  final synchronized @Nullable Object take() {
    if (isClosed) {
      return null;
    } else if (!isOpenedReported && nextOffset >= 0) {
      isOpenedReported = true;
      return Event.OPENED;
    } else if (hasUnreportedHistory) {
      hasUnreportedHistory = false;
      return Event.HISTORY_UPDATED;
    } else if (!isCaughtUpReported && nextOffset >= caughtUpOffset) {
      isCaughtUpReported = true;
      return Event.CAUGHT_UP;
    } else if (head != null) {
      return takeRecord(head);
    } else if (error != null) {
      isClosed = true;
      return error;
    }
    if (isRewound) {
      isRewound = false;
      postUpdate();
    }
    isConsumerNotified = false;
    return null;
  }

  final synchronized boolean isClosed() {
    return isClosed;
  }

  // The remaining package-private methods are called on the loop.

  /** Returns whether the follow will never need the server again. */
  final synchronized boolean isEnded() {
    return isClosed || error != null;
  }

  /**
   * A rewound follow opens without credit, so that the gateway reports its lag. A read does not.
   */
  final synchronized boolean needsSubscription() {
    return !isSubscribed && !(isRewound && isSnapshot()) && !isEnded();
  }

  /** Returns whether it has had many records. Such follows reopen first. */
  final synchronized boolean isBusy() {
    return window > INITIAL_WINDOW;
  }

  final synchronized void onUpdateStarted() {
    isUpdatePosted = false;
  }

  final synchronized void onUnsubscribed() {
    isSubscribed = false;
  }

  /** Ends the follow with {@code cause}, after its queued records. */
  final synchronized void end(TandemException cause) {
    if (error == null) {
      error = cause;
    }
  }

  final synchronized void notifyConsumer() {
    if (!isConsumerNotified && !isClosed) {
      isConsumerNotified = true;
      HandlerDispatcher dispatcher = table.context.dispatcher;
      wakeConsumer(isSnapshot() ? dispatcher::submitCompletion : dispatcher);
    }
  }

  final synchronized void writeOpen(ByteBuf output) {
    isSubscribed = true;
    recordCredit = 0;
    byteCredit = 0;
    recordCredit = isRewound ? 0 : getRecordGrant();
    byteCredit = getByteGrant();
    Position start = nextOffset < 0 ? options.start() : getReceivePosition();
    int startIndex = Wire.beginFrame(output, FrameType.FOLLOW_OPEN);
    Wire.writeVarint(output, id);
    Wire.writeString(output, stream);
    int flags =
        (options.isHeadersOnly() ? HEADERS_ONLY_FLAG : 0)
            | (nextOffset >= 0 ? RESUMED_FLAG : 0)
            | (endsAtExpiry() ? ENDS_AT_EXPIRY_FLAG : 0)
            | (isPrefetch() ? PREFETCH_FLAG : 0)
            | (isContinuedRead() ? CONTINUED_READ_FLAG : 0)
            | (nextOffset >= 0 && isStarting ? STARTING_FLAG : 0)
            | (caughtUpOffset != Long.MAX_VALUE ? CAUGHT_UP_FLAG : 0)
            | (isSnapshot() ? RESUMED_FLAG | SNAPSHOT_FLAG : 0);
    output.writeByte(flags).writeByte(start.kind);
    Wire.writeVarint(output, start.value);
    Wire.writeString(output, start.cursorName);
    Wire.writeVarint(output, recordCredit);
    Wire.writeVarint(output, byteCredit);
    if (start.history != null) {
      TaggedFields.writeField(output, FieldTag.FOLLOW_OPEN_HISTORY, start.history::write);
    }
    Wire.endFrame(output, startIndex);
  }

  final synchronized void grantCredit(GatewayConnection gateway) {
    if (needsCredit()) {
      // An empty queue shows that the window, and not the consumer, limits the rate.
      if (queuedRecordCount <= window / 4 && demand > window) {
        window = Math.min(MAX_WINDOW, 2 * window);
      }
      int recordGrant = getRecordGrant();
      int byteGrant = getByteGrant();
      recordCredit += recordGrant;
      byteCredit += byteGrant;
      gateway.sendVarints(FrameType.FOLLOW_CREDIT, id, recordGrant, byteGrant);
    }
  }

  final synchronized void onOpened(long offset, ByteBuf body) {
    RecordStamp stamp = RecordStamp.read(body);
    HistoryToken history = HistoryToken.read(body);
    if (openedHistory == null) {
      nextOffset = offset;
    } else if (isEnded() || !checkOffset(offset)) {
      return;
    } else {
      hasUnreportedHistory |= isOpenedReported && !history.hasSameBranch(openedHistory);
    }
    if (openedHistory == null || (head == null && stamp.hasOrdinal())) {
      takenTimestamp = stamp.timestamp();
      takenOrdinal = stamp.ordinal();
      takenChecksum = stamp.checksum();
    }
    openedHistory = history;
    onPositionChecked(offset, history);
    if (!isOpenedReported || hasUnreportedHistory) {
      notifyConsumer();
    }
  }

  final synchronized void onCaughtUp() {
    if (caughtUpOffset == Long.MAX_VALUE && nextOffset >= 0 && !isEnded()) {
      caughtUpOffset = getReceiveOffset();
      isStarting = false;
      notifyConsumer();
    }
  }

  /** Queues the record whose remaining fields are in {@code body}, unless the follow has ended. */
  final synchronized void onRecord(long offset, ByteBuf body, int frameBytes) {
    if (isEnded() || !checkOffset(offset)) {
      return;
    }
    StreamRecord record =
        new StreamRecord(
            stream,
            offset,
            body,
            options.isHeadersOnly(),
            requireNonNull(openedHistory),
            tail == null ? takenTimestamp : tail.getTimestamp(),
            tail == null ? takenOrdinal : tail.getOrdinal());
    table.context.observeTimestamp(record.getTimestamp());
    table.budget.hold(frameBytes);
    record.frameBytes = frameBytes;
    if (tail == null) {
      head = record;
    } else {
      tail.next = record;
    }
    tail = record;
    queuedRecordCount++;
    queuedBytes += frameBytes;
    recordCredit--;
    byteCredit -= frameBytes;
    isStarting &= recordCredit > 0 && byteCredit > 0;
    notifyConsumer();
  }

  final synchronized boolean hasRecords() {
    return head != null;
  }

  final synchronized @Nullable StreamRecord peekRecord() {
    return head;
  }

  /** Returns the error that follows its queued records, if it has ended. */
  final synchronized @Nullable TandemException peekError() {
    return error;
  }

  final synchronized int getStarvationCount() {
    return starvationCount;
  }

  /**
   * Returns whether the consumer was slow at this check and the last. One check is not enough,
   * because it may come just after the records arrived.
   */
  final synchronized boolean checkSlow(boolean isDispatcherStalled) {
    boolean wasSlow = wasSlowAtLastCheck;
    wasSlowAtLastCheck =
        takenSinceCheck < queuedRecordCount / (double) MAX_BACKLOG_CHECKS
            && (isDispatcherStalled || !isWaitingForThread());
    takenSinceCheck = 0;
    return wasSlow && wasSlowAtLastCheck;
  }

  /**
   * Retains the first record if it fits {@code firstLimitBytes}, and more while all fit {@code
   * limitBytes}. Drops the others, and returns the budget that the retained ones take.
   */
  final synchronized long rewind(long firstLimitBytes, long limitBytes) {
    StreamRecord last = null;
    int retainedCount = 0;
    int frameBytes = 0;
    for (StreamRecord record = head; record != null; record = record.next) {
      long bytes = DeliveryBudget.getHeldBytes(retainedCount + 1, frameBytes + record.frameBytes);
      if (bytes > (last == null ? firstLimitBytes : limitBytes)) {
        dropRecordsAfter(last, retainedCount, frameBytes);
        isRewound = true;
        starvationCount += last == null ? 1 : 0;
        window = Math.max(1, retainedCount);
        table.onRewound(this);
        break;
      }
      last = record;
      retainedCount++;
      frameBytes += record.frameBytes;
    }
    return DeliveryBudget.getHeldBytes(retainedCount, frameBytes);
  }

  private StreamRecord takeRecord(StreamRecord record) {
    head = record.next;
    record.next = null;
    if (head == null) {
      tail = null;
    }
    queuedRecordCount--;
    queuedBytes -= record.frameBytes;
    table.budget.release(1, record.frameBytes);
    nextOffset++;
    takenTimestamp = record.getTimestamp();
    takenOrdinal = record.getOrdinal();
    takenChecksum = record.getChecksum();
    takenSinceCheck++;
    starvationCount = 0;
    if (demand != Long.MAX_VALUE) {
      demand--;
    }
    if (!isUpdatePosted && needsCredit()) {
      postUpdate();
    }
    return record;
  }

  private void dropRecords() {
    if (head != null) {
      dropRecordsAfter(null, 0, 0);
    }
  }

  /** Drops at least one record. The count and the frame bytes are those up to {@code last}. */
  private void dropRecordsAfter(@Nullable StreamRecord last, int retainedCount, int frameBytes) {
    // These two codes tell the consumer that it has had every record.
    if (error != null && error.getCode() == ErrorCode.STREAM_CLOSED) {
      error = null;
    } else if (error != null && error.getCode() == ErrorCode.STREAM_DELETED) {
      error =
          TandemException.ofFailure(
              ErrorDetail.ofDeletedUnread(stream, nextOffset + retainedCount, getReceiveOffset()));
    }
    table.budget.release(queuedRecordCount - retainedCount, queuedBytes - frameBytes);
    if (last == null) {
      head = null;
    } else {
      last.next = null;
    }
    tail = last;
    queuedRecordCount = retainedCount;
    queuedBytes = frameBytes;
  }

  private boolean checkOffset(long offset) {
    if (nextOffset >= 0 && offset == getReceiveOffset()) {
      return true;
    }
    end(
        TandemException.ofFailure(
            ErrorCode.MALFORMED_FRAME,
            "the gateway sent offset %d of stream \"%s\", expected %d"
                .formatted(offset, stream, getReceiveOffset())));
    postUpdate();
    return false;
  }

  private long getReceiveOffset() {
    return nextOffset + queuedRecordCount;
  }

  /** Returns the position at which an opened follow opens again. */
  private Position getReceivePosition() {
    if (isSnapshot()) {
      return Position.createInHistory(getReceiveOffset(), requireNonNull(options.start().history));
    }
    return tail != null ? tail.getNextPosition() : requireNonNull(getNextPosition());
  }

  /** Returns the history that ends at {@code nextOffset}, unless that is past the tail. */
  private HistoryToken getTakenHistory() {
    HistoryToken opened = requireNonNull(openedHistory);
    RecordStamp stamp = new RecordStamp(takenTimestamp, takenOrdinal, takenChecksum);
    return stamp.hasTimestamp() || nextOffset <= opened.getEndOffset()
        ? opened.withEnd(nextOffset, stamp)
        : opened;
  }

  private int getRecordGrant() {
    return (int) Math.max(0, Math.min(demand, window) - queuedRecordCount - recordCredit);
  }

  private int getByteGrant() {
    return Math.max(0, table.budget.getFollowWindowBytes() - queuedBytes - byteCredit);
  }

  /**
   * Credit goes out when half of the record window or a quarter of the byte window is free, or when
   * it covers all remaining demand.
   */
  private boolean needsCredit() {
    if (!isSubscribed || isRewound || isEnded()) {
      return false;
    }
    int recordGrant = getRecordGrant();
    return (recordGrant > 0 && (2 * recordGrant >= window || demand <= window))
        || getByteGrant() >= table.budget.getFollowWindowBytes() / 4;
  }

  /** Makes the loop reconcile the subscription. Returns false if the client is closed. */
  private boolean postUpdate() {
    if (isStarted && !isUpdatePosted) {
      isUpdatePosted = table.context.post(() -> table.update(this));
    }
    return isUpdatePosted;
  }
}
