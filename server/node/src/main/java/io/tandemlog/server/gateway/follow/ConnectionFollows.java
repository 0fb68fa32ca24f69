package io.tandemlog.server.gateway.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.StartKind;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.ClientOutput;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.BulkWork;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Right;
import io.tandemlog.server.messages.StartFollow;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StoredRecord.CompressedLayout;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequest;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrayFIFOQueue;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/** The follows of one client connection, and the frames that concern them. */
public final class ConnectionFollows {
  private static final int HEADERS_ONLY_FLAG = 1;
  private static final int RESUMED_FLAG = 2;
  private static final int CAUGHT_UP_FLAG = 4;
  private static final int SNAPSHOT_FLAG = 8;
  private static final int STARTING_FLAG = 16;
  private static final int PREFETCH_FLAG = 32;
  private static final int CONTINUED_READ_FLAG = 64;
  private static final int ENDS_AT_EXPIRY_FLAG = 128;

  private static final Set<Integer> KNOWN_TAGS = Set.of(FieldTag.FOLLOW_OPEN_HISTORY);

  /** Bounds the queue of a client that opens and closes faster than the loop attaches. */
  private static final int MAX_CLOSED_OPENINGS = 1024;

  /** Less than a busy loop's cadence, so that a throttled job runs once in every iteration. */
  private static final long OPEN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  final FollowService service;
  final ClientOutput output;
  private final Access access;
  private final boolean acceptsZstd;

  /** A follow counts until it is closed, and its name until it has ended. */
  private final Budget budget;

  /** Has the bytes of the {@code openingCount} follows whose phase is {@code OPENING}. */
  private final Budget openingBudget;

  private int openingCount;

  private final ObjectOpenHashSet<Follow> follows = new ObjectOpenHashSet<>(2);

  /** The request that resolves a follow's start, or fetches for it. */
  private final Int2ObjectOpenHashMap<UpstreamRequest<?, ?>> requests =
      new Int2ObjectOpenHashMap<>(2);

  final CatchUpQueue catchUpQueue;

  /** The accepted follows that have no subscription yet. Some may have been closed since. */
  private final ObjectArrayFIFOQueue<Opening> openings = new ObjectArrayFIFOQueue<>();

  long fetchedBytes;
  private int deliveryCredit;
  private boolean isOpenJobSubmitted;
  private boolean isClosed;

  ConnectionFollows(
      FollowService service, ClientOutput output, Access access, boolean acceptsZstd) {
    this.acceptsZstd = acceptsZstd;
    this.access = access;
    this.service = service;
    this.output = output;
    budget = service.memory.createConnectionBudget();
    openingBudget = service.memory.openingBudget.createChild(/* minimumShareBytes= */ 0);
    catchUpQueue = new CatchUpQueue(this, service.catchUp.budgets);
    output.setCapacityListener(() -> service.catchUp.activate(catchUpQueue));
  }

  public void onOpen(ByteBuf body) {
    int followId = Wire.readVarintAsInt(body);
    StreamName name = StreamName.read(body);
    int flags = Wire.readByte(body);
    Follow follow = new Follow(this, followId, (flags & HEADERS_ONLY_FLAG) != 0);
    follow.endsAtExpiry = (flags & ENDS_AT_EXPIRY_FLAG) != 0;
    int startKind = Wire.readUnsignedByte(body);
    long startValue = Wire.readVarint(body);
    byte[] cursorName = Wire.readBytes(body);
    follow.addCredit(Wire.readVarint(body), Wire.readVarint(body));
    TaggedFields fields = TaggedFields.read(body);
    ByteBuf encodedHistory = fields.findValue(FieldTag.FOLLOW_OPEN_HISTORY);
    HistoryToken history = encodedHistory == null ? null : HistoryToken.read(encodedHistory);
    if (follows.contains(follow)) {
      throw new MalformedFrameException("follow_id " + followId + " is in use");
    }
    ErrorDetail error = fields.checkRequiredTags(KNOWN_TAGS);
    error = error == null ? checkOpen(name, startKind, startValue, cursorName) : error;
    error = error == null && (flags & PREFETCH_FLAG) != 0 ? access.checkPrefetch() : error;
    boolean isReopened =
        (flags & (RESUMED_FLAG | SNAPSHOT_FLAG)) == RESUMED_FLAG
            || (flags & CONTINUED_READ_FLAG) != 0;
    error = error == null ? admitFollow(name, isReopened) : error;
    if (error != null) {
      sendEnded(followId, error);
      return;
    }
    follows.add(follow);
    boolean isResumed = startKind == StartKind.OFFSET && (flags & RESUMED_FLAG) != 0;
    if (isResumed && (flags & SNAPSHOT_FLAG) != 0) {
      follow.markSnapshot();
    } else if (isResumed && (flags & CAUGHT_UP_FLAG) != 0) {
      follow.markCaughtUp();
    }
    follow.setStarting(startKind != StartKind.OFFSET || (flags & STARTING_FLAG) != 0);
    String cursor = startKind == StartKind.CURSOR ? new String(cursorName, UTF_8) : "";
    StartFollow start =
        new StartFollow(
            name,
            startKind,
            startValue,
            cursor,
            isResumed,
            /* needsTail= */ !follow.hasCaughtUp(),
            follow.acceptsTrimmed(),
            history);
    openings.enqueue(new Opening(follow, start));
    openingCount++;
    openingBudget.chargeBytes(FollowMemory.OPENING_BYTES + cursorName.length);
    if (!isOpenJobSubmitted) {
      isOpenJobSubmitted = true;
      service.context.bulkWork().submit(this::runOpenStep);
    } else if (openings.size() > follows.size() + MAX_CLOSED_OPENINGS) {
      attachFollows();
    }
  }

