package io.tandemlog.storage.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * The CRC-32 of a batch's bytes before the checksum's own field. It locates one flipped bit. Its
 * polynomial differs from that of the frames, so their checksums confirm the result independently.
 */
final class BatchChecksum {
  static final long NO_BIT = -1;
  private static final int REVERSED_POLYNOMIAL = 0xEDB88320;

  private final CRC32 checksum = new CRC32();
  private long bitCount;

  void addBytes(ByteBuffer bytes) {
    bitCount += (long) bytes.remaining() * Byte.SIZE;
    checksum.update(bytes);
  }

  int getValue() {
    return (int) checksum.getValue();
  }

  /** Returns the index of the bit whose inversion gives {@code expectedValue}, or NO_BIT. */
  long findFlippedBit(int expectedValue) {
    int syndrome = getValue() ^ expectedValue;
    int bitSyndrome = 1;
    for (long index = bitCount - 1; index >= 0; index--) {
      bitSyndrome = (bitSyndrome >>> 1) ^ (-(bitSyndrome & 1) & REVERSED_POLYNOMIAL);
      if (bitSyndrome == syndrome) {
        return index;
      }
    }
    return NO_BIT;
  }
}
