package io.tandemlog.server.messages;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * Reads the primitive types of the wire format from an array, without a buffer's checks and virtual
 * calls. A read past the array's end throws {@link IndexOutOfBoundsException}.
 */
public final class ArrayReader {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] array;
  private int index;

  public ArrayReader(byte[] array, int index) {
    this.array = array;
    this.index = index;
  }

  public byte[] getArray() {
    return array;
  }

  public int getIndex() {
    return index;
  }

  public void setIndex(int newIndex) {
    index = newIndex;
  }

  public boolean isReadable() {
    return index < array.length;
  }

  /** Returns the index of the first skipped byte. */
  public int skipBytes(int count) {
    int startIndex = Objects.checkFromIndexSize(index, count, array.length);
    index += count;
    return startIndex;
  }

  public int readByte() {
    return array[index++] & 0xFF;
  }

  public int readInt() {
    index += Integer.BYTES;
    return (int) INT.get(array, index - Integer.BYTES);
  }

  public long readLong() {
    index += Long.BYTES;
    return (long) LONG.get(array, index - Long.BYTES);
  }

  public long readVarint() {
    long value = 0;
    for (int i = index, shift = 0; ; shift += 7) {
      byte next = array[i++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        index = i;
        return value;
      }
    }
  }

  /** Reads a varint that must fit a non-negative {@code int}. */
  public int readVarintAsInt() {
    return array[index] >= 0
        ? array[index++]
        : (int) Objects.checkIndex(readVarint(), Integer.MAX_VALUE);
  }

  public byte[] readBytes() {
    int startIndex = skipBytes(readVarintAsInt());
    return Arrays.copyOfRange(array, startIndex, index);
  }

  public long[] readVarints() {
    long[] values = new long[Objects.checkIndex(readVarintAsInt(), array.length)];
    for (int i = 0; i < values.length; i++) {
      values[i] = readVarint();
    }
    return values;
  }
}
