package io.tandemlog.checker.digest;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Payloads that are a function of (record id, stream, length), so a reader verifies every byte
 * without a copy of what was sent. The first word is the scrambled record id. The rest is
 * incompressible, or for a result one of the given texts. Immutable.
 */
public final class Payloads {
  public static final int MIN_LENGTH = Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Payloads without texts. */
  public static final Payloads RANDOM = new Payloads(List.of());

  private final List<byte[]> resultTexts;

  public Payloads(List<byte[]> resultTexts) {
    this.resultTexts = List.copyOf(resultTexts);
  }

  public boolean hasTexts() {
    return !resultTexts.isEmpty();
  }

  /** Returns the length of a result. It requires {@link #hasTexts}. */
  public int getResultLength(long resultId, int stream) {
    return MIN_LENGTH + selectText(resultId, stream).length;
  }

  public byte[] createPayload(long recordId, int stream, int length) {
    byte[] payload = new byte[length];
    WORDS.set(payload, 0, HashCommon.mix(recordId) ^ Hashes.combine(stream, length));
    if (isText(recordId)) {
      System.arraycopy(selectText(recordId, stream), 0, payload, MIN_LENGTH, length - MIN_LENGTH);
      return payload;
    }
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

  public boolean isIntact(byte[] payload, long recordId, int stream) {
    int length = payload.length;
    if (length >= MIN_LENGTH && isText(recordId)) {
      byte[] text = selectText(recordId, stream);
      return Arrays.equals(payload, MIN_LENGTH, length, text, 0, text.length);
    }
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

  /** Returns a description that is equal on machines with equal texts. */
  @Override
  public String toString() {
    return "texts with the hash " + resultTexts.stream().map(Arrays::hashCode).toList().hashCode();
  }

  private boolean isText(long recordId) {
    return hasTexts() && !RecordIds.isReceipt(recordId);
  }

  private byte[] selectText(long recordId, int stream) {
    return resultTexts.get(
        Math.floorMod(
            Hashes.combine(RecordIds.getExchangeId(recordId), stream), resultTexts.size()));
  }

  private static long computeWord(long seed, int index) {
    return HashCommon.murmurHash3(seed + index);
  }
}
