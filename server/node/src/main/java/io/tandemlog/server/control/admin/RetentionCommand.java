package io.tandemlog.server.control.admin;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.controller.RetentionService;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The administrative command {@code retention}. With a {@code prefix} it changes that rule, and
 * succeeds once no partition can trim what the new rules keep. Without arguments it changes
 * nothing. It returns every rule that can trim a record.
 */
public final class RetentionCommand implements CommandHandler {
  static final String NAME = "retention";

  private static final int MAX_RULE_COUNT = 1000;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A JSON parser that uses doubles keeps an integer up to this value exact. */
  private static final long MAX_CHANGE_ID = 1L << 53;

  private final ControlContext context;
  private final RetentionService service;

  public RetentionCommand(ControlContext context, RetentionService service) {
    this.context = context;
    this.service = service;
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    new Call(arguments, reply).fetchPolicy();
  }

  private static String describePolicy(RetentionPolicy policy, List<String> changeNotices) {
    List<JsonObject> rules = new ArrayList<>();
    List<String> notices = new ArrayList<>(changeNotices);
    for (RetentionRule rule : policy.supersededRules()) {
      rules.add(describeRule(rule).put("superseded", true));
    }
    if (!policy.isConfirmed()) {
      notices.add(
          "a partition has not confirmed the last change yet; until it does, a superseded rule can"
              + " still trim the streams that it governed before");
    }
    for (RetentionRule rule : policy.rules()) {
      rules.add(describeRule(rule));
      if (rule.prefix().contains("*")) {
        notices.add(
            "the '*' in prefix \"%s\" is not a wildcard, and matches only a '*' in a name"
                .formatted(rule.prefix()));
      }
    }
    JsonObject result = new JsonObject().put("rules", rules);
    return (notices.isEmpty() ? result : result.put("notices", notices)).toString();
  }

  private static JsonObject describeRule(RetentionRule rule) {
    JsonObject json = new JsonObject().put("prefix", rule.prefix());
    for (RetentionChange.Limit limit : RetentionChange.Limit.values()) {
      // The later limits appear only where they are set.
      if (limit.compareTo(RetentionChange.Limit.MAX_STREAM_BYTES) <= 0
          || limit.getValue(rule) > 0) {
        json.put(limit.field, limit.getValue(rule));
      }
    }
    return json;
  }

  /**
   * Reads the policy until it shows the command's effect. The client repeats it after a timeout.
   */
  private final class Call {
    private final JsonObject arguments;
    private final AdminService.Reply reply;
    private final @Nullable RetentionChange change;
    private final long baseVersion;
    private final long changeId;
    private final long deadlineNanos = context.getNanos() + TIMEOUT_NANOS;

    Call(JsonObject arguments, AdminService.Reply reply) {
      this.arguments = arguments;
      this.reply = reply;
      change =
          arguments.getNames().isEmpty()
              ? null
              : new RetentionChange(arguments, context.loop().getArchive() != null);
      boolean isFirstCall = arguments.get(RetentionChange.CHANGE_ID) == null;
      baseVersion = isFirstCall ? 0 : arguments.getBaseVersion();
      changeId =
          isFirstCall
              ? context.loop().getRandom().nextLong(MAX_CHANGE_ID)
              : arguments.getLong(RetentionChange.CHANGE_ID);
    }

    void fetchPolicy() {
      service.fetchPolicy(
          deadlineNanos, policy -> CommandException.runStep(reply, () -> onPolicy(policy)));
    }

    private void onPolicy(@Nullable RetentionPolicy policy) {
      if (policy == null) {
        throw CommandException.ofUnavailable(
            "the controller, which holds the retention rules, does not answer; it may have no leader");
      } else if (!policy.isMigrated()) {
        fetchAgain(
            "the retention rules of release 0.1.0 are in partition 0, which does not answer");
      } else if (change == null) {
        reply.succeed(describePolicy(policy, List.of()));
      } else {
        advanceChange(change, policy);
      }
    }

    /**
     * A change commits a new version even if the rule is the same, which invalidates the base
     * version of every earlier command.
     */
    private void advanceChange(RetentionChange requested, RetentionPolicy policy) {
      if (policy.recentChangeIds().contains(changeId)) {
        if (policy.isConfirmed()) {
          reply.succeed(describePolicy(policy, requested.listNotices(policy)));
        } else {
          fetchAgain(
              "the change is committed, but a partition has not confirmed that it has stopped"
                  + " trimming under the earlier rules; it may have no leader");
        }
        return;
      }

      RetentionRule rule = requested.computeRule(policy);
      if (rule != null
          && policy.findRule(requested.prefix) == null
          && policy.rules().size() >= MAX_RULE_COUNT) {
        throw CommandException.ofInvalid(
            "the cluster has %d retention rules, and the limit is %d"
                .formatted(policy.rules().size(), MAX_RULE_COUNT));
      } else if (baseVersion != policy.version()) {
        arguments
            .put(RetentionChange.CHANGE_ID, changeId)
            .put(AdminService.BASE_VERSION, policy.version());
        reply.requestRepeat(arguments.toString());
      } else {
        service.requestChange(baseVersion, changeId, requested.prefix, rule);
        fetchAgain("the controller has not committed the change of the retention rule yet");
      }
    }

    private void fetchAgain(String timeoutMessage) {
      if (context.getNanos() - deadlineNanos >= 0) {
        throw CommandException.ofUnavailable(timeoutMessage);
      }
      context.loop().schedule(POLL_NANOS, this::fetchPolicy);
    }
  }
}
