package io.tandemlog.server.control.admin;

import static java.util.Objects.requireNonNull;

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
import org.jspecify.annotations.Nullable;

/**
 * The administrative command {@code retention}. With a {@code prefix} it changes that rule, and
 * succeeds once no partition can trim what the new rules keep. Without arguments it changes
 * nothing. It returns every rule that can trim a record. This class also starts each {@link
 * QuotaCall}.
 */
public final class RetentionCommand implements CommandHandler {
  static final String NAME = "retention";

  private static final int MAX_RULE_COUNT = 1000;

  private final ControlContext context;
  private final RetentionService service;

  public RetentionCommand(ControlContext context, RetentionService service) {
    this.context = context;
    this.service = service;
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    PolicyCall call =
        command.equals(NAME)
            ? new Call(arguments, reply)
            : new QuotaCall(context, service, arguments, reply);
    call.fetchPolicy();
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

  private final class Call extends PolicyCall {
    private final @Nullable RetentionChange change;

    Call(JsonObject arguments, AdminService.Reply reply) {
      super(context, service, arguments, reply);
      change =
          arguments.getNames().isEmpty()
              ? null
              : new RetentionChange(arguments, context.loop().getArchive() != null);
    }

    @Override
    Runnable planChange(RetentionPolicy policy) {
      RetentionRule rule = requireNonNull(change).computeRule(policy);
      String prefix = change.prefix;
      if (rule != null
          && policy.findRule(prefix) == null
          && policy.rules().size() >= MAX_RULE_COUNT) {
        throw CommandException.ofInvalid(
            "the cluster has %d retention rules, and the limit is %d"
                .formatted(policy.rules().size(), MAX_RULE_COUNT));
      }
      return () -> service.requestChange(baseVersion, changeId, prefix, rule);
    }

    @Override
    @Nullable String findPendingEffect(RetentionPolicy policy) {
      return policy.isConfirmed()
          ? null
          : "the change is committed, but a partition has not confirmed that it has stopped"
              + " trimming under the earlier rules; it may have no leader";
    }

    @Override
    String describeResult(RetentionService.PolicyAnswer answer) {
      RetentionPolicy policy = answer.policy();
      return describePolicy(policy, change == null ? List.of() : change.listNotices(policy));
    }
  }
}
