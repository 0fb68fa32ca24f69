package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/**
 * Compresses and decompresses the data of records. Any thread may call it.
 *
 * <p>Decoders differ in the windows, dictionaries and sequences of frames that they accept. A
 * compressed record is therefore exactly one single-segment frame of RFC 8878, with a checksum and
 * without a dictionary, which they all decode alike.
 */
public final class ZstdFrames {
  /** The value of a {@code codec} field. */
  public static final int CODEC = 1;

  /** Shorter data is never compressed. */
  public static final int MIN_DATA_BYTES = 256;

  private static final int MAGIC = 0xFD2FB528;

  /** Single segment and checksum, but no dictionary id. The other two bits size the length. */
  private static final int DESCRIPTOR_FLAGS = 0x24;

  private static final int DESCRIPTOR_FLAGS_MASK = 0x3F;
  private static final int BLOCK_HEADER_BYTES = 3;
  private static final int RLE_BLOCK_TYPE = 1;
  private static final int CHECKSUM_BYTES = 4;

  private static final int SAMPLE_COUNT = 128;

  /** Random samples have 101 distinct values, with a deviation of 4. Those of 7 bits have 81. */
  private static final int MAX_DISTINCT_SAMPLES = 88;

  /** Longer data can repeat random parts, which the samples do not show. */
  private static final int MAX_SAMPLED_BYTES = 16 << 10;

  private ZstdFrames() {}

  private static final class Library {
    static final @Nullable String LOAD_ERROR = load();

    private static @Nullable String load() {
      try {
        ZstdContext.loadLibrary();
        return null;
      } catch (LinkageError e) {
        return e.toString();
      }
    }
  }

  /** Loads zstd-jni once, and returns null or why this runtime cannot compress or decompress. */
  public static @Nullable String findLoadError() {
    return Library.LOAD_ERROR;
  }

  /** Returns the frame for a range of {@code data}, or null if it would not save an eighth. */
  public static byte @Nullable [] compress(byte[] data, int index, int length) {
    if (length < MIN_DATA_BYTES || (length <= MAX_SAMPLED_BYTES && isRandom(data, index, length))) {
      return null;
    }
    ZstdContext context = ZstdContext.acquire();
    try {
      return context.compress(data, index, length, length - length / 8);
    } finally {
      context.release();
    }
  }

  /**
   * Validates the frame in a range of {@code source}, and passes its data to {@code consumer} in
   * chunks of at most 64 KiB. The consumer gets at most {@code dataLength} bytes, possibly before
   * an error, and must not keep a chunk or call this class.
   *
   * @throws DataFormatException unless the range is a valid frame with {@code dataLength} bytes
   */
  public static void decompress(
      ByteBuf source, int index, int length, int dataLength, Consumer<ByteBuffer> consumer)
      throws DataFormatException {
    checkLayout(source, index, index + length, dataLength);
    ZstdContext context = ZstdContext.acquire();
    try {
      context.decompress(source, index, length, dataLength, consumer);
    } finally {
      context.release();
    }
  }

  /** Costs far less than an attempt to compress encrypted or already compressed data. */
  private static boolean isRandom(byte[] data, int index, int length) {
    long[] seenValues = new long[256 / Long.SIZE];
    int stride = length / SAMPLE_COUNT;
    for (int i = 0; i < SAMPLE_COUNT; i++) {
      int value = data[index + i * stride] & 0xFF;
      seenValues[value / Long.SIZE] |= 1L << value;
    }
    int distinctCount = 0;
    for (long bits : seenValues) {
      distinctCount += Long.bitCount(bits);
    }
    return distinctCount > MAX_DISTINCT_SAMPLES;
  }

  /** Checks what libzstd does not: the header's restrictions, and that nothing follows. */
  private static void checkLayout(ByteBuf source, int startIndex, int endIndex, int dataLength)
      throws DataFormatException {
    int index = startIndex + Integer.BYTES + 1;
    if (index > endIndex || source.getIntLE(startIndex) != MAGIC) {
      throw new DataFormatException("it does not start with the magic number of a zstd frame");
    }
    int descriptor = source.getUnsignedByte(index - 1);
    if ((descriptor & DESCRIPTOR_FLAGS_MASK) != DESCRIPTOR_FLAGS) {
      throw new DataFormatException(
          "its descriptor is 0x%02X; expected a single segment, a checksum and no dictionary"
              .formatted(descriptor));
    }
    int sizeBytes = 1 << (descriptor >> 6);
    checkInRange(index + sizeBytes, endIndex);
    long contentSize =
        switch (sizeBytes) {
          case 1 -> source.getUnsignedByte(index);
          case 2 -> source.getUnsignedShortLE(index) + 256;
          case 4 -> source.getUnsignedIntLE(index);
          default -> source.getLongLE(index);
        };
    if (contentSize != dataLength) {
      throw new DataFormatException(
          "its content size is " + Long.toUnsignedString(contentSize) + "; expected " + dataLength);
    }
    index += sizeBytes;
    for (boolean isLastBlock = false; !isLastBlock; ) {
      checkInRange(index + BLOCK_HEADER_BYTES, endIndex);
      int header = source.getUnsignedMediumLE(index);
      isLastBlock = (header & 1) != 0;
      index += BLOCK_HEADER_BYTES + ((header >> 1 & 3) == RLE_BLOCK_TYPE ? 1 : header >> 3);
    }
    checkInRange(index + CHECKSUM_BYTES, endIndex);
    if (index + CHECKSUM_BYTES < endIndex) {
      throw new DataFormatException(endIndex - index - CHECKSUM_BYTES + " bytes follow its end");
    }
  }

  private static void checkInRange(int fieldEndIndex, int endIndex) throws DataFormatException {
    if (fieldEndIndex > endIndex) {
      throw new DataFormatException("it is truncated");
    }
  }
}