  public void onCredit(ByteBuf body) {
    Follow follow = follows.get(new FollowId(Wire.readVarintAsInt(body)));
    long records = Wire.readVarint(body);
    long bytes = Wire.readVarint(body);
    if (follow != null) {
      follow.addCredit(records, bytes);
      advanceFollow(follow);
    }
  }

  public void onDeliveryCredit(ByteBuf body) {
    deliveryCredit = Follow.addSaturating(deliveryCredit, Wire.readVarint(body));
    service.catchUp.activate(catchUpQueue);
  }

  public void onClose(ByteBuf body) {
    int followId = Wire.readVarintAsInt(body);
    Follow follow = follows.get(new FollowId(followId));
    if (follow != null) {
      follows.remove(follow);
      release(follow);
      access.releaseFollows(1);
      service.memory.releaseBytes(budget, FollowMemory.FOLLOW_BYTES);
    }
    sendEvent(FrameType.FOLLOW_CLOSED, followId);
  }

  /** Stops all output at once, and releases the follows in slices. */
  public void closeAll() {
    isClosed = true;
    deliveryCredit = 0;
    openings.clear();
    access.releaseFollows(follows.size());
    Iterator<Follow> remaining = follows.iterator();
    service
        .context
        .bulkWork()
        .submit(
            () -> {
              for (int i = 0; i < BulkWork.ITEMS_PER_STEP && remaining.hasNext(); i++) {
                release(remaining.next());
                service.memory.releaseBytes(budget, FollowMemory.FOLLOW_BYTES);
              }
              if (!remaining.hasNext()) {
                // What remains is the names of the follows that had no subscription yet.
                service.memory.releaseBytes(budget, budget.getUsedBytes());
              }
              return remaining.hasNext();
            });
  }

  /** Returns the bytes of the records that were fetched for follows that were behind. */
  public long getFetchedBytes() {
    return fetchedBytes;
  }

  /** Returns what the follows count against {@link FollowMemory}. */
  public long getMemoryBytes() {
    return budget.getUsedBytes();
  }

  public int getFollowCount() {
    return follows.size();
  }

  Follow[] copyFollows() {
    return follows.toArray(new Follow[0]);
  }

  /** Returns how many record bytes may be fetched for the connection now. */
  int getAvailableCatchUpBytes() {
    return output.hasCatchUpCapacity() ? Math.max(deliveryCredit, 0) : 0;
  }

  boolean canDeliver(Follow follow) {
    return follow.hasCredit() && deliveryCredit > 0 && output.hasCapacity();
  }

  /** Delivers the stored record at {@code source}'s reader index, if the follow can take it now. */
  void offerRecord(Follow follow, long offset, long timestamp, ByteBuf source, int length) {
    if (offset != follow.nextOffset
        || follow.getPhase() == Follow.Phase.OPENING
        || !canDeliver(follow)) {
      return;
    }
    int index = source.readerIndex();
    CompressedLayout layout = findLayoutToExpand(follow, source);
    int sentLength = getSentLength(follow, source, length, layout);
    if (sentLength > output.getAvailableBudgetBytes(0)) {
      return;
    }
    ByteBuf frame = Wire.reserveBytes(output.beginFrame(FrameType.RECORD), sentLength);
    Wire.writeVarint(frame, follow.id);
    Wire.writeVarint(frame, offset);
    frame.writeLong(timestamp);
    if (layout == null) {
      frame.writeBytes(
          source, index + StoredRecord.CHECKSUM_BYTES, sentLength - StoredRecord.CHECKSUM_BYTES);
    } else if (!tryWriteUncompressed(frame, follow, source, length, layout)) {
      return;
    }
    frame.writeInt(source.getInt(index));
    int cost = output.endFrame();
    follow.nextOffset++;
    follow.recordCredit--;
    follow.byteCredit -= cost;
    deliveryCredit -= cost;
    if (!follow.hasCredit()) {
      follow.setStarting(false);
    }
  }

