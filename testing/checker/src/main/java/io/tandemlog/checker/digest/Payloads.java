package io.tandemlog.checker.digest;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Incompressible payloads that are a function of (record id, stream, length), so a reader verifies
 * every byte without a copy of what was sent. The first word is the scrambled record id.
 */
public final class Payloads {
  public static final int MIN_LENGTH = Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Payloads() {}

  public static byte[] createPayload(long recordId, int stream, int length) {
    byte[] payload = new byte[length];
    WORDS.set(payload, 0, HashCommon.mix(recordId) ^ Hashes.combine(stream, length));
    long seed = Hashes.combine(Hashes.combine(recordId, stream), length);
    int index = Long.BYTES;
    for (; index <= length - Long.BYTES; index += Long.BYTES) {
      WORDS.set(payload, index, computeWord(seed, index));
    }
    for (; index < length; index++) {
      payload[index] = (byte) computeWord(seed, index);
    }
    return payload;
  }

  /** Returns the record id of {@code payload}, or 0 if it is shorter than {@link #MIN_LENGTH}. */
  public static long readRecordId(byte[] payload, int stream) {
    if (payload.length < MIN_LENGTH) {
      return 0;
    }
    return HashCommon.invMix((long) WORDS.get(payload, 0) ^ Hashes.combine(stream, payload.length));
  }

  public static boolean isIntact(byte[] payload, long recordId, int stream) {
    int length = payload.length;
    long seed = Hashes.combine(Hashes.combine(recordId, stream), length);
    long difference = 0;
    int index = Long.BYTES;
    for (; index <= length - Long.BYTES; index += Long.BYTES) {
      difference |= (long) WORDS.get(payload, index) ^ computeWord(seed, index);
    }
    for (; index < length; index++) {
      difference |= payload[index] ^ (byte) computeWord(seed, index);
    }
    return length >= MIN_LENGTH && difference == 0;
  }

  private static long computeWord(long seed, int index) {
    return HashCommon.murmurHash3(seed + index);
  }
}
