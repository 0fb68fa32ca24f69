package io.tandemlog.server.control.controller;

import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.routing.LoopViews;
import io.tandemlog.server.control.routing.RouteTable;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.quota.QuotaAccount;
import io.tandemlog.server.kernel.quota.QuotaTable;
import io.tandemlog.server.kernel.schema.QuotaBalancesProto;
import io.tandemlog.server.kernel.schema.QuotaReportProto;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Reports this node's use of the quotas to the controller's leader, whose answers set the node's
 * shares. No commit waits for either: without an answer, the node keeps its shares.
 */
public final class QuotaReporter {
  static final MessageType<QuotaReportProto> REPORT =
      MessageType.ofProto(
          MessageId.QUOTA_REPORT,
          Lane.CONTROL,
          QuotaReportProto.parser(),
          Function.identity(),
          Function.identity());
  static final MessageType<QuotaBalancesProto> BALANCES =
      MessageType.ofProto(
          MessageId.QUOTA_BALANCES,
          Lane.CONTROL,
          QuotaBalancesProto.parser(),
          Function.identity(),
          Function.identity());

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A node without transactions reports this rarely, to learn which quotas are full. */
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ControlContext context;
  private final RouteTable routes;
  private final LoopViews views;
  private RetentionPolicy policy = RetentionPolicy.EMPTY;
  private QuotaTable table = QuotaTable.EMPTY;
  private long nextIdleReportNanos;
  private boolean isTickScheduled;

  public QuotaReporter(ControlContext context, RouteTable routes, LoopViews views) {
    this.context = context;
    this.routes = routes;
    this.views = views;
    context
        .messenger()
        .register(BALANCES, (_, _, answer) -> table.adoptBalances(answer, context.getNanos()));
  }

  public void onPolicyChanged(RetentionPolicy newPolicy) {
    if (newPolicy.equals(policy) || (newPolicy.quotas().isEmpty() && policy.quotas().isEmpty())) {
      return;
    }
    QuotaTable newTable =
        table.withRules(
            newPolicy.version(), newPolicy.quotas(), this::onResumed, context.getNanos());
    newTable.adoptFullPrefixes(
        Set.copyOf(policy.fullPrefixes()), Set.copyOf(newPolicy.fullPrefixes()));
    policy = newPolicy;
    table = newTable;
    views.publishUpdate(view -> view.setQuotas(newTable));
    nextIdleReportNanos = context.getNanos();
    if (!isTickScheduled) {
      onTick();
    }
  }

  /** Called on any loop. */
  private void onResumed(QuotaAccount account) {
    context
        .loop()
        .execute(() -> sendReport(table.createReport(account::equals, context.getNanos())));
  }

  private void onTick() {
    isTickScheduled = !policy.quotas().isEmpty();
    if (!isTickScheduled) {
      return;
    }
    context.loop().schedule(INTERVAL_NANOS, this::onTick);
    QuotaReportProto report = table.createReport(_ -> true, context.getNanos());
    if (report.getUsesCount() > 0
        || (context.getNanos() - nextIdleReportNanos >= 0 && policy.hasStoredQuota())) {
      sendReport(report);
    }
  }

  private void sendReport(QuotaReportProto report) {
    nextIdleReportNanos = context.getNanos() + IDLE_INTERVAL_NANOS;
    context.sendMessage(routes.getLeader(MessageTargets.CONTROLLER_GROUP), REPORT, report);
  }
}
