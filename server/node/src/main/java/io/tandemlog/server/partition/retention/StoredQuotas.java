package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.quota.QuotaIndex;
import io.tandemlog.server.kernel.quota.QuotaRule;
import java.util.Arrays;
import java.util.List;

/** The quotas of a policy that limit stored bytes. Reports have a total for each. Immutable. */
final class StoredQuotas {
  final List<QuotaRule> rules;
  private final QuotaIndex index;

  StoredQuotas(RetentionPolicy policy) {
    rules = policy.quotas().stream().filter(quota -> quota.maxStoredBytes() > 0).toList();
    index = new QuotaIndex(rules);
  }

  /** Returns the innermost quota of a name, or {@link QuotaIndex#NONE}. */
  int findInnermost(byte[] name) {
    return index.findInnermost(name);
  }

  /** Returns the quota of the range that begins at {@code start}, which may end another prefix. */
  int findForRange(byte[] start) {
    int quotaIndex = index.findInnermost(start);
    return quotaIndex != QuotaIndex.NONE
            && Arrays.equals(start, NameRange.getPrefixEnd(rules.get(quotaIndex).encodePrefix()))
        ? index.getParent(quotaIndex)
        : quotaIndex;
  }

  /** Turns bytes by innermost quota into totals that include the nested quotas. */
  void addToParents(long[] byteCounts) {
    for (int i = byteCounts.length - 1; i >= 0; i--) {
      if (index.getParent(i) != QuotaIndex.NONE) {
        byteCounts[index.getParent(i)] += byteCounts[i];
      }
    }
  }
}
