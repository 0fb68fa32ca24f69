package io.tandemlog.server.partition.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.quota.QuotaIndex;
import io.tandemlog.server.kernel.quota.QuotaRule;
import io.tandemlog.server.messages.StreamName;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Predicate;

/**
 * Consecutive stream names with the same rule and the same quotas on stored bytes. It has only the
 * limit that its index depends on, so a change of the rule's other limits keeps the index.
 *
 * @param end exclusive
 */
public record NameRange(StreamName start, StreamName end, long maxStreamBytes) {
  /** Above every byte of UTF-8, so a prefix followed by it is above all names with the prefix. */
  private static final byte END_BYTE = (byte) 0xFF;

  /** The rule of the names that have a quota, and no rule. */
  private static final RetentionRule NO_RULE = new RetentionRule("", 0, 0, 0);

  /** Lets all partitions share one copy of the ranges. */
  private static final Map<RetentionPolicy, Map<NameRange, RetentionRule>> RANGES_BY_POLICY =
      Collections.synchronizedMap(new WeakHashMap<>());

  private static final Map<List<RetentionRule>, Map<NameRange, RetentionRule>>
      IDLE_RANGES_BY_RULES = Collections.synchronizedMap(new WeakHashMap<>());

  /** Returns the ranges whose rule trims single records or whose bytes a quota limits, in order. */
  static Map<NameRange, RetentionRule> listRanges(RetentionPolicy policy) {
    return RANGES_BY_POLICY.computeIfAbsent(policy, NameRange::computeIndexedRanges);
  }

  private static Map<NameRange, RetentionRule> computeIndexedRanges(RetentionPolicy policy) {
    NavigableMap<byte[], RetentionRule> rulesByStart = new TreeMap<>(Arrays::compareUnsigned);
    rulesByStart.put(new byte[0], NO_RULE);
    computeRanges(policy.rules(), _ -> true)
        .forEach(
            (range, rule) -> {
              rulesByStart.put(range.start.getBytes(), rule);
              rulesByStart.put(range.end.getBytes(), NO_RULE);
            });
    StoredQuotas quotas = new StoredQuotas(policy);
    for (QuotaRule quota : quotas.rules) {
      for (byte[] bound : List.of(quota.encodePrefix(), getPrefixEnd(quota.encodePrefix()))) {
        rulesByStart.put(bound, rulesByStart.floorEntry(bound).getValue());
      }
    }
    Map<NameRange, RetentionRule> ranges = new LinkedHashMap<>();
    rulesByStart.forEach(
        (start, rule) -> {
          if (rule.hasRecordLimit() || quotas.findForRange(start) != QuotaIndex.NONE) {
            StreamName end = new StreamName(rulesByStart.higherKey(start));
            ranges.put(new NameRange(new StreamName(start), end, rule.maxStreamBytes()), rule);
          }
        });
    return Collections.unmodifiableMap(ranges);
  }

  /** Returns the lowest value above all names with {@code prefix}. */
  static byte[] getPrefixEnd(byte[] prefix) {
    return ByteBuffer.allocate(prefix.length + 1).put(prefix).put(END_BYTE).array();
  }

  /** Returns the ranges of the rules with an idle limit. Their {@code maxStreamBytes} is 0. */
  static Map<NameRange, RetentionRule> listIdleRanges(RetentionPolicy policy) {
    return IDLE_RANGES_BY_RULES.computeIfAbsent(
        policy.rules(), rules -> computeRanges(rules, rule -> rule.maxIdleMicros() > 0));
  }

  /** Returns the ranges of the rules that archive records. Their {@code maxStreamBytes} is 0. */
  public static Map<NameRange, RetentionRule> listArchivedRanges(RetentionPolicy policy) {
    return computeRanges(policy.rules(), rule -> rule.archiveAfterMicros() > 0);
  }

  private static Map<NameRange, RetentionRule> computeRanges(
      List<RetentionRule> rules, Predicate<RetentionRule> filter) {
    NavigableMap<byte[], RetentionRule> boundaries = new TreeMap<>(Arrays::compareUnsigned);
    for (RetentionRule rule : rules) {
      byte[] prefix = rule.prefix().getBytes(UTF_8);
      boundaries.put(prefix, rule);
      boundaries.put(getPrefixEnd(prefix), rule);
    }

    Map<NameRange, RetentionRule> ranges = new LinkedHashMap<>();
    ArrayDeque<RetentionRule> enclosingRules = new ArrayDeque<>();
    StreamName start = new StreamName(new byte[0]);
    for (Map.Entry<byte[], RetentionRule> boundary : boundaries.entrySet()) {
      StreamName end = new StreamName(boundary.getKey());
      RetentionRule rule = enclosingRules.peek();
      if (rule != null && filter.test(rule)) {
        ranges.put(new NameRange(start, end, /* maxStreamBytes= */ 0), rule);
      }
      if (boundary.getValue().equals(rule)) {
        enclosingRules.pop();
      } else {
        enclosingRules.push(boundary.getValue());
      }
      start = end;
    }
    return Collections.unmodifiableMap(ranges);
  }

  static NameRange read(ByteBuf input) {
    return new NameRange(StreamName.read(input), StreamName.read(input), Wire.readVarint(input));
  }

  void write(ByteBuf output) {
    start.writeName(output);
    end.writeName(output);
    Wire.writeVarint(output, maxStreamBytes);
  }
}