  /** Returns the output that {@link #offerRecord} needs for these arguments, in bytes. */
  int getSentLength(Follow follow, ByteBuf source, int length) {
    return getSentLength(follow, source, length, findLayoutToExpand(follow, source));
  }

  private static int getSentLength(
      Follow follow, ByteBuf source, int length, @Nullable CompressedLayout layout) {
    int index = source.readerIndex();
    if (layout != null) {
      return layout.dataIndex() - index + (follow.isHeadersOnly ? 0 : layout.uncompressedLength());
    }
    return length - (follow.isHeadersOnly ? StoredRecord.getDataLength(source, index) : 0);
  }

  /** Returns null if the follow gets the record as it is stored. */
  private @Nullable CompressedLayout findLayoutToExpand(Follow follow, ByteBuf source) {
    return acceptsZstd && !follow.isHeadersOnly ? null : StoredRecord.findCompressedLayout(source);
  }

  /** Writes a compressed record's fields as if it were not compressed, or discards the frame. */
  private boolean tryWriteUncompressed(
      ByteBuf frame, Follow follow, ByteBuf source, int length, CompressedLayout layout) {
    int idIndex = source.readerIndex() + StoredRecord.CHECKSUM_BYTES;
    frame.writeBytes(source, idIndex, layout.markerIndex() - idIndex);
    frame.writeBytes(source, layout.senderIndex(), layout.dataFieldIndex() - layout.senderIndex());
    Wire.writeVarint(frame, layout.uncompressedLength());
    if (follow.isHeadersOnly) {
      return true;
    }
    int storedBytes = source.readerIndex() + length - layout.dataIndex();
    try {
      service.decompressor.writeData(
          frame, source, layout.dataIndex(), storedBytes, layout.uncompressedLength());
      return true;
    } catch (DataFormatException e) {
      // The data was valid at its commit, and so has been damaged in memory or on a session.
      output.discardFrame();
      String stream = String.valueOf(follow.subscription);
      ErrorDetail error = ErrorDetail.ofInvalidZstdFrame(stream, follow.nextOffset, e);
      // The caller is iterating over the subscription's follows.
      service
          .context
          .loop()
          .execute(
              () -> {
                if (follow.getPhase() != Follow.Phase.ENDED) {
                  end(follow, error);
                }
              });
      return false;
    }
  }

  /** Takes the next step that the follow's position, credit and stream call for. */
  void advanceFollow(Follow follow) {
    advanceFollow(follow, /* isUrgent= */ false);
  }

  void advanceFollow(Follow follow, boolean isUrgent) {
    Subscription subscription = follow.subscription;
    if (subscription == null || isClosed) {
      return;
    }
    subscription.resumeFollow(follow);
    if (subscription.tailOffset == Subscription.UNKNOWN_TAIL) {
      return;
    }
    if (follow.nextOffset == Follow.UNRESOLVED) {
      if (requests.get(follow.id) instanceof Opening.StartRequest request) {
        request.recordTail();
      }
      return;
    }
    if (subscription.isDeleted()) {
      String stream = subscription.toString();
      end(
          follow,
          follow.nextOffset < subscription.tailOffset
              ? ErrorDetail.ofDeletedUnread(stream, follow.nextOffset, subscription.tailOffset)
              : ErrorDetail.ofDeleted(stream));
    } else if (follow.nextOffset < subscription.tailOffset) {
      if (follow.getPhase() == Follow.Phase.IDLE && follow.hasCredit()) {
        service.catchUp.enqueue(follow, isUrgent);
      }
    } else {
      if (!follow.hasCaughtUp()) {
        follow.markCaughtUp();
        follow.setStarting(false);
        sendEvent(FrameType.FOLLOW_CAUGHT_UP, follow.id);
      }
      if (subscription.isClosed()) {
        end(follow, ErrorDetail.ofClosed(subscription.toString()));
      } else if (follow.endsAtExpiry && subscription.isExpired()) {
        end(follow, ErrorDetail.ofExpired(subscription.toString()));
      }
    }
  }

