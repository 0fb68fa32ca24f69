package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.partition.index.RecordBatch;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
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

  /** Copies share a frame of the log, whose 13 bytes would add an eighth to a record of 100. */
  private static final int MAX_FRAME_BYTES = 16 << 10;

  /** A step is abandoned unless its copies leave a quarter of the free space. */
  private static final int FREE_BYTES_PER_UNUSED_BYTE = 4;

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

  /** An estimate of what the step has yet to copy. */
  private long remainingBytes;

  private boolean hasCopiedRecords;
  private boolean isAbandoned;

  private static final class Copy {
    final RecordMove move;

    /** Null until the record is read, and if it is damaged. */
    byte @Nullable [] bytes;

    Copy(RecordMove move) {
      this.move = move;
    }
  }

  /**
   * {@code onDone} gets the ranges to which the store no longer refers after {@code mover}'s
   * commit, or none if the disk has no space for the copies.
   */
  SegmentCompaction(
      LoopContext context,
      CleaningStep step,
      MovePlan.StepMoves moves,
      CleanerReader reader,
      RecordMover mover,
      long maxBatchBytes,
      Consumer<List<LogRange>> onDone) {
    this.context = context;
    this.moves = moves;
    this.reader = reader;
    this.maxBatchBytes = maxBatchBytes;
    this.onDone = onDone;
    this.mover = mover;
    remainingBytes = step.liveBytes();
    compactedRanges = LogRanges.copyOf(step.ranges());
  }

  void moveNextBatch() {
    context
        .loop()
        .runBlocking(Cleaner.selectPriority(context.log()), this::fillBatch, this::moveBatch);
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
      if (hasCopiedRecords) {
        context.counters().increment("cleaner.moved_records");
      }
      onDone.accept(compactedRanges.listRanges());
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
                        Cleaner.selectPriority(context.log()),
                        readJobs,
                        failure -> {
                          if (failure.isPresent()) {
                            throw failure.get();
                          }
                          context
                              .loop()
                              .runBlocking(
                                  Cleaner.selectPriority(context.log()),
                                  this::readMissingRecords,
                                  _ -> appendBatch(releaseHeap));
                        }));
  }

  private void appendBatch(Runnable releaseHeap) {
    context
        .loop()
        .runBlocking(
            Cleaner.selectPriority(context.log()),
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
    if (isAbandoned) {
      context.counters().increment("cleaner.step_abandoned");
      onDone.accept(List.of());
    } else if (mover.getHeapBytes() >= maxBatchBytes) {
      mover.commit(this::moveNextBatch);
    } else {
      moveNextBatch();
    }
  }

  /** Appends the batch's next copies, and returns whether any are left. */
  private boolean appendCopies() {
    boolean hasBufferSpace = true;
    while (!batch.isEmpty() && mover.getUnsyncedBytes() < MAX_UNSYNCED_BYTES && hasBufferSpace) {
      if (batch.element().bytes == null) {
        RecordLocation source = batch.remove().move.source();
        compactedRanges.removeRange(source.position(), source.position() + source.length());
      } else if (!hasSpaceForStep(batch.element().move.source().length())) {
        isAbandoned = true;
        batch.clear();
      } else {
        hasBufferSpace = appendFrame();
      }
    }
    return !batch.isEmpty();
  }

  /** A step frees nothing before its end, and another program may have filled the disk. */
  private boolean hasSpaceForStep(int nextRecordBytes) {
    long freeBytes = context.log().getFreeBytes();
    return Math.max(remainingBytes, nextRecordBytes)
        <= freeBytes - freeBytes / FREE_BYTES_PER_UNUSED_BYTE;
  }

  /** Appends at least the batch's first copy, unless the log's buffer is full. */
  private boolean appendFrame() {
    List<RecordMove> frameMoves = new ArrayList<>();
    List<byte[]> records = new ArrayList<>();
    int frameBytes = 0;
    for (Copy copy : batch) {
      if (copy.bytes == null
          || (frameBytes > 0 && frameBytes + copy.bytes.length > MAX_FRAME_BYTES)) {
        break;
      }
      frameMoves.add(copy.move);
      records.add(copy.bytes);
      frameBytes += copy.bytes.length;
    }
    // A single record can be large, and must not be on the heap twice.
    ByteBuf frame =
        records.size() == 1
            ? Unpooled.wrappedBuffer(records.getFirst())
            : Unpooled.copiedBuffer(records.toArray(byte[][]::new));
    if (!mover.appendCopies(frameMoves, frame)) {
      return false;
    }
    hasCopiedRecords = true;
    remainingBytes -= frameBytes;
    // The finished read jobs may still refer to the copies.
    frameMoves.forEach(_ -> batch.remove().bytes = null);
    return true;
  }
}
