package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One partition's sizes of the rules that have {@code maxBytes}. Immutable and compact. */
record RuleSizes(RetentionPolicy policy, List<RangeSize> ranges) {
  /** The sum of the resolutions at which all rules are reported. */
  private static final int TOTAL_RESOLUTION = 16 * SizeHistogram.RESOLUTION;

  static final int MIN_RESOLUTION = 16;

  /** The {@link RuleSize} of one range, with an encoded histogram. */
  @SuppressWarnings("ArrayRecordComponent")
  record RangeSize(RetentionRule rule, byte[] histogram, long totalBytes, long addedBytes) {}

  /** Returns the resolution of a reported histogram. */
  static int getResolution(RetentionPolicy policy) {
    int ruleCount = (int) policy.rules().stream().filter(rule -> rule.maxBytes() > 0).count();
    return Math.min(
        SizeHistogram.RESOLUTION,
        SizeHistogram.divideResolution(TOTAL_RESOLUTION, ruleCount, MIN_RESOLUTION));
  }

  /** Returns the bytes of each of the policy's rules, in their order, or none if all are 0. */
  long[] sumBytesByRule() {
    Map<String, Long> totals = new HashMap<>();
    ranges.forEach(range -> totals.merge(range.rule.prefix(), range.totalBytes, Long::sum));
    return totals.isEmpty()
        ? new long[0]
        : policy.rules().stream()
            .mapToLong(rule -> totals.getOrDefault(rule.prefix(), 0L))
            .toArray();
  }

  /** Returns by prefix the sizes of the rules with {@code prefixes}. */
  Map<String, RuleSize> selectSizes(List<String> prefixes) {
    Set<String> selected = Set.copyOf(prefixes);
    Map<String, RuleSize> sizes = new LinkedHashMap<>();
    for (RangeSize range : ranges) {
      String prefix = range.rule.prefix();
      if (selected.contains(prefix)) {
        RuleSize sum = sizes.getOrDefault(prefix, new RuleSize(new SizeHistogram(), 0));
        sum.histogram().addAll(SizeHistogram.decode(range.histogram));
        sizes.put(prefix, new RuleSize(sum.histogram(), sum.addedBytes() + range.addedBytes));
      }
    }
    int resolution = getResolution(policy);
    sizes.values().forEach(size -> size.histogram().mergeBuckets(resolution));
    return sizes;
  }
}
