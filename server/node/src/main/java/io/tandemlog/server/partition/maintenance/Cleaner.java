package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.read.RecentTrims;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.SharedLog;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a node frees log space: after a checkpoint has stored trims, and while its disk is
 * short of space. Without either it does nothing, so by default no byte of the log is deleted.
 */
public final class Cleaner {
  private static final MessageType<MessageType.Empty> GARBAGE_NOTICE =
      MessageType.ofEmpty(MessageId.GARBAGE_NOTICE, Lane.BULK);

  /** A scan takes 1 to 2 µs per chunk, so this pause keeps the runs at about 2% of a core. */
  private static final long PAUSE_NANOS_PER_CHUNK = 80_000;

  private static final long SHORT_OF_SPACE_PAUSE_NANOS_PER_CHUNK = 10_000;

  /** Writes during a pause must leave most of the headroom to those during the next run. */
  private static final int HEADROOM_BYTES_PER_PAUSE_BYTE = 4;

  /** A pause, the wait for a check and a run's scans can take this many intervals together. */
  private static final int LOOKAHEAD_INTERVAL_COUNT = 5;

  private static final int STREAMS_PER_PAGE = 16_384;

  private final LoopContext context;
  private final LogOwner logOwner;
  private final RecentTrims recentTrims;
  private final long intervalNanos;
  private final long stepBytes;
  private final LogReleaser releaser;

  /** Space below this position may be free. Runs repeat until recovery no longer needs it. */
  private long garbageEndPosition;

  private long scannedPosition;
  private boolean hasNewGarbage;

  // The pause after the last run: its start, the size of the scanned index, and the end position of
  // the log at which it ends early.
  private long pauseStartNanos;
  private long pauseChunkCount;
  private long pauseEndPosition;

  /** What the log will take during the lookahead, at the rate of the last sample. */
  private long expectedBytes;

  private long samplePosition;
  private long sampleNanos;

  /**
   * The damaged records that the last run has met. Runs repeat until they are repaired or trimmed.
   */
  private Long2LongMap damagePositions = Long2LongMaps.EMPTY_MAP;

  /** The user of the log's recent part. */
  public interface LogOwner {
    /** Returns the position below which the node needs only what its store refers to. */
    long getLowestNeededPosition();

    /** Returns ranges that cover what is needed but in no partition's tables. Blocks. */
    List<LogRange> listUnappliedRanges();

    /** Returns the lowest position of an entry that a peer waits for, or {@link Long#MAX_VALUE}. */
    long getLowestReadPosition();

    /** Returns the view generation of the oldest snapshot export, or {@link Long#MAX_VALUE}. */
    long getLowestExportGeneration();

    /**
     * Returns a new generation, above that of every view of the store that an export has opened.
     */
    long startViewGeneration();

    /**
     * Announces that the cleaner has freed what it can for now. On a disk with under half of its
     * reserve, the log then takes a limited amount of commands until the next call.
     */
    void onLogCleaned();

    /** Returns how often a split has copied the tables of a partition on this node. */
    long getTableCopyCount();

    /** Starts a checkpoint of every group, which raises the lowest needed position. */
    void checkpointNode(Runnable onDurable);
  }

  /** {@code stepBytes} is about what a run copies for each release of segments. */
  public Cleaner(
      LoopContext context,
      LogOwner logOwner,
      RecentTrims recentTrims,
      long intervalNanos,
      long stepBytes) {
    this.context = context;
    this.logOwner = logOwner;
    this.recentTrims = recentTrims;
    this.intervalNanos = intervalNanos;
    this.stepBytes = stepBytes;
    this.releaser = new LogReleaser(context, logOwner, intervalNanos);
  }

  /** Starts on loop 0. */
  public void start() {
    samplePosition = context.log().getEndPosition();
    sampleNanos = context.loop().getNanos();
    context.messenger().register(GARBAGE_NOTICE, (_, _, _) -> noteGarbage());
    // The process may have stopped between a trim and its cleaning. Without a trim, a run would
    // release the entries from which a replica can be rebuilt after damage to the store.
    if (context.log().hasReleasedRecords()) {
      noteGarbage();
    } else if (logOwner.getLowestNeededPosition() > 0) {
      // A new node has no checkpoint yet, and so no stored trim.
      searchStoredTrim(0, StoreKeys.getTableStart(0, PartitionKeys.STREAM_TABLE));
    }
    scheduleCheck();
  }

