package io.tandemlog.server.control.admin;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.controller.QuotaUsage;
import io.tandemlog.server.control.controller.RetentionService;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.quota.QuotaRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One call of the administrative command {@code quota}. With a {@code prefix} it sets or removes
 * that quota. It returns all quotas, with their use.
 */
final class QuotaCall extends PolicyCall {
  static final String COMMAND = "quota";

  private static final String WRITE_RATE = "write_rate";
  private static final String RECORD_RATE = "record_rate";
  private static final String MAX_STORED = "max_stored";
  private static final int MAX_QUOTA_COUNT = 1000;

  private final RetentionService service;
  private final JsonObject arguments;

  QuotaCall(
      ControlContext context,
      RetentionService service,
      JsonObject arguments,
      AdminService.Reply reply) {
    super(context, service, arguments, reply);
    this.service = service;
    this.arguments = arguments;
    PolicyArguments.checkNames(arguments, COMMAND, Set.of(WRITE_RATE, RECORD_RATE, MAX_STORED));
  }

  @Override
  Runnable planChange(RetentionPolicy policy) {
    String prefix = PolicyArguments.parsePrefix(arguments);
    boolean isRemoval = arguments.getBoolean("remove");
    QuotaRule current = policy.findQuota(prefix);
    QuotaRule base =
        current == null || isRemoval || arguments.getBoolean("replace")
            ? new QuotaRule(prefix, 0, 0, 0)
            : current;
    QuotaRule quota =
        new QuotaRule(
            prefix,
            PolicyArguments.findLimit(arguments, WRITE_RATE).orElse(base.bytesPerSecond()),
            PolicyArguments.findLimit(arguments, RECORD_RATE).orElse(base.recordsPerSecond()),
            PolicyArguments.findLimit(arguments, MAX_STORED).orElse(base.maxStoredBytes()));
    if (quota.hasLimit() == isRemoval) {
      throw CommandException.ofInvalid(
          "expected either \"remove\", or a positive write_rate, record_rate or max_stored");
    } else if (current == null) {
      checkNewPrefix(policy, prefix, isRemoval);
    }
    return () -> service.requestQuotaChange(baseVersion, changeId, quota);
  }

  @Override
  @Nullable String findPendingEffect(RetentionPolicy policy) {
    return null;
  }

  @Override
  String describeResult(RetentionService.PolicyAnswer answer) {
    List<JsonObject> quotas = new ArrayList<>();
    for (QuotaRule quota : answer.policy().quotas()) {
      QuotaUsage usage = answer.usages().get(quotas.size());
      quotas.add(
          new JsonObject()
              .put("prefix", quota.prefix())
              .put(WRITE_RATE, quota.bytesPerSecond())
              .put(RECORD_RATE, quota.recordsPerSecond())
              .put(MAX_STORED, quota.maxStoredBytes())
              .put(
                  "usage",
                  new JsonObject()
                      .put(WRITE_RATE, usage.bytesPerSecond())
                      .put(RECORD_RATE, usage.recordsPerSecond())
                      .put("stored", quota.maxStoredBytes() > 0 ? usage.storedBytes() : null)));
    }
    return new JsonObject().put("quotas", quotas).toString();
  }

  private void checkNewPrefix(RetentionPolicy policy, String prefix, boolean isRemoval) {
    if (isRemoval) {
      throw CommandException.ofInvalid("no quota has the prefix \"" + prefix + "\"");
    } else if (policy.quotas().size() >= MAX_QUOTA_COUNT) {
      throw CommandException.ofInvalid(
          "the cluster has %d quotas, and the limit is %d"
              .formatted(policy.quotas().size(), MAX_QUOTA_COUNT));
    } else if (!arguments.getBoolean("literal_prefix")) {
      PolicyArguments.checkNoWildcard(prefix);
    }
  }
}
