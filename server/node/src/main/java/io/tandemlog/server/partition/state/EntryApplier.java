package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.messages.operation.WriteConditions;
import io.tandemlog.server.partition.keys.KeyResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * Stores the {@link Rows} of committed entries, once their streams are in memory. No disk read
 * happens on the loop: an entry with a cold stream waits, while one batch loads the cold streams of
 * the entries that are queued, up to the cache's limit of pending loads.
 */
public final class EntryApplier {
  /** A follower prefetches for this many bytes of entries at once, about 128 streams. */
  private static final int PREFETCH_BYTES = 16 << 10;

  private static final int CACHE_LINE_BYTES = 64;

  private final PartitionState state;
  private final StreamPrefetcher prefetcher;
  private final Runnable resumeApply;
  private final ArrayDeque<byte[]> upcomingEntries = new ArrayDeque<>();
  private final ArrayReader input = new ArrayReader();
  private final PrepareHeader header = new PrepareHeader();
  private final StreamWrite write = new StreamWrite();

  /** The stream of each row that names one, in order. */
  private final List<Stream> resolved = new ArrayList<>();

  private final Set<Stream> loadingStreams = new HashSet<>();

  /** The number of queued entries whose streams have been loaded for them. */
  private int preloadedEntryCount;

  /** The number of queued entries whose streams are in the processor's cache. */
  private int prefetchedEntryCount;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  public EntryApplier(PartitionState state, StreamPrefetcher prefetcher, Runnable resumeApply) {
    this.prefetcher = prefetcher;
    this.state = state;
    this.resumeApply = resumeApply;
  }

  public void announceEntry(byte[] operations) {
    upcomingEntries.add(operations);
  }

  /**
   * Applies the entry and retains its array, or returns false and calls {@code resumeApply} later.
   */
  public boolean apply(byte[] operations, long payloadPosition) {
    if (!loadingStreams.isEmpty()) {
      return false;
    }
    dropAnnouncements(operations);
    if (!state.hasLeader() && prefetchedEntryCount-- == 0) {
      prefetchEntries(operations);
    }
    int announcedCount = resolveStreams(operations, /* isPreload= */ false);
    if (!loadingStreams.isEmpty()) {
      preloadStreams();
      resolved.clear();
      return false;
    }
    state.publishedStreams.removeElements(0, announcedCount);
    applyRows(operations, payloadPosition);
    preloadedEntryCount = Math.max(0, preloadedEntryCount - 1);
    state.streams.onEntryApplied(resolved.size(), preloadedEntryCount > 0);
    resolved.clear();
    return true;
  }

  /** A follower applies in bursts, so the misses of many small entries can overlap. */
  private void prefetchEntries(byte[] operations) {
    int byteCount = prefetchBytes(operations);
    prefetchedEntryCount = 0;
    for (Iterator<byte[]> next = upcomingEntries.iterator();
        next.hasNext() && byteCount < PREFETCH_BYTES;
        prefetchedEntryCount++) {
      byteCount += prefetchBytes(next.next());
    }
    addStreamNames(operations);
    Iterator<byte[]> next = upcomingEntries.iterator();
    for (int i = 0; i < prefetchedEntryCount; i++) {
      addStreamNames(next.next());
    }
    prefetcher.loadStreams();
  }

  private int prefetchBytes(byte[] operations) {
    for (int i = 0; i < operations.length; i += CACHE_LINE_BYTES) {
      checksum += operations[i];
    }
    return operations.length;
  }

  private void addStreamNames(byte[] operations) {
    for (openRows(operations); input.isReadable(); ) {
      int type = input.readByte();
      int endIndex = input.readVarintAsInt() + input.getIndex();
      if (type <= Rows.LAST_STREAM_TYPE) {
        prefetcher.addName(state.streams, input);
      }
      input.setIndex(endIndex);
    }
  }

  private void preloadStreams() {
    long maxLoadCount = state.streams.getMaxLoadCount();
    preloadedEntryCount = Math.max(1, preloadedEntryCount);
    while (!upcomingEntries.isEmpty() && loadingStreams.size() < maxLoadCount) {
      resolveStreams(upcomingEntries.remove(), /* isPreload= */ true);
      preloadedEntryCount++;
    }
  }

  /** Drops the announcement of this entry, and those of earlier entries that were overwritten. */
  @SuppressWarnings("ReferenceEquality") // The replica passes the array that it announced.
  private void dropAnnouncements(byte[] operations) {
    if (upcomingEntries.contains(operations)) {
      while (upcomingEntries.element() != operations) {
        upcomingEntries.remove();
      }
      upcomingEntries.remove();
    }
  }

  private void openRows(byte[] operations) {
    if (operations[0] != Rows.FORMAT) {
      throw new IllegalStateException(
          "an entry has format " + operations[0] + ", expected " + Rows.FORMAT);
    }
    input.wrap(operations, Rows.HEADER_BYTES);
  }

