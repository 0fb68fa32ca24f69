package io.tandemlog.storage.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The layout of the log's bytes. A batch is a run of records and one seal, and ends on a block
 * boundary.
 *
 * <pre>
 * record  length (4), generation (4), checksum (4), payload
 * seal    SEAL_MARKER (4), zero padding, {@link BatchChecksum} (4) if there is room, trailer
 * trailer mark (8), length of the seal (4), generation (4), checksum (4)
 * </pre>
 *
 * The mark is the synced position at the time of sealing. A trailer fills the end of a block, so
 * recovery can find marks beyond damage. Checksums cover the salt and the position, so the old
 * bytes of a recycled segment are invalid.
 */
record FrameFormat(long salt, int blockBytes) {
  static final int HEADER_BYTES = 12;
  static final int TRAILER_BYTES = 20;

  /** Takes the place of a record's length, and differs from every valid one in at least 7 bits. */
  static final int SEAL_MARKER = 0xFE5EA1ED;

  /** The fields of an intact trailer. */
  record Trailer(long mark, int sealBytes, int generation) {}

  /** Returns the end of a batch whose seal starts at {@code sealPosition}. */
  long getBatchEnd(long sealPosition) {
    return alignUp(sealPosition + Integer.BYTES + TRAILER_BYTES);
  }

  static boolean hasBatchChecksum(long sealBytes) {
    return sealBytes >= 2 * Integer.BYTES + TRAILER_BYTES;
  }

  static long getBatchChecksumPosition(long batchEnd) {
    return batchEnd - TRAILER_BYTES - Integer.BYTES;
  }

  long alignUp(long position) {
    return alignDown(position + blockBytes - 1);
  }

  long alignDown(long position) {
    return position & -blockBytes;
  }

  /** Returns the checksum of a frame's position and header, to be continued over its contents. */
  CRC32C startChecksum(long position, int length, int generation) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(24)
            .putLong(salt)
            .putLong(position)
            .putInt(length)
            .putInt(generation)
            .flip());
    return checksum;
  }

  static ByteBuffer encodeHeader(int length, int generation, CRC32C checksum) {
    return ByteBuffer.allocate(HEADER_BYTES)
        .putInt(length)
        .putInt(generation)
        .putInt((int) checksum.getValue())
        .flip();
  }

  /** Returns whether {@code header} is that of a record at {@code position} with this payload. */
  boolean isIntactRecord(long position, ByteBuffer header, ByteBuffer... payloadParts) {
    CRC32C checksum = startChecksum(position, header.getInt(0), header.getInt(4));
    for (ByteBuffer part : payloadParts) {
      checksum.update(part);
    }
    return header.getInt(8) == (int) checksum.getValue();
  }

  static int getGeneration(ByteBuffer header) {
    return header.getInt(4);
  }

  ByteBuffer encodeTrailer(long batchEnd, Trailer trailer) {
    return ByteBuffer.allocate(TRAILER_BYTES)
        .putLong(trailer.mark())
        .putInt(trailer.sealBytes())
        .putInt(trailer.generation())
        .putInt(computeChecksum(batchEnd, trailer))
        .flip();
  }

  /** Decodes the trailer that starts at {@code index}, or returns null if there is none. */
  @Nullable Trailer decodeTrailer(long batchEnd, ByteBuffer bytes, int index) {
    long mark = bytes.getLong(index);
    if (!isPossibleMark(batchEnd, mark)) {
      return null;
    }
    Trailer trailer = new Trailer(mark, bytes.getInt(index + 8), bytes.getInt(index + 12));
    return bytes.getInt(index + 16) == computeChecksum(batchEnd, trailer) ? trailer : null;
  }

  boolean isPossibleMark(long batchEnd, long mark) {
    return mark > 0 && mark < batchEnd && mark == alignDown(mark);
  }

  private int computeChecksum(long batchEnd, Trailer trailer) {
    CRC32C checksum = startChecksum(batchEnd, -trailer.sealBytes(), trailer.generation());
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(trailer.mark()).flip());
    return (int) checksum.getValue();
  }
}
