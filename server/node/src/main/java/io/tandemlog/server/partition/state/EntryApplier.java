package io.tandemlog.server.partition.state;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StreamChanges;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.Dependency;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.WriteConditions;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.replication.api.SplitPoint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
  private final Runnable resumeApply;
  private final ArrayDeque<byte[]> upcomingEntries = new ArrayDeque<>();
  private final PrepareHeader header = new PrepareHeader();
  private final StreamWrite write = new StreamWrite();

  /** The hash of each name in the prefetched entries, in order. */
  private final IntArrayList nameHashes = new IntArrayList();

  private int nextHashIndex;
  private int prepareCount;

  private final Set<Stream> loadingStreams = new HashSet<>();

  /** The number of queued entries whose streams have been loaded for them. */
  private int preloadedEntryCount;

  /** The number of queued entries whose streams are in the processor's cache. */
  private int prefetchedEntryCount;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  public EntryApplier(PartitionState state, Runnable resumeApply) {
    this.state = state;
    this.resumeApply = resumeApply;
  }

  public void announceEntry(byte[] operations) {
    upcomingEntries.add(operations);
    // A burst starts. The uncommitted entries that the last one prefetched have left the cache.
    prefetchedEntryCount = 0;
  }

  /**
   * Applies the entry and retains its array, or returns false and calls {@code resumeApply} later.
   */
  public boolean apply(byte[] operations, long payloadPosition) {
    if (!loadingStreams.isEmpty()) {
      return false;
    }
    dropAnnouncements(operations);
    if (state.hasLeader()) {
      prefetchBytes(operations);
    } else if (prefetchedEntryCount-- == 0) {
      prefetchEntries(operations);
    }
    List<Stream> streams = new ArrayList<>(operations.length / CACHE_LINE_BYTES);
    int publicationCount = resolveStreams(operations, /* isPreload= */ false, streams);
    if (!loadingStreams.isEmpty()) {
      preloadStreams();
      prefetchedEntryCount = 0;
      return false;
    }
    state.publications.removeFirst(publicationCount);
    applyRows(operations, payloadPosition, streams);
    preloadedEntryCount = Math.max(0, preloadedEntryCount - 1);
    state.streams.onEntryApplied(streams.size(), preloadedEntryCount > 0);
    return true;
  }

  /** Returns the number of {@code PREPARE} rows that were applied since the last call. */
  public int takePrepareCount() {
    int count = prepareCount;
    prepareCount = 0;
    return count;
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
    nameHashes.clear();
    nextHashIndex = 0;
    hashNames(operations);
    Iterator<byte[]> next = upcomingEntries.iterator();
    for (int i = 0; i < prefetchedEntryCount; i++) {
      hashNames(next.next());
    }
    for (int pass = 0; pass < StreamCache.PREFETCH_PASS_COUNT; pass++) {
      for (int i = 0; i < nameHashes.size(); i++) {
        prefetchSink += state.streams.prefetchStream(nameHashes.getInt(i), pass);
      }
    }
  }

  private int prefetchBytes(byte[] operations) {
    for (int i = 0; i < operations.length; i += CACHE_LINE_BYTES) {
      prefetchSink += operations[i];
    }
    return operations.length;
  }

  private void hashNames(byte[] operations) {
    for (RowCursor rows = new RowCursor(operations); rows.moveToNext(); ) {
      if (rows.getType() <= Rows.LAST_STREAM_TYPE) {
        nameHashes.add(StreamName.readHash(rows.body));
      }
    }
  }

  private void preloadStreams() {
    long maxLoadCount = state.streams.getMaxLoadCount();
    int entryCount = 1;
    // Earlier passes are repeated, because streams that were cached then may have been evicted.
    for (Iterator<byte[]> next = upcomingEntries.iterator();
        next.hasNext() && loadingStreams.size() < maxLoadCount;
        entryCount++) {
      resolveStreams(next.next(), /* isPreload= */ true, new ArrayList<>());
    }
    preloadedEntryCount = Math.max(preloadedEntryCount, entryCount);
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

  /**
   * Adds the stream of each row that names one to {@code streams}. Returns how many are of this
   * leader's publications, which need no lookup.
   */
  private int resolveStreams(byte[] operations, boolean isPreload, List<Stream> streams) {
    boolean hasOwnRows = !isPreload && state.hasLeader();
    int publicationCount = 0;
    for (RowCursor rows = new RowCursor(operations); rows.moveToNext(); ) {
      if (rows.getType() == Rows.PUBLISH && hasOwnRows) {
        Stream stream = state.publications.getStream(publicationCount++);
        prefetchSink += stream.prefetchFields();
        streams.add(stream);
      } else if (rows.getType() <= Rows.LAST_STREAM_TYPE) {
        Stream stream = findStream(rows.body);
        streams.add(stream);
        boolean needsCursors = !isPreload && stream.hasExcessTombstones();
        if (!stream.isLoaded(needsCursors) && loadingStreams.add(stream)) {
          state.streams.loadForEntry(stream, needsCursors, isPreload, () -> onLoadFinished(stream));
        }
      }
    }
    return publicationCount;
  }

  private Stream findStream(ArrayReader input) {
    int length = input.readVarintAsInt();
    int index = input.skipBytes(length);
    int hash =
        nextHashIndex < nameHashes.size()
            ? nameHashes.getInt(nextHashIndex++)
            : (int) Names.hashName(input.getArray(), index, length);
    return state.streams.getForWrite(input.getArray(), index, length, hash);
  }

  private void onLoadFinished(Stream stream) {
    loadingStreams.remove(stream);
    if (loadingStreams.isEmpty()) {
      resumeApply.run();
    }
  }

  private void applyRows(byte[] operations, long payloadPosition, List<Stream> streams) {
    ArrayReader entryHeader = new ArrayReader(operations, 1);
    state.clock = Math.max(state.clock, entryHeader.readLong());
    state.ceiling = Math.max(state.ceiling, entryHeader.readLong());
    state.setRecoveryNumber(entryHeader.readInt());
    int streamIndex = 0;
    for (RowCursor rows = new RowCursor(operations); rows.moveToNext(); ) {
      ArrayReader input = rows.body;
      switch (rows.getType()) {
        case Rows.PREPARE -> {
          payloadPosition += applyPrepare(input, payloadPosition);
          prepareCount++;
        }
        case Rows.PUBLISH -> applyPublish(rows, streams.get(streamIndex++));
        case Rows.TRIM -> {
          input.skipBytes(input.readVarintAsInt());
          Stream stream = streams.get(streamIndex++);
          state.trimStream(stream, input.readVarint(), readStamp(rows));
          state.logRemoval(stream, /* isExpiry= */ false);
        }
        case Rows.DELETE -> {
          input.skipBytes(input.readVarintAsInt());
          Stream stream = streams.get(streamIndex++);
          state.deleteStream(stream, readStamp(rows));
          state.logRemoval(stream, /* isExpiry= */ false);
        }
        case Rows.EXPIRE -> {
          input.skipBytes(input.readVarintAsInt());
          state.expireStream(
              streams.get(streamIndex++),
              input.readLong(),
              rows.hasRemaining() ? ByteString.copyFrom(input.readBytes()) : null);
        }
        case Rows.EPOCH -> state.raiseEpoch(streams.get(streamIndex++));
        case Rows.DECIDE, Rows.ABORT -> state.transactions.checkLive(input.readVarint());
        case Rows.DEPENDENCY ->
            state.dependencies.addDependency(
                new Dependency(
                    input.readVarintAsInt(),
                    input.readVarint(),
                    input.readVarint(),
                    input.readByte() != 0),
                state.timelines.isVerified());
        case Rows.TIMELINE ->
            state.setTimelines(Timelines.read(Unpooled.wrappedBuffer(rows.copyRemaining())));
        case Rows.SPLIT ->
            state.splitPoint = SplitPoint.read(Unpooled.wrappedBuffer(rows.copyRemaining()));
        case Rows.KEY -> applyKey(rows);
        case Rows.RESTORE_STAGE -> state.restore.applyStage(input);
        case Rows.RESTORE_STREAM -> state.restore.applyStream(input, streams.get(streamIndex++));
        case Rows.RESTORE_RECORDS ->
            payloadPosition +=
                state.restore.applyRecords(rows, streams.get(streamIndex++), payloadPosition);
        case Rows.ARCHIVE -> state.archive.applyRow(state.lastEntryIndex, rows.copyRemaining());
        case Rows.RESTORE_KEY -> state.restore.applyKey(input);
        case Rows.MARK ->
            state.transactions.applyMark(
                input.readVarint(), input.readVarints(), input.readVarints());
        default -> applyClientRow(rows.getType(), Unpooled.wrappedBuffer(rows.copyRemaining()));
      }
    }
    state.transactions.retainEntry(operations, state.recoveryNumber);
  }

  /** Reads the stamp that ends a row with a trim. Data formats 4 and 5 have none. */
  private static RecordStamp readStamp(RowCursor row) {
    return row.hasRemaining()
        ? new RecordStamp(row.body.readLong(), row.body.readVarintAsInt(), row.body.readInt())
        : RecordStamp.UNKNOWN;
  }

  /** Returns the length of the PREPARE's payload. */
  private int applyPrepare(ArrayReader input, long payloadPosition) {
    input.skipBytes(Long.BYTES); // The proposal.
    header.readHeader(input);
    state.transactions.addPrepareRow(payloadPosition);
    state.clients.recordPrepare(header, state.clock);
    return header.payloadBytes;
  }

  private void applyPublish(RowCursor row, Stream stream) {
    ArrayReader input = row.body;
    write.read(input);
    long position = state.transactions.getPayloadPosition(input.readVarint());
    input.readVarint(); // The write's index.
    position += input.readVarint();
    long offset = input.readVarint();
    if (offset != stream.nextOffset) {
      throw new IllegalStateException(
          "a row publishes offset %d of stream \"%s\", expected %d"
              .formatted(offset, stream, stream.nextOffset));
    }
    long timestamp = input.readLong();
    RecordStamp trimStamp = readStamp(row);
    input.setIndex(write.getLengthsIndex());
    IndexChunk logged =
        state.changeLogs.isEmpty() ? null : new IndexChunk(offset, write.getRecordCount());
    for (int i = 0; i < write.getRecordCount(); i++) {
      int length = input.readVarintAsInt();
      int recordChecksum = StreamWrite.readChecksum(input, write.hasChecksums());
      state.appendRecord(stream, position, length, recordChecksum, timestamp);
      if (logged != null) {
        logged.set(offset + i, position, length, recordChecksum, timestamp);
      }
      position += length;
    }
    WriteConditions conditions = write.getConditions();
    long trimOffset = StreamChanges.NO_TRIM;
    if (conditions != null && conditions.changesState()) {
      state.recordPublication(timestamp);
      trimOffset = Math.min(conditions.changes().trimOffset(), offset);
      state.streams.setCursors(stream, conditions.cursors());
      state.streams.setAttributes(
          stream, stream.attributes.withChanges(conditions.changes(), timestamp));
      state.raiseFirstOffset(stream, trimOffset, trimStamp);
    }
    if (logged != null) {
      ChangeLog.Publication publication =
          new ChangeLog.Publication(
              stream.getBytes(),
              timestamp,
              logged,
              conditions == null ? List.of() : conditions.cursors(),
              stream.attributes,
              trimOffset,
              state.createTrimBoundary(trimStamp),
              /* isExpiry= */ false);
      state.changeLogs.forEach(log -> log.addPublication(publication));
    }
    if (stream.unappliedRecordCount > 0) {
      stream.unappliedRecordCount -= write.getRecordCount();
    }
    if (conditions != null && stream.overlay != null) {
      stream.overlay.onConditionsApplied(stream);
    }
    if (stream.hasDeleteRow()) {
      // Earlier formats sealed a stream before its pending writes were published.
      state.deleteStream(stream, RecordStamp.UNKNOWN);
    }
  }

  private void applyKey(RowCursor row) {
    ArrayReader input = row.body;
    state.transactions.checkLive(input.readVarint());
    IdempotencyKey key = IdempotencyKey.read(input);
    KeyResult result =
        new KeyResult(
            input.readLong(),
            key.contentDigest(),
            input.readVarints(),
            row.hasRemaining() ? input.readVarints() : null);
    state.keys.add(key.scopedName(), result);
    for (int i = 0; i < state.changeLogs.size(); i++) {
      state.changeLogs.get(i).addKey(key.scopedName(), result);
    }
  }

  private void applyClientRow(int type, ByteBuf body) {
    ClientTable clients = state.clients;
    switch (type) {
      case Rows.RESULT -> {
        long clientId = body.readLong();
        TransactionResult result = TransactionResult.read(body);
        // A row of data format 4 has no watermark.
        clients.raiseWatermark(clientId, body.isReadable() ? Wire.readVarint(body) : 0);
        clients.addResult(clientId, result, state.clock);
      }
      case Rows.FINISH -> clients.applyFinish(Finish.read(body));
      case Rows.HORIZON -> clients.advanceHorizon(body.readLong());
      case Rows.ARCHIVE_CLIENT ->
          clients.archiveClient(body.readLong(), body.isReadable() && body.readBoolean());
      case Rows.RESTORE_CLIENT -> clients.restoreClient(body.readLong(), body, state.clock);
      default -> throw new IllegalStateException("unknown row type " + type);
    }
  }
}
