package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.ErasureStatus;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.SplitTable;
import io.tandemlog.server.partition.read.RecentTrims;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.SharedLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

  /** Retention trims a record after one checkpoint, and the cleaner frees it after the next. */
  private static final int HEADROOM_BYTES_PER_UNCHECKPOINTED_BYTE = 3;

  /** A pause, the wait for a check and a run's scans can take this many intervals together. */
  private static final int LOOKAHEAD_INTERVAL_COUNT = 5;

  /** Trimmed records stay for running reads for 30 s, which a shorter deadline has no room for. */
  private static final long MIN_DEADLINE_FOR_READS_NANOS = TimeUnit.MINUTES.toNanos(4);

  private final LoopContext context;
  private final LogOwner logOwner;
  private final RecentTrims recentTrims;
  private final long intervalNanos;
  private final Settings settings;
  private final LogReleaser releaser;
  private final SpaceForecast forecast;
  private final Eraser eraser;
  private final StoreCompactor compactor;
  private final ReplicaSizeReporter sizeReporter;
  private @Nullable ErasureRequest erasureRequest;

  /** Space below this position may be free. Runs repeat until recovery no longer needs it. */
  private long garbageEndPosition;

  private long scannedPosition;
  private long stepBytes;
  private boolean hasNewGarbage;

  // The pause between scans of the index: its start, the size of the scanned index, and the end
  // position of
  // the log at which it ends early.
  private long pauseStartNanos;
  private long pauseChunkCount;
  private long pauseEndPosition;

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

    /** Announces a run that has freed all that it can at the highest space pressure. */
    void onGarbageExhausted();

    /** Returns how often a split has copied the tables of a partition on this node. */
    long getTableCopyCount();

    /** Returns whether the store has tables of both a partition and its descendant. Blocks. */
    boolean hasOverlappingTables(SplitTable splits);

    /** While {@code isErasing}, splits give up their copies of tables and their sealed parents. */
    void setErasing(boolean isErasing);

    /** Starts a checkpoint of every group, which raises the lowest needed position. */
    void checkpointNode(Runnable onDurable);
  }

  /**
   * The cleaner's settings.
   *
   * @param intervalNanos how often it checks for work
   * @param stepBytes about what a run copies for each release of segments
   */
  public record Settings(long intervalNanos, long stepBytes, long eraseDeadlineNanos) {}

  private record ErasureRequest(SegmentCensus census, Consumer<CleanerRun.Result> onFinished) {}

  public Cleaner(
      LoopContext context, LogOwner logOwner, RecentTrims recentTrims, Settings settings) {
    this.context = context;
    this.logOwner = logOwner;
    this.recentTrims = recentTrims;
    this.settings = settings;
    intervalNanos = settings.intervalNanos;
    stepBytes = settings.stepBytes;
    releaser = new LogReleaser(context, logOwner, intervalNanos);
    forecast =
        new SpaceForecast(
            context.log(),
            releaser,
            LOOKAHEAD_INTERVAL_COUNT * intervalNanos,
            context.loop().getNanos());
    compactor = new StoreCompactor(context);
    sizeReporter = new ReplicaSizeReporter(context);
    eraser =
        new Eraser(
            context,
            logOwner,
            releaser,
            compactor,
            settings,
            (census, onFinished) -> erasureRequest = new ErasureRequest(census, onFinished));
  }

  public ErasureStatus getErasureStatus() {
    long pendingNanos = eraser.getPendingNanos();
    return new ErasureStatus(
        TimeUnit.NANOSECONDS.toMillis(Math.max(0, pendingNanos)),
        pendingNanos > settings.eraseDeadlineNanos);
  }

  /** Starts on loop 0. */
  public void start() {
    context.messenger().register(GARBAGE_NOTICE, (_, _, _) -> noteGarbage());
    // The process may have stopped between a trim and its cleaning. Without a trim, a run would
    // release the entries from which a replica can be rebuilt after damage to the store.
    if (context.log().hasReleasedRecords()) {
      noteEarlierGarbage();
    } else if (logOwner.getLowestNeededPosition() > 0) {
      // A new node has no checkpoint yet, and so no stored trim.
      searchStoredTrim(new TrimSearch(context.store()));
    }
    scheduleCheck();
    compactor.start();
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
                noteEarlierGarbage();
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

  /** A store of an earlier data format, or a repaired one, has no times of its deletions. */
  private void noteEarlierGarbage() {
    noteGarbage();
    eraser.assumeDeletion();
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

  private boolean willBeShortOfSpace() {
    return forecast.predictPressure() > 0;
  }

  private boolean isPausing() {
    long nanosPerChunk =
        willBeShortOfSpace() ? SHORT_OF_SPACE_PAUSE_NANOS_PER_CHUNK : PAUSE_NANOS_PER_CHUNK;
    return context.log().getEndPosition() < pauseEndPosition
        && context.loop().getNanos() - pauseStartNanos < pauseChunkCount * nanosPerChunk;
  }

  private void runIfDue() {
    forecast.sampleIfDue(context.loop().getNanos());
    eraser.startAttemptIfDue();
    sizeReporter.reportIfDue();
    SharedLog log = context.log();
    // Removed and replaced replicas, aborted transactions and padding are garbage without a trim.
    // But only a whole log can rebuild a damaged store, so it stays whole down to the reserve,
    // unless retention is going to trim it anyway.
    boolean keepsWholeLog =
        garbageEndPosition == 0
            && !log.hasReleasedRecords()
            && context.cluster().getRetentionPolicy().rules().stream()
                .noneMatch(RetentionRule::hasLimit);
    boolean isShortOfSpace = willBeShortOfSpace() && !keepsWholeLog;
    long uncheckpointedBytes = log.getEndPosition() - logOwner.getLowestNeededPosition();
    boolean needsCheckpoint =
        uncheckpointedBytes > log.getHeadroomBytes() / HEADROOM_BYTES_PER_UNCHECKPOINTED_BYTE;
    if (needsCheckpoint && keepsWholeLog && !isAwaited(log) && erasureRequest == null) {
      logOwner.checkpointNode(this::scheduleCheck);
    } else if (erasureRequest != null || ((needsCheckpoint || isAwaited(log)) && !isPausing())) {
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
    ErasureRequest request = erasureRequest;
    erasureRequest = null;
    CleanerRun.Options options =
        new CleanerRun.Options(
            scannedPosition,
            stepBytes,
            settings.stepBytes,
            willBeShortOfSpace(),
            request != null || !isPausing(),
            damagedRecords,
            !willBeShortOfSpace() && settings.eraseDeadlineNanos >= MIN_DEADLINE_FOR_READS_NANOS,
            request == null ? null : request.census);
    Consumer<CleanerRun.Result> listener =
        request == null ? this::finishRun : request.onFinished.andThen(this::finishRun);
    new CleanerRun(context, logOwner, recentTrims, releaser, forecast, options, listener).start();
  }

  private void finishRun(CleanerRun.Result result) {
    damagedRecords = result.damagedRecords();
    stepBytes = result.nextStepBytes();
    hasNewGarbage |= result.needsRepeat() || result.hasMoreToFree();
    if (result.isExhausted()) {
      logOwner.onGarbageExhausted();
    }
    SharedLog log = context.log();
    if (result.scannedChunkCount() > 0) {
      logOwner.onLogCleaned();
      pauseStartNanos = context.loop().getNanos();
      pauseChunkCount = result.hasMoreToFree() ? 0 : result.scannedChunkCount();
      pauseEndPosition = log.getEndPosition() + getPauseBytes(log);
    }
    if (result.hasMoreToFree() && willBeShortOfSpace()) {
      runIfDue();
    } else {
      scheduleCheck();
    }
  }

  /**
   * Returns the priority of a run's jobs. On a full disk every commit waits for them, and a machine
   * that lacks CPU would give a background thread almost none.
   */
  static Priority selectPriority(SharedLog log) {
    return isAwaited(log) ? Priority.COMMIT : Priority.MAINTENANCE;
  }

  /** Returns whether commits or an import wait for free space. */
  private static boolean isAwaited(SharedLog log) {
    return log.isNearlyFull() || log.getSpaceLedger().hasWaitingJob();
  }

  /** On a full disk the log does not grow by a segment, so idle runs keep their pauses. */
  static long getPauseBytes(SharedLog log) {
    return Math.max(log.getHeadroomBytes() / HEADROOM_BYTES_PER_PAUSE_BYTE, log.getSegmentBytes());
  }
}
