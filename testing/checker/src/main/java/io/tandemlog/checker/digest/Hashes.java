package io.tandemlog.checker.digest;

import it.unimi.dsi.fastutil.HashCommon;

/** Non-cryptographic hashes: the check expects faults, not an adversary. */
public final class Hashes {
  private Hashes() {}

  /** Returns a hash that is a bijection of {@code value} for each {@code state}. */
  public static long combine(long state, long value) {
    return HashCommon.murmurHash3(HashCommon.mix(state + 1) + value);
  }

  /** Hashes what both an acknowledgement and a delivery say about a record. */
  static long hashRecord(int stream, long offset, long timestamp, long recordId, int length) {
    return combine(combine(combine(combine(stream, offset), timestamp), recordId), length);
  }
}
