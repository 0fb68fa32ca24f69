package io.tandemlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.log.VerifiedFrames.Frame;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a range of the synced log by the checksum of the frame around it, which covers the
 * position. Nothing stores where that frame starts, so it searches backward for the header. All
 * parameters are addresses. Every method blocks.
 */
final class RangeVerifier {
  private static final int BLOCKS_PER_READ = 16;

  /** A payload can imitate any number of headers, and testing one reads up to a whole record. */
  private static final int MAX_CANDIDATE_COUNT = 4;

  private final Source source;
  private final FrameFormat format;
  private final Manifest manifest;
  private final long syncedPosition;
  private final ByteBuffer window;
  private long windowStart = -1;

  /**
   * Passes a range of the log to {@code sink} in pieces, which are whole blocks if the range is.
   */
  interface Source {
    void readRange(long start, int length, Consumer<ByteBuffer> sink);
  }

  RangeVerifier(Source source, FrameFormat format, Manifest manifest, long syncedPosition) {
    this.source = source;
    this.format = format;
    this.manifest = manifest;
    this.syncedPosition = syncedPosition;
    window =
        ByteBuffer.allocate(
            Math.min(BLOCKS_PER_READ * format.blockBytes(), manifest.segmentBytes()));
  }

  /** Appends a range to {@code output}, and returns whether it is part of an intact frame. */
  boolean readRange(
      long start,
      int length,
      ByteBuf output,
      Predicate<ByteBuf> isWellFormed,
      VerifiedFrames cache) {
    long end = start + length;
    LogRange storedRange = manifest.storedRanges().findRange(start);
    if (storedRange == null || end > Math.min(storedRange.end(), syncedPosition)) {
      return false;
    }
    int[] checksums = readBlocks(start, end, output::writeBytes);
    if (!isWellFormed.test(output.slice(output.writerIndex() - length, length))) {
      return false;
    }
    if (matchesFrame(cache.findFrame(start, end), start, checksums)) {
      return true;
    }
    Frame frame = searchBackward(start, end, storedRange.start());
    if (frame != null) {
      cache.addFrame(frame);
    }
    return matchesFrame(frame, start, checksums);
  }

  private boolean matchesFrame(@Nullable Frame frame, long start, int[] checksums) {
    if (frame == null) {
      return false;
    }
    int index = getBlockIndex(frame.start(), start);
    return Arrays.equals(
        frame.blockChecksums(), index, index + checksums.length, checksums, 0, checksums.length);
  }

  /** Passes the range to {@code sink}, and returns the checksum of each block that it overlaps. */
  private int[] readBlocks(long start, long end, Consumer<ByteBuffer> sink) {
    int blockBytes = format.blockBytes();
    long alignedStart = format.alignDown(start);
    IntBuffer checksums = IntBuffer.allocate(getBlockIndex(start, end - 1) + 1);
    source.readRange(
        alignedStart,
        checksums.capacity() * blockBytes,
        blocks -> {
          for (int index = 0; index < blocks.limit(); index += blockBytes) {
            long address = alignedStart + (long) checksums.position() * blockBytes;
            ByteBuffer block = blocks.slice(index, blockBytes);
            CRC32C checksum = new CRC32C();
            checksum.update(block);
            checksums.put((int) checksum.getValue());
            block.position((int) Math.max(0, start - address));
            sink.accept(block.limit((int) Math.min(blockBytes, end - address)));
          }
        });
    return checksums.array();
  }

  private @Nullable Frame searchBackward(long start, long end, long storedStart) {
    int candidateCount = 0;
    long lowestHeader = end - SharedLog.MAX_RECORD_BYTES - FrameFormat.HEADER_BYTES;
    long address = start - FrameFormat.HEADER_BYTES;
    // The length and the generation of a header at the address.
    long fields = readBytes(address + 1, Long.BYTES).getLong();
    for (; address >= storedStart; address--) {
      fields = (long) readByte(address) << (Long.SIZE - Byte.SIZE) | fields >>> Byte.SIZE;
      if (isEnclosingHeader(address, (int) (fields >> Integer.SIZE), (int) fields, end)
          && ++candidateCount <= MAX_CANDIDATE_COUNT) {
        Frame frame = verifyFrame(address, end);
        if (frame != null) {
          return frame;
        }
      }
      boolean hasUntestedCandidates = candidateCount > MAX_CANDIDATE_COUNT;
      if (address == storedStart || isBatchStart(address)) {
        return hasUntestedCandidates ? searchForward(address, start, end) : null;
      }
      if (address <= lowestHeader && !hasUntestedCandidates) {
        break;
      }
    }
    return null;
  }

  /** Follows the lengths of the frames, which costs a read of the batch up to {@code start}. */
  private @Nullable Frame searchForward(long batchStart, long start, long end) {
    for (long address = batchStart; address + FrameFormat.HEADER_BYTES <= start; ) {
      long length = Integer.toUnsignedLong(readBytes(address, Integer.BYTES).getInt());
      long frameEnd = address + FrameFormat.HEADER_BYTES + length;
      if (frameEnd >= end) {
        return verifyFrame(address, end);
      }
      address = frameEnd;
    }
    return null;
  }

  private boolean isEnclosingHeader(long address, int length, int generation, long end) {
    long frameEnd = address + FrameFormat.HEADER_BYTES + length;
    return frameEnd >= end
        && frameEnd <= syncedPosition
        && length <= SharedLog.MAX_RECORD_BYTES
        && manifest.isCurrent(address, generation);
  }

  private boolean isBatchStart(long address) {
    int trailerBytes = FrameFormat.TRAILER_BYTES;
    return address == format.alignDown(address)
        && format.decodeTrailer(address, readBytes(address - trailerBytes, trailerBytes), 0)
            != null;
  }

  /** Returns the frame at {@code headerAddress}, if it is intact and reaches {@code minEnd}. */
  private @Nullable Frame verifyFrame(long headerAddress, long minEnd) {
    ByteBuffer header = readBytes(headerAddress, FrameFormat.HEADER_BYTES);
    int length = header.getInt();
    int generation = header.getInt();
    if (!isEnclosingHeader(headerAddress, length, generation, minEnd)) {
      return null;
    }
    long start = headerAddress + FrameFormat.HEADER_BYTES;
    long end = start + length;
    CRC32C checksum = format.startChecksum(headerAddress, length, generation);
    int[] blockChecksums = readBlocks(start, end, checksum::update);
    return header.getInt() == (int) checksum.getValue()
        ? new Frame(start, end, blockChecksums)
        : null;
  }

  private int getBlockIndex(long payloadStart, long address) {
    return (int) ((address - format.alignDown(payloadStart)) / format.blockBytes());
  }

  private ByteBuffer readBytes(long start, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      bytes.put(readByte(start + bytes.position()));
    }
    return bytes.flip();
  }

  private byte readByte(long address) {
    long start = address & -window.capacity();
    if (start != windowStart) {
      source.readRange(
          start, (int) Math.min(window.capacity(), syncedPosition - start), window.clear()::put);
      windowStart = start;
    }
    return window.get((int) (address - start));
  }
}