  /** Returns how many of the streams the leader had announced, which are loaded. */
  private int resolveStreams(byte[] operations, boolean isPreload) {
    int announcedCount = 0;
    for (openRows(operations); input.isReadable(); ) {
      int type = input.readByte();
      int endIndex = input.readVarintAsInt() + input.getIndex();
      if (type == Rows.PUBLISH && !isPreload && state.hasLeader()) {
        Stream stream = state.publishedStreams.get(announcedCount++);
        prefetcher.addStream(stream);
        resolved.add(stream);
      } else if (type <= Rows.LAST_STREAM_TYPE) {
        int nameLength = input.readVarintAsInt();
        Stream stream =
            state.streams.getForWrite(operations, input.skipBytes(nameLength), nameLength);
        boolean needsCursors =
            type == Rows.PUBLISH && StreamWrite.hasConditions(input.readVarintAsInt());
        resolved.add(stream);
        if (!stream.isLoaded(needsCursors) && loadingStreams.add(stream)) {
          state.streams.loadForEntry(stream, needsCursors, isPreload, () -> onLoadFinished(stream));
        }
      }
      input.setIndex(endIndex);
    }
    prefetcher.loadStreams();
    return announcedCount;
  }

  private void onLoadFinished(Stream stream) {
    loadingStreams.remove(stream);
    if (loadingStreams.isEmpty()) {
      resumeApply.run();
    }
  }

  private void applyRows(byte[] operations, long payloadPosition) {
    input.wrap(operations, 1);
    state.clock = Math.max(state.clock, input.readLong());
    state.ceiling = Math.max(state.ceiling, input.readLong());
    state.recoveryNumber = input.readInt();
    int streamIndex = 0;
    while (input.isReadable()) {
      int type = input.readByte();
      int endIndex = input.readVarintAsInt() + input.getIndex();
      switch (type) {
        case Rows.PREPARE -> payloadPosition += applyPrepare(endIndex, payloadPosition);
        case Rows.PUBLISH -> applyPublish(resolved.get(streamIndex++));
        case Rows.TRIM -> {
          input.skipBytes(input.readVarintAsInt());
          state.trimStream(resolved.get(streamIndex++), input.readVarint());
        }
        case Rows.DELETE -> state.deleteStream(resolved.get(streamIndex++));
        case Rows.EPOCH -> state.raiseEpoch(resolved.get(streamIndex++));
        case Rows.DECIDE -> applyDecide(state.transactions.get(input.readVarint()));
        case Rows.KEY -> applyKey(state.transactions.get(input.readVarint()));
        case Rows.MARK ->
            state.transactions.applyMark(
                input.readVarint(), input.readVarints(), input.readVarints());
        default ->
            applyRareRow(
                type, Unpooled.wrappedBuffer(operations).setIndex(input.getIndex(), endIndex));
      }
      input.setIndex(endIndex);
    }
  }

  /** Returns the length of the PREPARE's payload. */
  private int applyPrepare(int endIndex, long payloadPosition) {
    long proposal = input.readLong();
    int startIndex = input.getIndex();
    header.readHeader(input);
    LoggedTransaction transaction = state.transactions.append();
    transaction.initialize(header, input.getArray(), startIndex, endIndex, proposal);
    transaction.recoveryNumber = state.recoveryNumber;
    transaction.payloadPosition = payloadPosition;
    state.clients.recordPrepare(header, state.clock);
    return header.payloadBytes;
  }

  private void applyPublish(Stream stream) {
    write.read(input);
    LoggedTransaction transaction = state.transactions.get(input.readVarint());
    int writeIndex = input.readVarintAsInt();
    long position = transaction.payloadPosition + input.readVarint();
    long offset = input.readVarint();
    if (offset != stream.nextOffset) {
      throw new IllegalStateException(
          "a row publishes offset %d of stream \"%s\", expected %d"
              .formatted(offset, stream, stream.nextOffset));
    }
    transaction.outcome = input.readLong();
    transaction.setOffset(writeIndex, offset);
    input.setIndex(write.getLengthsIndex());
    for (int i = 0; i < write.getRecordCount(); i++) {
      int length = input.readVarintAsInt();
      state.appendRecord(stream, position, length, transaction.outcome);
      position += length;
    }
    WriteConditions conditions = write.getConditions();
    if (conditions != null) {
      state.streams.setCursors(stream, conditions.cursors());
    }
    if (stream.overlay != null) {
      stream.overlay.onPublicationApplied();
    }
    if (stream.isSealed) {
      // Earlier formats sealed a stream before its pending writes were published.
      state.deleteStream(stream);
    }
  }

  private void applyDecide(LoggedTransaction transaction) {
    transaction.outcome = input.readLong();
    if (input.readByte() != 0) {
      transaction.recoveryNumber = Vote.MIXED;
    }
  }

  private void applyKey(LoggedTransaction transaction) {
    transaction.hasKeyRow = true;
    IdempotencyKey key = IdempotencyKey.read(input);
    state.keys.add(
        key.scopedName(),
        new KeyResult(input.readLong(), key.contentDigest(), input.readVarints()));
  }

  private void applyRareRow(int type, ByteBuf body) {
    ClientTable clients = state.clients;
    switch (type) {
      case Rows.ABORT -> {
        LoggedTransaction transaction = state.transactions.get(Wire.readVarint(body));
        Vote vote = Vote.read(body);
        transaction.outcome = Vote.ABORT;
        transaction.recoveryNumber = vote.recoveryNumber();
        transaction.abortReason = vote.reason();
      }
      case Rows.RESULT ->
          clients.addResult(body.readLong(), TransactionResult.read(body), state.clock);
      case Rows.FINISH -> clients.applyFinish(Finish.read(body));
      case Rows.HORIZON -> clients.advanceHorizon(body.readLong());
      case Rows.ARCHIVE_CLIENT -> clients.archiveClient(body.readLong());
      case Rows.RESTORE_CLIENT ->
          clients.restoreClient(body.readLong(), ClientHistory.read(body), state.clock);
      default -> throw new IllegalStateException("unknown row type " + type);
    }
  }
}
