package io.tandemlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tandemlog.storage.SharedLog;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The log's last bytes in memory, laid out as on disk: the write buffer and the read cache. Any
 * thread appends and reads without locks; one thread at a time seals.
 *
 * <p>An appender reserves a range by advancing the tail, fills it, and adds its size to its batch's
 * counter. Sealing flips a bit in the tail, which sends later appenders to the other counter, and
 * waits until the sealed batch's counter equals its size.
 */
final class AppendRing {
  private static final int SPINS_BEFORE_PARK = 200;
  private static final ByteBuffer ZEROS = ByteBuffer.allocate(512).asReadOnlyBuffer();

  private final ByteBuffer memory;
  private final int capacity;
  private final FrameFormat format;
  private final int generation;

  /** No position below this one is in memory. */
  private volatile long firstPosition;

  /** Appenders may reuse the memory of the synced positions below this one. */
  private volatile long reusablePosition = Long.MAX_VALUE;

  /** Twice the next free position, plus the index of the open batch's counter. */
  private final AtomicLong tail;

  private final AtomicLongArray filledBytes = new AtomicLongArray(2);
  private volatile long sealedPosition;
  private boolean isSealedBatchEmpty;
  private volatile boolean hasUnfilledRecord;

  AppendRing(ByteBuffer memory, FrameFormat format, int generation, long firstPosition) {
    this.memory = memory;
    this.capacity = memory.capacity();
    this.format = format;
    this.generation = generation;
    this.firstPosition = firstPosition;
    this.tail = new AtomicLong(firstPosition << 1);
    this.sealedPosition = firstPosition;
  }

  long getEndPosition() {
    return tail.get() >>> 1;
  }

  long getSealedPosition() {
    return sealedPosition;
  }

  /** Returns whether the last batch has no record. Only for the thread that sealed it. */
  boolean isSealedBatchEmpty() {
    return isSealedBatchEmpty;
  }

  /** Appends a record unless it, or the seal after it, would overwrite unsynced bytes. */
  long append(ByteBuf[] parts, int length, long syncedPosition) {
    long frameBytes = FrameFormat.HEADER_BYTES + (long) length;
    long reserved;
    do {
      reserved = tail.get();
      if (format.getBatchEnd((reserved >>> 1) + frameBytes)
              - Math.min(syncedPosition, reusablePosition)
          > capacity) {
        return SharedLog.BUFFER_FULL;
      }
    } while (!tail.compareAndSet(reserved, reserved + (frameBytes << 1)));
    try {
      fillRecord(reserved >>> 1, parts, length);
    } catch (RuntimeException | Error e) {
      hasUnfilledRecord = true;
      throw e;
    } finally {
      filledBytes.addAndGet((int) (reserved & 1), frameBytes);
    }
    return reserved >>> 1;
  }

  /**
   * Closes the open batch and returns its end. An empty batch may be sealed only while everything
   * is synced, because no appender has reserved capacity for its seal.
   */
  long sealBatch(long mark) {
    long reserved;
    long batchEnd;
    do {
      reserved = tail.get();
      batchEnd = format.getBatchEnd(reserved >>> 1);
    } while (!tail.compareAndSet(reserved, (batchEnd << 1) | (~reserved & 1)));
    long sealPosition = reserved >>> 1;
    fillSeal(sealPosition, batchEnd, mark);
    awaitAppenders((int) (reserved & 1), sealPosition - sealedPosition);
    if (FrameFormat.hasBatchChecksum(batchEnd - sealPosition)) {
      fillBatchChecksum(sealedPosition, FrameFormat.getBatchChecksumPosition(batchEnd));
    }
    isSealedBatchEmpty = sealPosition == sealedPosition;
    sealedPosition = batchEnd;
    return batchEnd;
  }

  /**
   * Passes the range to {@code sink} in pieces. Returns false if it is not in memory, in which case
   * the caller discards whatever the sink received.
   */
  boolean copyRange(long position, int length, Consumer<ByteBuffer> sink) {
    if (position + length > getEndPosition() || !isRetained(position)) {
      return false;
    }
    visitRange(position, length, sink);
    // An appender advances the tail before it overwrites, so the copy must precede this check.
    VarHandle.acquireFence();
    return isRetained(position);
  }

