package io.tandemlog.server.kernel.quota;

import java.util.Arrays;
import java.util.List;

/** Finds the quotas of a name, as indexes of a list in {@link QuotaRule#PREFIX_ORDER}. */
public final class QuotaIndex {
  public static final int NONE = -1;

  private final byte[][] prefixes;
  private final int[] parents;

  public QuotaIndex(List<QuotaRule> rules) {
    prefixes = rules.stream().map(QuotaRule::encodePrefix).toArray(byte[][]::new);
    parents = new int[prefixes.length];
    for (int index = 0; index < prefixes.length; index++) {
      parents[index] = findAmongAncestors(index - 1, prefixes[index]);
    }
  }

  /** Returns the quota with the longest prefix of {@code name}, or {@link #NONE}. */
  public int findInnermost(byte[] name) {
    int index = Arrays.binarySearch(prefixes, name, Arrays::compareUnsigned);
    return findAmongAncestors(index >= 0 ? index : -index - 2, name);
  }

  /** Returns the quota with the next shorter matching prefix, or {@link #NONE}. */
  public int getParent(int index) {
    return parents[index];
  }

  private int findAmongAncestors(int startIndex, byte[] name) {
    int index = startIndex;
    while (index != NONE && !isPrefix(prefixes[index], name)) {
      index = parents[index];
    }
    return index;
  }

  private static boolean isPrefix(byte[] prefix, byte[] name) {
    int mismatchIndex = Arrays.mismatch(prefix, name);
    return mismatchIndex < 0 || mismatchIndex == prefix.length;
  }
}
