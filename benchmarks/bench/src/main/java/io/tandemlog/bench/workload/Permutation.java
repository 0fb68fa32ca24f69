package io.tandemlog.bench.workload;

import io.tandemlog.checker.digest.Hashes;

/**
 * A seeded permutation of 0 to {@code size - 1} that needs no table, so a ranking can change at no
 * cost. It is a Feistel network, applied again until the value is in range.
 */
public record Permutation(int size, long seed) {
  private static final int ROUND_COUNT = 4;

  public int getValue(int index) {
    int halfBits = (Integer.SIZE - Integer.numberOfLeadingZeros(size) + 1) / 2;
    int halfMask = (1 << halfBits) - 1;
    int value = index;
    do {
      int left = value >>> halfBits;
      int right = value & halfMask;
      for (int round = 0; round < ROUND_COUNT; round++) {
        int mixed = left ^ ((int) Hashes.combine(seed + round, right) & halfMask);
        left = right;
        right = mixed;
      }
      value = left << halfBits | right;
    } while (value >= size);
    return value;
  }
}