  /**
   * Passes the memory of all synced bytes but the last 2/16 to 3/16 of the capacity to {@code
   * discarder}, which leaves room for the largest record. The first call must precede any append,
   * and then one must follow each rise of the synced position. One thread at a time.
   */
  void discardSynced(long syncedPosition, Consumer<ByteBuffer> discarder) {
    long end = (syncedPosition - capacity / 8) & -(capacity / 16L);
    // A larger batch stays until the next lap, because the followers may not have it yet.
    if (end > reusablePosition && end - reusablePosition <= capacity / 4) {
      // Readers check this again after their copy.
      firstPosition = Math.max(firstPosition, end);
      visitRange(reusablePosition, (int) (end - reusablePosition), discarder);
    }
    reusablePosition = end;
  }

  /** Returns a view of up to {@code maxBytes} from {@code position}; it stops at the wrap. */
  ByteBuffer slice(long position, long maxBytes) {
    int offset = (int) (position & (capacity - 1));
    return memory.slice(offset, (int) Math.min(maxBytes, capacity - offset));
  }

  private boolean isRetained(long position) {
    return position >= firstPosition && position >= getEndPosition() - capacity;
  }

  private void fillRecord(long position, ByteBuf[] parts, int length) {
    CRC32C checksum = format.startChecksum(position, length, generation);
    long next = position + FrameFormat.HEADER_BYTES;
    for (ByteBuf part : parts) {
      for (int index = part.readerIndex(); index < part.writerIndex(); ) {
        ByteBuffer target = slice(next, part.writerIndex() - index);
        int bytes = target.remaining();
        part.getBytes(index, target);
        checksum.update(target.clear());
        index += bytes;
        next += bytes;
      }
    }
    putBytes(position, FrameFormat.encodeHeader(length, generation, checksum));
  }

  private void fillSeal(long sealPosition, long batchEnd, long mark) {
    for (long next = sealPosition; next < batchEnd; next += ZEROS.capacity()) {
      putBytes(next, ZEROS.slice(0, (int) Math.min(ZEROS.capacity(), batchEnd - next)));
    }
    putBytes(
        sealPosition, ByteBuffer.allocate(Integer.BYTES).putInt(FrameFormat.SEAL_MARKER).flip());
    var trailer = new FrameFormat.Trailer(mark, (int) (batchEnd - sealPosition), generation);
    putBytes(batchEnd - FrameFormat.TRAILER_BYTES, format.encodeTrailer(batchEnd, trailer));
  }

  private void fillBatchChecksum(long batchStart, long position) {
    BatchChecksum checksum = new BatchChecksum();
    visitRange(batchStart, (int) (position - batchStart), checksum::addBytes);
    putBytes(position, ByteBuffer.allocate(Integer.BYTES).putInt(checksum.getValue()).flip());
  }

  private void awaitAppenders(int counter, long batchBytes) {
    for (int spinCount = 0; filledBytes.get(counter) != batchBytes; ) {
      if (spinCount < SPINS_BEFORE_PARK) {
        spinCount++;
        Thread.onSpinWait();
      } else {
        // The appender was descheduled in the middle of its copy, and may need this core.
        LockSupport.parkNanos(20_000);
      }
    }
    filledBytes.set(counter, 0);
    if (hasUnfilledRecord) {
      throw new IllegalStateException(
          "an append after position " + sealedPosition + " failed while copying its record");
    }
  }

  private void putBytes(long position, ByteBuffer source) {
    int offset = (int) (position & (capacity - 1));
    int firstBytes = Math.min(source.limit(), capacity - offset);
    memory.put(offset, source, 0, firstBytes);
    if (firstBytes < source.limit()) {
      memory.put(0, source, firstBytes, source.limit() - firstBytes);
    }
  }

  private void visitRange(long position, int length, Consumer<ByteBuffer> sink) {
    for (long next = position, end = position + length; next < end; ) {
      ByteBuffer piece = slice(next, end - next);
      next += piece.remaining();
      sink.accept(piece);
    }
  }
}
