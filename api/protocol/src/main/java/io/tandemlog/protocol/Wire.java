package io.tandemlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/**
 * Encodes and decodes the primitive types of the wire and disk formats. A read past the end of the
 * input throws {@link MalformedFrameException}. The same read on a {@link ByteBuf} throws an
 * exception that a defect can cause too, so frames are read only with this class.
 */
public final class Wire {
  private Wire() {}

  public static boolean readBoolean(ByteBuf input) {
    return checkReadable(input, 1).readBoolean();
  }

  public static byte readByte(ByteBuf input) {
    return checkReadable(input, 1).readByte();
  }

  public static int readUnsignedByte(ByteBuf input) {
    return checkReadable(input, 1).readUnsignedByte();
  }

  public static int readInt(ByteBuf input) {
    return checkReadable(input, Integer.BYTES).readInt();
  }

  public static long readLong(ByteBuf input) {
    return checkReadable(input, Long.BYTES).readLong();
  }

  /** Writes {@code value} as an unsigned LEB128 integer. */
  public static void writeVarint(ByteBuf output, long value) {
    // Each call of a buffer checks its capacity, so up to three bytes are written together.
    for (; (value >>> 21) != 0; value >>>= 21) {
      output.writeMediumLE(spreadBits((int) value) | 0x808080);
    }
    if (value < 1 << 7) {
      output.writeByte((int) value);
    } else if (value < 1 << 14) {
      output.writeShortLE(spreadBits((int) value) | 0x80);
    } else {
      output.writeMediumLE(spreadBits((int) value) | 0x8080);
    }
  }

  /** Returns the lowest 21 bits of {@code value} as three bytes of 7 bits. */
  private static int spreadBits(int value) {
    return (value & 0x7F) | (value << 1 & 0x7F00) | (value << 2 & 0x7F0000);
  }

  /** Returns the number of bytes that {@link #writeVarint} writes for {@code value}. */
  public static int getVarintSize(long value) {
    return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  public static long readVarint(ByteBuf input) {
    int index = input.readerIndex();
    // Each call of a buffer checks its bounds, so up to eight bytes are read together.
    if (input.capacity() - index >= Long.BYTES) {
      long word = input.getLongLE(index);
      long endBits = ~word & 0x8080808080808080L;
      int byteCount = Long.numberOfTrailingZeros(endBits) / Byte.SIZE + 1;
      if (endBits != 0 && byteCount <= input.readableBytes()) {
        input.readerIndex(index + byteCount);
        return gatherBits(word & (endBits ^ (endBits - 1)));
      }
    }
    return readVarintByBytes(input);
  }

  /** Returns the lower 7 bits of each byte of {@code word} as one value. */
  private static long gatherBits(long word) {
    long pairs = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
    long quads = (pairs & 0x00003FFF00003FFFL) | (pairs & 0x3FFF00003FFF0000L) >>> 2;
    return (quads & 0x000000000FFFFFFFL) | (quads & 0x0FFFFFFF00000000L) >>> 4;
  }

  private static long readVarintByBytes(ByteBuf input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = readByte(input);
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedFrameException("varint is longer than 10 bytes");
  }

  /** Reads a varint that must fit a non-negative {@code int}. */
  public static int readVarintAsInt(ByteBuf input) {
    long value = readVarint(input);
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedFrameException(
          "varint " + Long.toUnsignedString(value) + " exceeds 2^31-1");
    }
    return (int) value;
  }

  /** Reads a byte length or an element count, which cannot exceed the remaining bytes. */
  public static int readLength(ByteBuf input) {
    int length = readVarintAsInt(input);
    if (length > input.readableBytes()) {
      throw new MalformedFrameException(
          "length " + length + " exceeds the " + input.readableBytes() + " remaining bytes");
    }
    return length;
  }

  public static void writeBytes(ByteBuf output, byte[] value) {
    writeVarint(output, value.length);
    output.writeBytes(value);
  }

  public static byte[] readBytes(ByteBuf input) {
    byte[] value = new byte[readLength(input)];
    input.readBytes(value);
    return value;
  }

  public static void skipBytes(ByteBuf input) {
    input.skipBytes(readLength(input));
  }

  public static void writeString(ByteBuf output, String value) {
    writeBytes(output, value.getBytes(UTF_8));
  }

  public static String readString(ByteBuf input) {
    return new String(readBytes(input), UTF_8);
  }

  /** Writes a count and then each value as a varint. */
  public static void writeVarints(ByteBuf output, long[] values) {
    writeVarint(output, values.length);
    for (long value : values) {
      writeVarint(output, value);
    }
  }

  public static long[] readVarints(ByteBuf input) {
    long[] values = new long[readLength(input)];
    for (int i = 0; i < values.length; i++) {
      values[i] = readVarint(input);
    }
    return values;
  }

  /** Starts a frame, and returns the index that {@link #endFrame} needs. */
  public static int beginFrame(ByteBuf output, int frameType) {
    int startIndex = output.writerIndex();
    output.writeInt(0).writeByte(frameType);
    return startIndex;
  }

  /** Completes the frame that starts at {@code startIndex}, and returns its length field. */
  public static int endFrame(ByteBuf output, int startIndex) {
    int length = output.writerIndex() - startIndex - Integer.BYTES;
    output.setInt(startIndex, length);
    return length;
  }

  /**
   * Reserves capacity for a large payload. The default growth would take 8 MiB for just over 4 MiB.
   */
  public static ByteBuf reserveBytes(ByteBuf output, int payloadBytes) {
    int spareBytes = 1024;
    return payloadBytes >= 256 << 10
            && !output.isWritable(payloadBytes + spareBytes)
            && payloadBytes >= output.writerIndex()
        ? output.capacity(output.writerIndex() + payloadBytes + spareBytes)
        : output;
  }

  private static ByteBuf checkReadable(ByteBuf input, int byteCount) {
    if (input.readableBytes() < byteCount) {
      throw new MalformedFrameException("the input ends before its last field");
    }
    return input;
  }
}
