package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.partition.index.RecordBatch;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the records of one {@link CleaningStep}, a batch at a time. It reads a batch in log order
 * and appends it in index order, so the records of a stream become neighbors.
 */
final class SegmentCompaction {
  /** The heap of a record in a batch, without its bytes. */
  private static final int COPY_OVERHEAD_BYTES = 224;

  /** The most that the copies add to one group commit, unless a single record is larger. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  private final LoopContext context;
  private final MovePlan.StepMoves moves;
  private final CleanerReader reader;
  private final long maxBatchBytes;
  private final Consumer<List<LogRange>> onDone;

  /** The step's ranges without the positions of damaged records, which stay. */
  private final LogRanges compactedRanges;

  private final ArrayDeque<RecordMove> nextMoves = new ArrayDeque<>();
  private final ArrayDeque<Copy> batch = new ArrayDeque<>();
  private final RecordMover mover;
  private long batchBytes;

  /** Each sync pads a batch of the log, so small batches of copies share one. */
  private long uncommittedBytes;

  private static final class Copy {
    final RecordMove move;

    /** Null until the record is read, and if it is damaged. */
    byte @Nullable [] bytes;

    Copy(RecordMove move) {
      this.move = move;
    }
  }

  /** {@code onDone} gets the ranges to which the store, once it is flushed, no longer refers. */
  SegmentCompaction(
      LoopContext context,
      CleaningStep step,
      MovePlan.StepMoves moves,
      CleanerReader reader,
      long maxBatchBytes,
      Consumer<List<LogRange>> onDone) {
    this.context = context;
    this.moves = moves;
    this.reader = reader;
    this.maxBatchBytes = maxBatchBytes;
    this.onDone = onDone;
    mover = new RecordMover(context);
    compactedRanges = LogRanges.copyOf(step.ranges());
  }

  void moveNextBatch() {
    context.loop().runBlocking(Priority.MAINTENANCE, this::fillBatch, this::moveBatch);
  }

  /** Returns the jobs that read the new batch. */
  private List<Runnable> fillBatch() {
    RecordBatch records = new RecordBatch(context.log());
    batchBytes = 0;
    while (!nextMoves.isEmpty() || moves.readPage(nextMoves)) {
      RecordLocation source = nextMoves.element().source();
      if (!batch.isEmpty() && batchBytes + source.length() + COPY_OVERHEAD_BYTES > maxBatchBytes) {
        break;
      }
      Copy copy = new Copy(nextMoves.remove());
      batch.add(copy);
      batchBytes += source.length() + COPY_OVERHEAD_BYTES;
      // A large record would be on the heap twice, and one without a checksum needs its own frame.
      if (source.hasChecksum() && source.length() <= RecordBatch.MAX_SPAN_BYTES) {
        records.addRecord(
            source, record -> copy.bytes = record == null ? null : ByteBufUtil.getBytes(record));
      }
    }
    return records.takeJobs();
  }

  /** Reads the records that the jobs have omitted, or could not verify. */
  private boolean readMissingRecords() {
    batch.stream()
        .filter(copy -> copy.bytes == null)
        .sorted(Comparator.comparingLong(copy -> copy.move.source().position()))
        .forEachOrdered(this::readSeparately);
    return true;
  }

  private void readSeparately(Copy copy) {
    RecordLocation source = copy.move.source();
    byte[] bytes = new byte[source.length()];
    if (!context.log().isReleased(source.position())
        && reader.readRecord(copy.move, Unpooled.wrappedBuffer(bytes))) {
      copy.bytes = bytes;
    }
  }

  private void moveBatch(List<Runnable> readJobs) {
    if (batch.isEmpty()) {
      commitCopies(() -> onDone.accept(compactedRanges.listRanges()));
      return;
    }
    context
        .largeReads()
        .submitJob(
            batchBytes,
            releaseHeap ->
                context
                    .readPacer()
                    .runJobs(
                        readJobs,
                        failure -> {
                          if (failure.isPresent()) {
                            throw failure.get();
                          }
                          context
                              .loop()
                              .runBlocking(
                                  Priority.MAINTENANCE,
                                  this::readMissingRecords,
                                  _ -> appendBatch(releaseHeap));
                        }));
  }

  private void appendBatch(Runnable releaseHeap) {
    context
        .loop()
        .runBlocking(
            Priority.MAINTENANCE,
            this::appendCopies,
            hasMore -> {
              if (hasMore) {
                mover.runWhenSynced(() -> appendBatch(releaseHeap));
              } else {
                releaseHeap.run();
                finishBatch();
              }
            });
  }

  private void finishBatch() {
    uncommittedBytes += batchBytes;
    if (uncommittedBytes >= MAX_UNSYNCED_BYTES) {
      commitCopies(this::moveNextBatch);
    } else {
      moveNextBatch();
    }
  }

  private void commitCopies(Runnable onCommitted) {
    uncommittedBytes = 0;
    if (mover.hasCopies()) {
      context.counters().increment("cleaner.moved_records");
      mover.commit(onCommitted);
    } else {
      onCommitted.run();
    }
  }

  /** Appends the batch's next copies, and returns whether any are left. */
  private boolean appendCopies() {
    for (int byteCount = 0; !batch.isEmpty() && byteCount < MAX_UNSYNCED_BYTES; ) {
      Copy copy = batch.element();
      RecordLocation source = copy.move.source();
      if (copy.bytes == null) {
        compactedRanges.removeRange(source.position(), source.position() + source.length());
      } else if (!mover.appendCopy(copy.move, Unpooled.wrappedBuffer(copy.bytes))) {
        break;
      }
      byteCount += source.length();
      batch.remove().bytes = null; // The finished read jobs may still refer to the copy.
    }
    return !batch.isEmpty();
  }
}
