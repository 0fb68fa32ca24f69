package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.partition.read.RecentTrims;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.SharedLog;
import java.util.List;

/**
 * Decides when a node frees log space: after a checkpoint has stored trims, and while its disk is
 * short of space. Without either it does nothing, so by default no byte of the log is deleted.
 */
public final class Cleaner {
  private static final MessageType<MessageType.Empty> GARBAGE_NOTICE =
      MessageType.ofEmpty(MessageId.GARBAGE_NOTICE, Lane.BULK);

  /** A scan takes 1 to 2 µs per chunk, so this pause keeps the scans at about 2% of a core. */
  private static final long PAUSE_NANOS_PER_CHUNK = 80_000;

  private static final long SHORT_OF_SPACE_PAUSE_NANOS_PER_CHUNK = 10_000;

  /** Writes during a pause must leave most of the headroom to those during the next run. */
  private static final int HEADROOM_BYTES_PER_PAUSE_BYTE = 4;

  /** A pause, the wait for a check and a run's scans can take this many intervals together. */
  private static final int LOOKAHEAD_INTERVAL_COUNT = 5;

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

  // The pause between scans of the index: its start, the size of the scanned index, and the end
  // position of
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
  private List<RecordMove> damagedRecords = List.of();

  /** The user of the log's recent part. */
  public interface LogOwner {
    /** Returns the store through which every index chunk is written. */
    CountingStore getCountingStore();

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
      searchStoredTrim(new TrimSearch(context.store()));
    }
    scheduleCheck();
  }

  /** Notes garbage if any stream is trimmed. */
  private void searchStoredTrim(TrimSearch search) {
    context
        .loop()
        .runBlocking(
            Priority.MAINTENANCE,
            search::searchPage,
            hasMore -> {
              if (search.hasTrim) {
                noteGarbage();
              } else if (hasMore) {
                searchStoredTrim(search);
              }
            });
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
    if (!isPausing()) {
      logOwner.onLogCleaned();
    }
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
    // Removed and replaced replicas, aborted transactions and padding are garbage without a trim.
    // But only a whole log can rebuild a damaged store, so it stays whole down to the reserve.
    boolean keepsWholeLog = garbageEndPosition == 0 && !log.hasReleasedRecords();
    boolean isShortOfSpace = log.getSpacePressure() > 0 && !keepsWholeLog;
    boolean needsCheckpoint =
        log.isNearlyFull()
            || (isShortOfSpace
                && log.getEndPosition() - logOwner.getLowestNeededPosition()
                    > log.getHeadroomBytes());
    if (needsCheckpoint && !isPausing()) {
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
    CleanerRun.Options options =
        new CleanerRun.Options(
            scannedPosition, stepBytes, willBeShortOfSpace(), !isPausing(), damagedRecords);
    new CleanerRun(context, logOwner, recentTrims, releaser, options, this::finishRun).start();
  }

  private void finishRun(CleanerRun.Result result) {
    damagedRecords = result.damagedRecords();
    hasNewGarbage |= result.needsRepeat() || result.hasMoreToFree();
    SharedLog log = context.log();
    if (result.scannedChunkCount() > 0) {
      logOwner.onLogCleaned();
      pauseStartNanos = context.loop().getNanos();
      pauseChunkCount = result.hasMoreToFree() ? 0 : result.scannedChunkCount();
      pauseEndPosition = log.getEndPosition() + getPauseBytes(log);
    }
    if (result.hasMoreToFree() && log.getSpacePressure() > 0) {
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
