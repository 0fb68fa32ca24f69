package io.tandemlog.server.partition.index;

import io.tandemlog.protocol.Wire;

/** Writes the varints of {@link Wire} to plain arrays, at a fraction of a buffer's cost. */
public final class Varints {
  public static final int MAX_BYTES = 10;

  private Varints() {}

  /** Returns the index after the value. */
  public static int put(byte[] output, int index, long value) {
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      output[index++] = (byte) (value | 0x80);
    }
    output[index] = (byte) value;
    return index + 1;
  }
}
