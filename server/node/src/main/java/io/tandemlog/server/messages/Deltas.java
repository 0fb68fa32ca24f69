package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/** Encodes a value as its signed distance from a base, which is short when the two are close. */
public final class Deltas {
  private Deltas() {}

  public static void write(ByteBuf output, long value, long base) {
    Wire.writeVarint(output, encode(value, base));
  }

  public static long encode(long value, long base) {
    long delta = value - base;
    return (delta << 1) ^ (delta >> 63);
  }

  public static long read(ByteBuf input, long base) {
    return decode(Wire.readVarint(input), base);
  }

  public static long decode(long encoded, long base) {
    return base + ((encoded >>> 1) ^ -(encoded & 1));
  }
}