  void end(Follow follow, ErrorDetail error) {
    if (error.code() == ErrorCode.HISTORY_CHANGED) {
      service.context.counters().increment("follow.history_changed");
    }
    release(follow);
    if (!isClosed) {
      sendEnded(follow.id, error);
    }
  }

  void submitRequest(Follow follow, UpstreamRequest<?, ?> request) {
    requests.put(follow.id, request);
    service.upstream.submit(request);
  }

  void completeRequest(Follow follow) {
    requests.remove(follow.id);
  }

  /** Releases the mean charge of an opening, because a follow has no field for its own. */
  void onOpeningEnded() {
    openingBudget.releaseBytes(openingBudget.getUsedBytes() / openingCount--);
  }

  /** Counts a new follow against its token's limit and the node's memory, or returns the error. */
  private @Nullable ErrorDetail admitFollow(StreamName name, boolean isReopened) {
    ErrorDetail error = access.acquireFollow(isReopened);
    int bytes = FollowMemory.FOLLOW_BYTES + FollowMemory.getNameBytes(name);
    if (error != null || service.memory.tryChargeBytes(budget, bytes)) {
      return error;
    }
    access.releaseFollows(1);
    service.context.counters().increment("follow.refused");
    return service.memory.refusal;
  }

  private @Nullable ErrorDetail checkOpen(
      StreamName name, int startKind, long startValue, byte[] cursorName) {
    if (follows.size() >= Limits.MAX_FOLLOWS_PER_CONNECTION) {
      int limit = Limits.MAX_FOLLOWS_PER_CONNECTION;
      return ErrorDetail.ofLimit("the connection's follow count", follows.size() + 1L, limit);
    }
    if (startKind > StartKind.TIME || startValue < 0) {
      String message = "invalid start_kind " + startKind + " or start_value " + startValue;
      return ErrorDetail.of(ErrorCode.INVALID_REQUEST, message);
    }
    ErrorDetail error = Names.checkStreamName(name.getBytes());
    error = error == null ? access.checkStream(Right.READ, name.getBytes()) : error;
    error =
        error == null
            ? service.context.cluster().getPartitions().checkRoutable(name.getBytes())
            : error;
    return error == null && startKind == StartKind.CURSOR
        ? Names.checkName("cursor name", cursorName)
        : error;
  }

  /**
   * Each new follow causes several more messages on this loop, so whole slices of them would delay
   * every commit. Resumed follows never yield, because their records are late already.
   */
  private boolean runOpenStep() {
    isOpenJobSubmitted = attachFollows();
    if (isOpenJobSubmitted
        && !openings.first().start.isResumed()
        && service.throttle.shouldYield()) {
      service.context.counters().increment("follow.open_throttled");
      attachFollows();
      service
          .context
          .loop()
          .schedule(OPEN_PAUSE_NANOS, () -> service.context.bulkWork().submit(this::runOpenStep));
      return false;
    }
    return isOpenJobSubmitted;
  }

  /** Starts one step's follows, and returns whether more are waiting. */
  private boolean attachFollows() {
    for (int i = 0; i < BulkWork.ITEMS_PER_STEP && !openings.isEmpty(); i++) {
      Opening opening = openings.dequeue();
      Follow follow = opening.follow;
      if (follow.getPhase() == Follow.Phase.ENDED) {
        service.memory.releaseBytes(budget, FollowMemory.getNameBytes(opening.start.name()));
        continue;
      }
      service.attach(opening);
    }
    return !openings.isEmpty();
  }

  private void release(Follow follow) {
    if (follow.getPhase() == Follow.Phase.ENDED) {
      return;
    }
    UpstreamRequest<?, ?> request = requests.remove(follow.id);
    if (request != null) {
      service.upstream.cancel(request);
    }
    service.catchUp.cancel(follow, request);
    if (follow.subscription != null) {
      service.memory.releaseBytes(budget, FollowMemory.getNameBytes(follow.subscription));
      service.detach(follow);
    }
  }

  private void sendEnded(int followId, ErrorDetail error) {
    ByteBuf frame = output.beginFrame(FrameType.FOLLOW_ENDED);
    Wire.writeVarint(frame, followId);
    error.write(frame);
    output.endFrame();
  }

  private void sendEvent(int frameType, int followId) {
    Wire.writeVarint(output.beginFrame(frameType), followId);
    output.endFrame();
  }
}
