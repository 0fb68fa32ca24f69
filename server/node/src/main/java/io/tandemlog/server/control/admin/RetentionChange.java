package io.tandemlog.server.control.admin;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The validated arguments of a {@code retention} command that sets or removes a rule. */
final class RetentionChange {
  private static final Set<String> FIELDS =
      Set.of("max_age_s", "max_bytes", "max_stream_bytes", "max_idle_s", "archive_after_s");

  /** A smaller size limit was probably meant in a larger unit than bytes. */
  private static final long MIN_USUAL_BYTES = 10_000;

  final String prefix;

  private final boolean isPrefixLiteral;
  private final boolean isRemoval;
  private final boolean isReplacement;
  private final Map<Limit, Long> givenLimits = new EnumMap<>(Limit.class);

  /** A limit of a rule, as it is in JSON. */
  enum Limit {
    MAX_AGE("max_age_s"),
    MAX_BYTES("max_bytes"),
    MAX_STREAM_BYTES("max_stream_bytes"),
    MAX_IDLE("max_idle_s"),
    ARCHIVE_AFTER("archive_after_s");

    final String field;

    Limit(String field) {
      this.field = field;
    }

    /** Returns the limit in the field's unit, or 0 if it is off. */
    long getValue(@Nullable RetentionRule rule) {
      return rule == null
          ? 0
          : switch (this) {
            case MAX_AGE -> TimeUnit.MICROSECONDS.toSeconds(rule.maxAgeMicros());
            case MAX_IDLE -> TimeUnit.MICROSECONDS.toSeconds(rule.maxIdleMicros());
            case MAX_BYTES -> rule.maxBytes();
            case MAX_STREAM_BYTES -> rule.maxStreamBytes();
            case ARCHIVE_AFTER -> TimeUnit.MICROSECONDS.toSeconds(rule.archiveAfterMicros());
          };
    }
  }

  /** Throws {@link CommandException} if the arguments are invalid. */
  RetentionChange(JsonObject arguments, boolean hasArchive) {
    PolicyArguments.checkNames(arguments, RetentionCommand.NAME, FIELDS);
    prefix = PolicyArguments.parsePrefix(arguments);
    isPrefixLiteral = arguments.getBoolean("literal_prefix");
    isRemoval = arguments.getBoolean("remove");
    for (Limit limit : Limit.values()) {
      PolicyArguments.findLimit(arguments, limit.field)
          .ifPresent(value -> givenLimits.put(limit, value));
    }
    if (!hasArchive && givenLimits.getOrDefault(Limit.ARCHIVE_AFTER, 0L) > 0) {
      throw CommandException.ofInvalid(
          "--archive-after (\"archive_after_s\") needs the setting archive-url on every node, and this node lacks it");
    }
    // A prefix without any limit is the released form of a rule that keeps records for ever.
    isReplacement = arguments.getBoolean("replace") || givenLimits.isEmpty();
    if (isRemoval && givenLimits.values().stream().anyMatch(value -> value > 0)) {
      throw CommandException.ofInvalid("\"remove\" removes the whole rule, and takes no limit");
    }
  }

  /**
   * Returns the rule that {@link #prefix} has after this change of {@code policy}, or null for
   * none.
   *
   * @throws CommandException if the change is probably not what its author meant
   */
  @Nullable RetentionRule computeRule(RetentionPolicy policy) {
    RetentionRule oldRule = policy.findRule(prefix);
    if (!isPrefixLiteral && !(isRemoval && oldRule != null)) {
      PolicyArguments.checkNoWildcard(prefix);
    }
    if (isRemoval) {
      return null;
    }

    return new RetentionRule(
        prefix,
        TimeUnit.SECONDS.toMicros(computeLimit(Limit.MAX_AGE, oldRule)),
        computeLimit(Limit.MAX_BYTES, oldRule),
        computeLimit(Limit.MAX_STREAM_BYTES, oldRule),
        TimeUnit.SECONDS.toMicros(computeLimit(Limit.MAX_IDLE, oldRule)),
        TimeUnit.SECONDS.toMicros(computeLimit(Limit.ARCHIVE_AFTER, oldRule)));
  }

  /** Describes what the author of this change may not expect of the resulting {@code policy}. */
  List<String> listNotices(RetentionPolicy policy) {
    List<String> notices = new ArrayList<>();
    for (Limit limit : Limit.values()) {
      long value = limit.getValue(policy.findRule(prefix));
      if (value > 0 && !givenLimits.containsKey(limit)) {
        notices.add(
            ("the rule for \"%s\" keeps its limit %s = %d; --replace (\"replace\": true) removes"
                    + " the limits that are not given")
                .formatted(prefix, limit.field, value));
      } else if (value > 0 && value < MIN_USUAL_BYTES && limit.field.endsWith("_bytes")) {
        notices.add(
            "%s of the rule for \"%s\" is only %d bytes, so it keeps few records or none"
                .formatted(limit.field, prefix, value));
      }
    }
    return notices;
  }

  private long computeLimit(Limit limit, @Nullable RetentionRule oldRule) {
    return givenLimits.getOrDefault(limit, isReplacement ? 0 : limit.getValue(oldRule));
  }
}
