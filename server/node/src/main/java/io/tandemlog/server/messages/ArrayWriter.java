package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import java.util.Arrays;

/** Writes what {@link ArrayReader} reads, into an array that grows and is reused. */
public final class ArrayWriter {
  private static final int INITIAL_BYTES = 256;
  private static final int MAX_RETAINED_BYTES = 32 << 10;
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] array = new byte[INITIAL_BYTES];
  private int size;

  public int getSize() {
    return size;
  }

  public ArrayWriter clear() {
    size = 0;
    if (array.length > MAX_RETAINED_BYTES) {
      array = new byte[INITIAL_BYTES];
    }
    return this;
  }

  public void copyTo(ByteBuf output) {
    output.writeBytes(array, 0, size);
  }

  /** Returns the current array. Only the bytes below {@link #getSize} are defined. */
  public byte[] getArray() {
    return array;
  }

  public ArrayWriter writeByte(int value) {
    reserveBytes(1);
    array[size++] = (byte) value;
    return this;
  }

  public ArrayWriter writeInt(int value) {
    reserveBytes(Integer.BYTES);
    ArrayReader.INT.set(array, size, value);
    size += Integer.BYTES;
    return this;
  }

  public ArrayWriter writeLong(long value) {
    reserveBytes(Long.BYTES);
    ArrayReader.LONG.set(array, size, value);
    size += Long.BYTES;
    return this;
  }

  public ArrayWriter writeVarint(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      array[size++] = (byte) (value | 0x80);
    }
    array[size++] = (byte) value;
    return this;
  }

  public ArrayWriter writeVarints(long[] values) {
    writeVarint(values.length);
    for (long value : values) {
      writeVarint(value);
    }
    return this;
  }

  /** Writes the length of {@code value}, and then its bytes. */
  public ArrayWriter writeBytes(byte[] value) {
    return writeVarint(value.length).writeRange(value, 0, value.length);
  }

  public ArrayWriter writeRange(byte[] source, int startIndex, int endIndex) {
    reserveBytes(endIndex - startIndex);
    System.arraycopy(source, startIndex, array, size, endIndex - startIndex);
    size += endIndex - startIndex;
    return this;
  }

  /** Starts bytes that their length precedes, and returns the argument for {@link #endSection}. */
  public int beginSection() {
    return writeByte(0).size;
  }

  public void endSection(int startIndex) {
    int length = size - startIndex;
    int extraBytes = Wire.getVarintSize(length) - 1;
    if (extraBytes > 0) {
      reserveBytes(extraBytes);
      System.arraycopy(array, startIndex, array, startIndex + extraBytes, length);
    }
    size = startIndex - 1;
    writeVarint(length);
    size += length;
  }

  private void reserveBytes(int count) {
    if (count > array.length - size) {
      array = Arrays.copyOf(array, Math.max(2 * array.length, size + count));
    }
  }
}
