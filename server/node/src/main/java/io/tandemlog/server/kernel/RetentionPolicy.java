package io.tandemlog.server.kernel;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.quota.QuotaRule;
import io.tandemlog.server.kernel.schema.RetentionPolicyProto;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the cluster's retention rules and quotas, as the controller commits it.
 *
 * @param version rises with each command that sets or removes a rule or a quota
 * @param rules in order of prefix
 * @param supersededRules the rules of earlier versions that would trim records which {@code rules}
 *     keep. They count as enforced until every partition has confirmed {@code version}.
 * @param recentChangeIds the ids of the last commands, so that a repeated one is not applied again
 * @param quotas in {@link QuotaRule#PREFIX_ORDER}
 * @param fullPrefixes those of the quotas that were last measured as full, in the same order. They
 *     change within a version, and only from format level 2.
 */
public record RetentionPolicy(
    long version,
    List<RetentionRule> rules,
    List<RetentionRule> supersededRules,
    List<Long> recentChangeIds,
    List<QuotaRule> quotas,
    List<String> fullPrefixes) {
  /** The policy of a new cluster. */
  public static final RetentionPolicy EMPTY = ofRules(List.of());

  /** The policy in metadata of release 0.1.0, whose rules are still in partition 0. */
  public static final RetentionPolicy UNMIGRATED =
      new RetentionPolicy(0, List.of(), List.of(), List.of(), List.of(), List.of());

  private static final int MAX_RECENT_CHANGES = 128;

  /** Returns the first version of a policy. */
  public static RetentionPolicy ofRules(List<RetentionRule> rules) {
    return new RetentionPolicy(1, rules, List.of(), List.of(), List.of(), List.of());
  }

  public static RetentionPolicy fromProto(RetentionPolicyProto proto) {
    return new RetentionPolicy(
        proto.getVersion(),
        proto.getRulesList().stream().map(RetentionRule::fromProto).toList(),
        proto.getSupersededRulesList().stream().map(RetentionRule::fromProto).toList(),
        List.copyOf(proto.getRecentChangeIdsList()),
        proto.getQuotasList().stream().map(QuotaRule::fromProto).toList(),
        List.copyOf(proto.getFullPrefixesList()));
  }

  public RetentionPolicyProto toProto() {
    return RetentionPolicyProto.newBuilder()
        .setVersion(version)
        .addAllRules(rules.stream().map(RetentionRule::toProto).toList())
        .addAllSupersededRules(supersededRules.stream().map(RetentionRule::toProto).toList())
        .addAllRecentChangeIds(recentChangeIds)
        .addAllQuotas(quotas.stream().map(QuotaRule::toProto).toList())
        .addAllFullPrefixes(fullPrefixes)
        .build();
  }

  public boolean isMigrated() {
    return version > 0;
  }

  /** Returns whether no partition can trim a record that {@link #rules} keep. */
  public boolean isConfirmed() {
    return supersededRules.isEmpty();
  }

  /** Returns the rule for exactly {@code prefix}. */
  public @Nullable RetentionRule findRule(String prefix) {
    return rules.stream().filter(rule -> rule.prefix().equals(prefix)).findFirst().orElse(null);
  }

  /** Returns the rule with the longest prefix of {@code name}. */
  public @Nullable RetentionRule findMatchingRule(String name) {
    return rules.stream()
        .filter(rule -> name.startsWith(rule.prefix()))
        .max(Comparator.comparingInt(rule -> rule.prefix().length()))
        .orElse(null);
  }

  /** Returns the next version, in which {@code prefix} has {@code rule}, or no rule for null. */
  public RetentionPolicy withRule(String prefix, @Nullable RetentionRule rule) {
    List<RetentionRule> newRules = new ArrayList<>(rules);
    boolean hadRule = newRules.removeIf(other -> other.prefix().equals(prefix));
    if (rule != null) {
      newRules.add(rule);
      newRules.sort(Comparator.comparing(RetentionRule::prefix));
    }

    List<RetentionRule> superseded = new ArrayList<>(supersededRules);
    RetentionRule oldRule = findMatchingRule(prefix);
    if (oldRule != null && oldRule.hasLimit() && !superseded.contains(oldRule)) {
      // A new rule takes its streams away from the rule of a shorter prefix, and out of its total.
      if (hadRule ? rule == null || !isAtLeastAsStrict(rule, oldRule) : rule != null) {
        superseded.add(oldRule);
      }
    }
    return new RetentionPolicy(
        version + 1,
        List.copyOf(newRules),
        List.copyOf(superseded),
        recentChangeIds,
        quotas,
        fullPrefixes);
  }

  /** Returns the quota for exactly {@code prefix}. */
  public @Nullable QuotaRule findQuota(String prefix) {
    return quotas.stream().filter(quota -> quota.prefix().equals(prefix)).findFirst().orElse(null);
  }

  public boolean hasArchiveRule() {
    return rules.stream().anyMatch(rule -> rule.archiveAfterMicros() > 0);
  }

  public boolean hasStoredQuota() {
    return quotas.stream().anyMatch(quota -> quota.maxStoredBytes() > 0);
  }

  /**
   * Returns the next version, with {@code quota}. One without a limit removes that of its prefix.
   */
  public RetentionPolicy withQuota(QuotaRule quota) {
    List<QuotaRule> newQuotas =
        Stream.concat(
                quotas.stream().filter(other -> !other.prefix().equals(quota.prefix())),
                Stream.of(quota).filter(QuotaRule::hasLimit))
            .sorted(QuotaRule.PREFIX_ORDER)
            .toList();
    List<String> newFullPrefixes =
        fullPrefixes.stream()
            .filter(
                prefix -> !prefix.equals(quota.prefix()) || quota.isFullAfter(findQuota(prefix)))
            .toList();
    return new RetentionPolicy(
        version + 1, rules, supersededRules, recentChangeIds, newQuotas, newFullPrefixes);
  }

  public RetentionPolicy withFullPrefixes(List<String> prefixes) {
    return new RetentionPolicy(version, rules, supersededRules, recentChangeIds, quotas, prefixes);
  }

  /**
   * Returns this policy if it continues {@code selected}. Otherwise it is from the other side of a
   * fork, and the result is a later version with the rules of {@code selected}.
   */
  public RetentionPolicy resolveFork(RetentionPolicy selected) {
    if (selected.recentChangeIds.isEmpty()
        || recentChangeIds.contains(selected.recentChangeIds.getFirst())
        || version - selected.version >= MAX_RECENT_CHANGES) {
      return this;
    }
    return new RetentionPolicy(
        Math.max(version, selected.version) + 1,
        selected.rules,
        selected.supersededRules,
        selected.recentChangeIds,
        selected.quotas,
        selected.fullPrefixes);
  }

  /** Returns this version with a record of the command that created it. */
  public RetentionPolicy withChangeId(long changeId) {
    List<Long> changeIds =
        Stream.concat(Stream.of(changeId), recentChangeIds.stream())
            .limit(MAX_RECENT_CHANGES)
            .toList();
    return new RetentionPolicy(version, rules, supersededRules, changeIds, quotas, fullPrefixes);
  }

  /** Returns this version once every partition has confirmed it. */
  public RetentionPolicy toConfirmed() {
    return new RetentionPolicy(version, rules, List.of(), recentChangeIds, quotas, fullPrefixes);
  }

  public static List<RetentionRule> readRules(ByteBuf input) {
    List<RetentionRule> rules = new ArrayList<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      rules.add(RetentionRule.read(input));
    }
    return List.copyOf(rules);
  }

  public static void writeRules(ByteBuf output, List<RetentionRule> rules) {
    Wire.writeVarint(output, rules.size());
    rules.forEach(rule -> rule.write(output));
  }

  private static boolean isAtLeastAsStrict(RetentionRule rule, RetentionRule other) {
    return isWithinLimit(rule.maxAgeMicros(), other.maxAgeMicros())
        && isWithinLimit(rule.maxBytes(), other.maxBytes())
        && isWithinLimit(rule.maxIdleMicros(), other.maxIdleMicros())
        && isWithinLimit(rule.maxStreamBytes(), other.maxStreamBytes());
  }

  private static boolean isWithinLimit(long limit, long otherLimit) {
    return otherLimit == 0 || (limit > 0 && limit <= otherLimit);
  }
}
