package io.tandemlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.DiskUsage;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceLedger;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.Verifier;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.DiskFullException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SharedLog} over a {@link BlockDirectory}. A driver runs the group commit: after a sync
 * request it calls {@link #writeBatch} and then {@link #syncBatches}, and when the log is idle,
 * {@link #writeMark}. A write may overlap a sync. A step that throws disables the log for good,
 * because a repeated fsync can report success for data that the kernel has dropped.
 *
 * <p>A record's position is the address of its header, so payload position {@code p} is stored at
 * address {@code p + HEADER_BYTES}. Record, end and synced positions are thus all frame boundaries.
 */
public final class SegmentedLog implements SharedLog, AutoCloseable {
  private static final int RECOVERY_WINDOW_BYTES = 32 << 20;

  /** With the largest default buffer, the tracked chunks cover 4 GiB of the log. */
  private static final int RING_BYTES_PER_TRACKED_CHUNK = 4096;

  /** A group commit can wait for one such write. */
  private static final int BLOCKS_PER_ERASED_PART = 128;

  private static final int LOOKAHEAD_BATCHES = 12;
  private static final int MAX_LOOKAHEAD_SEGMENTS = 4;

  private final StorageSettings settings;
  private final SegmentFiles files;
  private final FrameFormat format;
  private final SegmentReader reader;
  private final SegmentReader bufferedReader;
  private final CachedReader cachedReader;
  private final VerifiedFrames verifiedFrames;
  private final SegmentWriter writer;
  private final ByteBuffer ringMemory;
  private final Consumer<ByteBuffer> memoryDiscarder;
  private final Runnable syncRequestListener;
  private final List<Runnable> syncListeners = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isSyncRequested = new AtomicBoolean();
  private final Runnable writeStep = this::sealAndWrite;
  private final Object writeLock = new Object();
  private final Object syncLock = new Object();
  private final Object releaseLock = new Object();
  private final Object delayLock = new Object();

  /** Null until recovery ends. */
  private volatile @Nullable AppendRing ring;

  private volatile @Nullable Throwable failure;
  private volatile long writtenPosition;
  private volatile long syncedPosition;
  private volatile long syncCount;
  private volatile long lastSyncBytes;

  /** Whether the last batch written has records, which no mark can cover yet. */
  private volatile boolean hasUnmarkedRecords;

  private volatile boolean acceptsReadErrors;
  private long watchedPosition;
  private long watchedSinceNanos;

  /**
   * Opens the log in {@code directory}.
   *
   * @param ringMemory an aligned buffer of {@code settings.ringBytes()}
   * @param syncRequestListener runs on the requesting thread, once per {@link #writeBatch} needed
   * @throws CorruptionException if the manifest has no intact copy
   */
  public SegmentedLog(
      BlockDirectory directory,
      StorageSettings settings,
      ByteBuffer ringMemory,
      Runnable syncRequestListener) {
    this.settings = settings;
    this.ringMemory = ringMemory;
    this.memoryDiscarder = directory::discardMemory;
    this.syncRequestListener = syncRequestListener;
    this.files = new SegmentFiles(directory, settings);
    this.format = new FrameFormat(files.getManifest().salt(), directory.getBlockBytes());
    this.reader = new SegmentReader(directory, files, format, /* isBuffered= */ false);
    this.bufferedReader = new SegmentReader(directory, files, format, /* isBuffered= */ true);
    this.cachedReader =
        new CachedReader(
            reader,
            bufferedReader,
            format.blockBytes(),
            files.getManifest().segmentBytes(),
            Math.ceilDiv(settings.ringBytes(), RING_BYTES_PER_TRACKED_CHUNK));
    this.verifiedFrames = new VerifiedFrames(settings.ringBytes() / 64);
    this.writer = new SegmentWriter(files, reader);
    files.refreshFreeSpace();
  }

  /** Creates an empty log durably. {@code salt} must be random. */
  public static void create(BlockDirectory directory, StorageSettings settings, long salt) {
    SegmentFiles.createManifest(directory, settings.segmentBytes(), salt);
  }

  /** See {@link NodeStorage#acceptReadErrors}. */
  public void acceptReadErrors() {
    acceptsReadErrors = true;
  }

  @Override
  public void recover(long fromPosition, long knownSyncedPosition, RecordVisitor visitor) {
    if (ring != null) {
      throw new IllegalStateException("the log has already been recovered");
    }
    reader.closeCachedFiles();
    NavigableSet<Long> completeSegments = files.findCompleteSegments();
    RecoveryReadErrors readErrors =
        new RecoveryReadErrors(
            acceptsReadErrors ? Set.of() : completeSegments,
            files.getManifest().segmentBytes(),
            format.blockBytes());
    ManifestCheck manifestCheck =
        new ManifestCheck(files.getManifest(), completeSegments, reader, format);
    manifestCheck.checkSalt();
    reader.setReadErrorListener(readErrors::addUnreadableBlock);
    try {
      files.adoptSegments(manifestCheck.findEndSegment());
      reader.closeCachedFiles(); // The file of an unlisted segment is replaced later.
      replaySegments(fromPosition, knownSyncedPosition, visitor, readErrors);
    } finally {
      reader.setReadErrorListener(_ -> {});
    }
  }

  private void replaySegments(
      long fromPosition,
      long knownSyncedPosition,
      RecordVisitor visitor,
      RecoveryReadErrors readErrors) {
    Manifest manifest = files.getManifest();
    if (fromPosition != 0 && fromPosition < manifest.startPosition()) {
      throw new CorruptionException(
          "fromPosition " + fromPosition + " is below the log's start " + manifest.startPosition());
    }
    long minEnd = format.alignUp(Math.max(fromPosition, knownSyncedPosition));
    if (minEnd > Math.max(manifest.getAllocatedEnd(), manifest.startPosition())) {
      throw new CorruptionException(
          "the log had been synced up to position "
              + minEnd
              + ", but its segments end at "
              + manifest.getAllocatedEnd());
    }
    ByteBuffer window = ringMemory.slice(0, Math.min(ringMemory.capacity(), RECOVERY_WINDOW_BYTES));
    LogScanner scanner = new LogScanner(reader, format, manifest, window);
    long end =
        scanner.scan(Math.max(fromPosition, manifest.startPosition()), minEnd, writer, visitor);
    readErrors.checkRepeatable(reader);
    if (scanner.hasSealAfter(end)) {
      visitor.visitSealedTail(end);
    }
    if (scanner.getHighestMark() < end) {
      writer.syncRecoveredRange(scanner.getHighestMark(), end);
    }
    files.startGeneration(end);
    writtenPosition = end;
    syncedPosition = end;
    if (settings.discardsRingPages()) {
      memoryDiscarder.accept(window);
    }
    AppendRing created = new AppendRing(ringMemory, format, files.getManifest().generation(), end);
    discardRingPages(created, end);
    ring = created;
  }

  @Override
  public long append(ByteBuf... parts) {
    long length = 0;
    for (ByteBuf part : parts) {
      length += part.readableBytes();
    }
    if (length > settings.getMaxRecordBytes()) {
      throw new IllegalArgumentException(
          "a record of " + length + " bytes exceeds the limit of " + settings.getMaxRecordBytes());
    }
    long position = getRing().append(parts, (int) length, syncedPosition);
    if (position == BUFFER_FULL) {
      requestSync();
    }
    return position;
  }

  @Override
  public void requestSync() {
    if (!isSyncRequested.get() && getUnsealedBytes() > 0 && !isSyncRequested.getAndSet(true)) {
      syncRequestListener.run();
    }
  }

  /** Returns whether a sync was requested since the last {@link #writeBatch} began. */
  public boolean isSyncRequested() {
    return isSyncRequested.get();
  }

  /** Returns the size of the open batch. */
  public long getUnsealedBytes() {
    AppendRing current = ring;
    if (current == null) {
      return 0;
    }
    long sealedPosition = current.getSealedPosition();
    return current.getEndPosition() - sealedPosition;
  }

  /** Seals and writes everything appended so far. Returns false if there was nothing. */
  public boolean writeBatch() {
    synchronized (writeLock) {
      // Cleared first: a request made after this point may be for a record after the seal.
      isSyncRequested.set(false);
      if (getUnsealedBytes() == 0) {
        return false;
      }
      runStep(writeStep);
      return true;
    }
  }

  /** Returns whether the log is idle and no mark on disk covers its last records. */
  public boolean needsMark() {
    return hasUnmarkedRecords && syncedPosition == getEndPosition();
  }

  /** Writes a batch that holds only a mark, if {@link #needsMark}. Returns whether it did. */
  public boolean writeMark() {
    synchronized (writeLock) {
      if (!needsMark()) {
        return false;
      }
      runStep(writeStep);
      return true;
    }
  }

  /** Syncs the batches written so far, if any, and then runs the sync listeners. */
  public void syncBatches() {
    // Concurrent fsyncs of one descriptor would report an error to only one of the callers.
    synchronized (syncLock) {
      long end = writtenPosition;
      if (end == syncedPosition) {
        return;
      }
      runStep(
          new Runnable() {
            @Override
            public void run() {
              writer.syncRange(syncedPosition, end);
            }
          });
      lastSyncBytes = end - syncedPosition;
      syncedPosition = end;
      // Not earlier: a reader that misses the ring uses the disk only below the synced position.
      discardRingPages(getRing(), end);
      syncCount = syncCount + 1;
      syncListeners.forEach(Runnable::run);
    }
  }

  /** Returns whether less than the lookahead is allocated beyond the written position. */
  public boolean needsSegment() {
    return ring != null
        && files.getManifest().getAllocatedEnd() < writtenPosition + getLookaheadBytes();
  }

  /**
   * An allocation takes four syncs, during which the writer writes as many batches. With slow syncs
   * those fill more than a segment.
   */
  private long getLookaheadBytes() {
    long segmentBytes = files.getManifest().segmentBytes();
    long maxBytes = MAX_LOOKAHEAD_SEGMENTS * segmentBytes;
    boolean hasSpace = files.getUnallocatedBytes() - settings.reserveBytes() >= 4 * maxBytes;
    return hasSpace
        ? Math.clamp(LOOKAHEAD_BATCHES * lastSyncBytes, segmentBytes, maxBytes)
        : segmentBytes;
  }

  /** Allocates segments ahead of the writer, which otherwise has to do that itself. */
  public void prepareSegment() {
    // On a full disk, retention may still free space before the writer needs the segment.
    if (needsSegment() && files.hasSpaceForSegment()) {
      try {
        files.addSegments(writtenPosition + getLookaheadBytes(), MAX_LOOKAHEAD_SEGMENTS + 1);
      } catch (DiskFullException _) {
        // Another program has taken the space since the check. The writer allocates what it needs.
      }
    }
  }

  /** Makes a write that waits for a segment on a full disk fail, now or later. */
  public void cancelSpaceWaits() {
    files.cancelSpaceWaits();
  }

  @Override
  public SpaceLedger getSpaceLedger() {
    return files.getSpaceLedger();
  }

  /** Samples the free space, which other files on the disk also change. */
  public void refreshFreeSpace() {
    files.refreshFreeSpace();
  }

  @Override
  public long getSyncedPosition() {
    return syncedPosition;
  }

  @Override
  public long getEndPosition() {
    AppendRing current = ring;
    return current == null ? 0 : current.getEndPosition();
  }

  @Override
  public long getStartPosition() {
    return files.getManifest().startPosition();
  }

  @Override
  public List<LogRange> listStoredRanges() {
    return files.getManifest().storedRanges().listRanges();
  }

  @Override
  public boolean isReleased(long position) {
    return files.getManifest().isReleased(position);
  }

  @Override
  public int getSegmentBytes() {
    return files.getManifest().segmentBytes();
  }

  @Override
  public boolean hasReleasedRecords() {
    return files.getManifest().getStartSegment() > 0;
  }

  @Override
  public void addSyncListener(Runnable listener) {
    syncListeners.add(listener);
  }

  /** Without uncommon traps, the JVM allocates a capturing lambda through a slow native call. */
  private record BufferSink(ByteBuf output) implements Consumer<ByteBuffer> {
    @Override
    public void accept(ByteBuffer piece) {
      output.writeBytes(piece);
    }
  }

  @Override
  public boolean readCached(long position, int length, ByteBuf output) {
    AppendRing current = ring;
    int writerIndex = output.writerIndex();
    if (current != null
        && current.copyRange(position + FrameFormat.HEADER_BYTES, length, new BufferSink(output))) {
      return true;
    }
    output.writerIndex(writerIndex);
    return false;
  }

  @Override
  public boolean read(long position, int length, ByteBuf output) {
    return readFrame(position, ByteBuffer.allocate(0), length, output);
  }

  @Override
  public boolean readUncached(long position, int length, ByteBuf output) {
    return readUnlessReleased(
        position,
        output,
        () -> reader.readRange(position + FrameFormat.HEADER_BYTES, length, output::writeBytes));
  }

  @Override
  public boolean readVerified(
      long position,
      int length,
      ByteBuf output,
      boolean isUncached,
      Predicate<ByteBuf> isWellFormed) {
    if (!isUncached && readCached(position, length, output)) {
      return isWellFormed.test(output.slice(output.writerIndex() - length, length));
    }
    long limit = syncedPosition;
    RangeVerifier.Source source =
        isUncached
            ? reader::readRange
            : (start, bytes, sink) -> cachedReader.readRange(start, bytes, limit, sink);
    return new RangeVerifier(source, format, files.getManifest(), limit)
        .readRange(
            position + FrameFormat.HEADER_BYTES,
            length,
            output,
            isWellFormed,
            isUncached ? new VerifiedFrames(0) : verifiedFrames);
  }

  @Override
  public Verifier openVerifier(DamageInspector inspector) {
    files.repairManifest();
    return new LogVerifier(files, reader, format, syncedPosition, inspector);
  }

  @Override
  public Verifier openScan(long fromPosition, RecordVisitor visitor) {
    return new RecordScan(
        reader, format, files.getManifest(), fromPosition, syncedPosition, visitor);
  }

  @Override
  public boolean readRecord(long position, int length, ByteBuf output) {
    int start = output.writerIndex();
    ByteBuffer header = ByteBuffer.allocate(FrameFormat.HEADER_BYTES);
    if (!readFrame(position, header, length, output)) {
      return false;
    }
    if (!format.isIntactRecord(position, header, output.nioBuffers(start, length))) {
      output.writerIndex(start);
      throw new CorruptionException(
          "the record of " + length + " bytes at position " + position + " fails its checksum");
    }
    return true;
  }

  @Override
  public LogRange extendToBatches(long start, long end) {
    return new LogRange(findPreviousBoundary(start), findNextBoundary(end, syncedPosition));
  }

  @Override
  public boolean releaseRange(long start, long end) {
    synchronized (releaseLock) {
      // The log starts on a batch boundary, where a recovery from position 0 can begin to parse.
      // Both searches stay inside the range, because damage around it may have no boundary at all.
      long syncedEnd = Math.min(end, syncedPosition);
      long batchStart = findNextBoundary(start, syncedEnd);
      boolean hasFreedSegment =
          batchStart < syncedEnd && files.releaseRange(batchStart, findPreviousBoundary(syncedEnd));
      if (hasFreedSegment) {
        reader.closeReleasedFiles();
        bufferedReader.closeReleasedFiles();
        files.refreshFreeSpace();
      }
      return hasFreedSegment;
    }
  }

  @Override
  public BooleanSupplier openEraser() {
    return new UnusedSpaceEraser(
            files,
            reader.allocateBuffer(BLOCKS_PER_ERASED_PART * format.blockBytes()),
            releaseLock,
            writeLock,
            () -> writtenPosition)
        ::eraseNextPart;
  }

  /** Returns the last position up to {@code position} that is not inside a stored batch. */
  private long findPreviousBoundary(long position) {
    LogRange range = files.getManifest().storedRanges().findRange(position);
    return range == null
        ? position
        : Math.max(
            range.start(), reader.findBatchBoundary(range.start() + format.blockBytes(), position));
  }

  /**
   * Returns the first position from {@code position} on that is not inside a stored batch, or not
   * below the synced {@code maxPosition}.
   */
  private long findNextBoundary(long position, long maxPosition) {
    LogRange range = files.getManifest().storedRanges().findRange(position);
    if (range == null || position == range.start()) {
      return position;
    }
    long limit = Math.min(range.end(), maxPosition);
    long boundary = reader.findFirstBatchBoundary(position, limit);
    return boundary < 0 ? Math.max(position, limit) : boundary;
  }

  @Override
  public double predictSpacePressure(long byteCount) {
    if (getSpaceLedger().hasWaitingJob()) {
      return 1;
    }
    long targetBytes = Math.max(settings.reserveBytes(), files.getAllocatedBytes() / 8);
    return Math.max(
        0, 1 - (double) Math.max(0, getHeadroomBytes() - byteCount) / Math.max(1, targetBytes));
  }

  @Override
  public boolean isNearlyFull() {
    return files.getUnallocatedBytes() < settings.reserveBytes();
  }

  @Override
  public boolean hasSpareSpace(long byteCount) {
    long unallocatedEndBytes =
        Math.max(0, getEndPosition() + byteCount - files.getManifest().getAllocatedEnd());
    return getHeadroomBytes() - unallocatedEndBytes >= settings.reserveBytes() / 4;
  }

  @Override
  public long getHeadroomBytes() {
    return Math.max(0, files.getUnallocatedBytes() - settings.reserveBytes());
  }

  @Override
  public long getFreeBytes() {
    long unwrittenBytes = Math.max(0, files.getManifest().getAllocatedEnd() - getEndPosition());
    return files.getWritableBytes() + unwrittenBytes;
  }

  @Override
  public boolean isReserveLow() {
    // The ring's records need their segments, even if no further record is appended.
    long neededBytes = Math.max(0, getEndPosition() - files.getManifest().getAllocatedEnd());
    return files.getUnallocatedBytes() - neededBytes < settings.reserveBytes() / 2;
  }

  public DiskUsage getDiskUsage() {
    long writtenBytes = Math.max(0, writtenPosition - files.getManifest().generationStart());
    return new DiskUsage(files.getAllocatedBytes(), getHeadroomBytes(), writtenBytes, syncCount);
  }

  /** See {@link NodeStorage#getSyncDelayNanos}. */
  public long getSyncDelayNanos(long nowNanos) {
    AppendRing current = ring;
    if (current == null) {
      return 0;
    }
    synchronized (delayLock) {
      if (syncedPosition >= watchedPosition) {
        boolean isWaiting = isSyncRequested.get();
        watchedPosition = isWaiting ? current.getEndPosition() : current.getSealedPosition();
        watchedSinceNanos = nowNanos;
      }
      return nowNanos - watchedSinceNanos;
    }
  }

  /** Closes the files without syncing. The driver must have stopped. */
  @Override
  public void close() {
    failure = new IllegalStateException("the log is closed");
    files.close();
    writer.close();
    reader.close();
    bufferedReader.close();
  }

  private void sealAndWrite() {
    AppendRing current = getRing();
    long start = writtenPosition;
    long end = current.sealBatch(syncedPosition);
    writer.writeRange(current, start, end);
    hasUnmarkedRecords = !current.isSealedBatchEmpty();
    writtenPosition = end;
  }

  private void runStep(Runnable step) {
    if (failure != null) {
      throw new IllegalStateException("the log has stopped", failure);
    }
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      failure = e;
      throw e;
    }
  }

  /** Reads the payload range into {@code output}, and the bytes before it into {@code header}. */
  private boolean readFrame(long position, ByteBuffer header, int length, ByteBuf output) {
    if (isReleased(position)) {
      return false;
    }
    long end = position + FrameFormat.HEADER_BYTES + length;
    int totalBytes = header.capacity() + length;
    int writerIndex = output.writerIndex();
    Consumer<ByteBuffer> sink =
        piece -> {
          while (header.hasRemaining() && piece.hasRemaining()) {
            header.put(piece.get());
          }
          output.writeBytes(piece);
        };
    AppendRing current = ring;
    if (current != null && current.copyRange(end - totalBytes, totalBytes, sink)) {
      return true;
    }
    header.clear();
    output.writerIndex(writerIndex);
    if (current != null && end > syncedPosition) {
      throw new IllegalArgumentException(
          length + " bytes at position " + position + " are neither in memory nor synced");
    }
    return readUnlessReleased(
        position,
        output,
        () -> cachedReader.readRange(end - totalBytes, totalBytes, syncedPosition, sink));
  }

  /** Runs {@code diskRead}, and takes back what it has added to {@code output} unless it counts. */
  private boolean readUnlessReleased(long position, ByteBuf output, Runnable diskRead) {
    int writerIndex = output.writerIndex();
    try {
      diskRead.run();
    } catch (CorruptionException e) {
      if (!isReleased(position)) {
        output.writerIndex(writerIndex);
        throw e;
      }
    }
    // The segment may have been released and overwritten during the read.
    if (isReleased(position)) {
      output.writerIndex(writerIndex);
      return false;
    }
    return true;
  }

  private void discardRingPages(AppendRing current, long syncedEnd) {
    if (settings.discardsRingPages()) {
      current.discardSynced(syncedEnd, memoryDiscarder);
    }
  }

  private AppendRing getRing() {
    AppendRing current = ring;
    if (current == null) {
      throw new IllegalStateException("the log has not been recovered");
    }
    return current;
  }
}