  /** Notes garbage if a stream from {@code startKey} on, or in a later partition, is trimmed. */
  private void searchStoredTrim(int partitionId, byte[] startKey) {
    if (partitionId == context.cluster().getPartitions().getIdLimit()) {
      return;
    }
    StreamPage page = new StreamPage();
    context
        .loop()
        .runBlocking(
            Priority.MAINTENANCE,
            () -> {
              context
                  .store()
                  .scan(
                      startKey,
                      StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1),
                      page::visitStream);
              return page.hasTrim;
            },
            hasTrim -> {
              if (hasTrim) {
                noteGarbage();
              } else if (page.nextKey != null) {
                searchStoredTrim(partitionId, page.nextKey);
              } else {
                searchStoredTrim(
                    partitionId + 1,
                    StoreKeys.getTableStart(partitionId + 1, PartitionKeys.STREAM_TABLE));
              }
            });
  }

  private static final class StreamPage {
    boolean hasTrim;
    byte @Nullable [] nextKey;
    private int streamCount;

    boolean visitStream(byte[] key, byte[] value) {
      hasTrim = StreamValueCodec.decode(value).getFirstOffset() > 0;
      nextKey = ++streamCount == STREAMS_PER_PAGE ? StoreKeys.getSuccessor(key) : null;
      return !hasTrim && nextKey == null;
    }
  }

  /** Tells this node's cleaner, from any loop, that records in the store have become garbage. */
  public static void reportGarbage(LoopContext context) {
    context
        .messenger()
        .send(
            context.cluster().getLocalNodeId(),
            MessageTargets.CONTROL_LOOP,
            GARBAGE_NOTICE,
            MessageType.Empty.BODY);
  }

  private void noteGarbage() {
    hasNewGarbage = true;
    garbageEndPosition = context.log().getEndPosition();
  }

  private void scheduleCheck() {
    logOwner.onLogCleaned();
    context.loop().schedule(intervalNanos, this::runIfDue);
  }

  private void sampleWriteRate() {
    long elapsedNanos = context.loop().getNanos() - sampleNanos;
    long lookaheadNanos = LOOKAHEAD_INTERVAL_COUNT * intervalNanos;
    if (elapsedNanos >= lookaheadNanos) {
      long byteCount = context.log().getEndPosition() - samplePosition;
      expectedBytes = (long) ((double) byteCount * lookaheadNanos / elapsedNanos);
      samplePosition += byteCount;
      sampleNanos += elapsedNanos;
    }
  }

  private boolean willBeShortOfSpace() {
    return context.log().predictSpacePressure(expectedBytes) > 0;
  }

  private boolean isPausing() {
    long nanosPerChunk =
        willBeShortOfSpace() ? SHORT_OF_SPACE_PAUSE_NANOS_PER_CHUNK : PAUSE_NANOS_PER_CHUNK;
    return context.log().getEndPosition() < pauseEndPosition
        && context.loop().getNanos() - pauseStartNanos < pauseChunkCount * nanosPerChunk;
  }

  private void runIfDue() {
    sampleWriteRate();
    SharedLog log = context.log();
    if (isPausing()) {
      context.loop().schedule(intervalNanos, this::runIfDue);
      return;
    }
    // Removed and replaced replicas, aborted transactions and padding are garbage without a trim.
    // But only a whole log can rebuild a damaged store, so it stays whole down to the reserve.
    boolean keepsWholeLog = garbageEndPosition == 0 && !log.hasReleasedRecords();
    boolean isShortOfSpace = log.getSpacePressure() > 0 && !keepsWholeLog;
    if (log.isNearlyFull()
        || (isShortOfSpace
            && log.getEndPosition() - logOwner.getLowestNeededPosition()
                > log.getHeadroomBytes())) {
      logOwner.checkpointNode(this::run);
    } else if (isShortOfSpace
        || hasNewGarbage
        || (scannedPosition < garbageEndPosition
            && logOwner.getLowestNeededPosition() > scannedPosition)) {
      run();
    } else {
      scheduleCheck();
    }
  }

  private void run() {
    hasNewGarbage = false;
    scannedPosition = logOwner.getLowestNeededPosition();
    new CleanerRun(
            context,
            logOwner,
            recentTrims,
            willBeShortOfSpace(),
            releaser,
            scannedPosition,
            stepBytes,
            damagePositions,
            this::finishRun)
        .start();
  }

  private void finishRun(
      long chunkCount,
      boolean needsRepeat,
      boolean hasMoreToFree,
      Long2LongMap newDamagePositions) {
    damagePositions = newDamagePositions;
    hasNewGarbage |= needsRepeat || hasMoreToFree;
    SharedLog log = context.log();
    pauseStartNanos = context.loop().getNanos();
    pauseChunkCount = hasMoreToFree ? 0 : chunkCount;
    pauseEndPosition = log.getEndPosition() + getPauseBytes(log);
    if (hasMoreToFree && log.getSpacePressure() > 0) {
      runIfDue();
    } else {
      scheduleCheck();
    }
  }

  /** On a full disk the log does not grow by a segment, so idle runs keep their pauses. */
  private static long getPauseBytes(SharedLog log) {
    return Math.max(log.getHeadroomBytes() / HEADROOM_BYTES_PER_PAUSE_BYTE, log.getSegmentBytes());
  }
}
