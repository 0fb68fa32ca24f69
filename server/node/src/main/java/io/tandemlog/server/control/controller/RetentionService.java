package io.tandemlog.server.control.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.routing.RouteTable;
import io.tandemlog.server.kernel.ArchiveId;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.quota.QuotaRule;
import io.tandemlog.server.kernel.schema.QuotaReportProto;
import io.tandemlog.server.kernel.schema.QuotaRuleProto;
import io.tandemlog.server.kernel.schema.RetentionPolicyProto;
import io.tandemlog.server.kernel.schema.RetentionRuleProto;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lets any node read and change the retention rules and the quotas at the controller's leader, and
 * keeps the {@link QuotaLedger} there.
 */
public final class RetentionService implements PolicyStore {
  /** Asks for the policy. The body is a token, which the answer repeats. */
  private static final MessageType<Long> READ_RETENTION =
      MessageType.ofLong(MessageId.READ_RETENTION, Lane.CONTROL);

  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ControlContext context;
  private final RouteTable routes;
  private final ControllerService controller;
  private final Map<Long, Consumer<@Nullable PolicyAnswer>> readers = new HashMap<>();
  private QuotaLedger ledger = new QuotaLedger();
  private @Nullable Controller ledgerLeader;

  /** {@code usages} has one element for each quota of {@code policy}. */
  public record PolicyAnswer(long token, RetentionPolicy policy, List<QuotaUsage> usages) {
    static final MessageType<PolicyAnswer> TYPE =
        MessageType.of(
            MessageId.RETENTION_POLICY, Lane.CONTROL, PolicyAnswer::read, PolicyAnswer::write);

    private static PolicyAnswer read(ByteBuf input) {
      long token = input.readLong();
      RetentionPolicy policy =
          RetentionPolicy.fromProto(
              Protos.parse(RetentionPolicyProto.parser(), Wire.readBytes(input), 0));
      return new PolicyAnswer(
          token, policy, policy.quotas().stream().map(_ -> QuotaUsage.read(input)).toList());
    }

    private void write(ByteBuf output) {
      Wire.writeBytes(output.writeLong(token), policy.toProto().toByteArray());
      usages.forEach(usage -> usage.write(output));
    }
  }

  private record QuotaChange(long baseVersion, long changeId, QuotaRule quota) {
    static final MessageType<QuotaChange> TYPE =
        MessageType.of(MessageId.CHANGE_QUOTA, Lane.CONTROL, QuotaChange::read, QuotaChange::write);

    private static QuotaChange read(ByteBuf input) {
      return new QuotaChange(
          input.readLong(),
          input.readLong(),
          QuotaRule.fromProto(Protos.parse(QuotaRuleProto.parser(), Wire.readBytes(input), 0)));
    }

    private void write(ByteBuf output) {
      Wire.writeBytes(
          output.writeLong(baseVersion).writeLong(changeId), quota.toProto().toByteArray());
    }
  }

  private record Change(
      long baseVersion, long changeId, String prefix, @Nullable RetentionRule rule) {
    static final MessageType<Change> TYPE =
        MessageType.of(MessageId.CHANGE_RETENTION, Lane.CONTROL, Change::read, Change::write);

    private static Change read(ByteBuf input) {
      return new Change(
          input.readLong(),
          input.readLong(),
          Wire.readString(input),
          input.isReadable()
              ? RetentionRule.fromProto(
                  Protos.parse(RetentionRuleProto.parser(), Wire.readBytes(input), 0))
              : null);
    }

    private void write(ByteBuf output) {
      Wire.writeString(output.writeLong(baseVersion).writeLong(changeId), prefix);
      if (rule != null) {
        Wire.writeBytes(output, rule.toProto().toByteArray());
      }
    }
  }

  public RetentionService(ControlContext context, RouteTable routes, ControllerService controller) {
    this.context = context;
    this.routes = routes;
    this.controller = controller;
    Messenger messenger = context.messenger();
    messenger.register(READ_RETENTION, (sourceId, _, token) -> onRead(sourceId, token));
    messenger.register(PolicyAnswer.TYPE, (_, _, answer) -> finishRead(answer.token, answer));
    messenger.register(
        Change.TYPE,
        (_, _, change) ->
            applyChange(
                change.baseVersion,
                change.changeId,
                policy -> policy.withRule(change.prefix, change.rule)));
    messenger.register(
        QuotaChange.TYPE,
        (_, _, change) ->
            applyChange(
                change.baseVersion, change.changeId, policy -> policy.withQuota(change.quota)));
    messenger.register(QuotaReporter.REPORT, (sourceId, _, report) -> onReport(sourceId, report));
  }

  /**
   * Passes a policy that includes every change committed before this call to {@code consumer}, or
   * null if the controller has not answered by {@code deadlineNanos}.
   */
  public void fetchPolicy(long deadlineNanos, Consumer<@Nullable PolicyAnswer> consumer) {
    long token = context.loop().getRandom().nextLong();
    readers.put(token, consumer);
    sendRead(token, deadlineNanos);
  }

  /** Asks the controller once to set or remove a rule, if the policy has {@code baseVersion}. */
  public void requestChange(
      long baseVersion, long changeId, String prefix, @Nullable RetentionRule rule) {
    context.sendMessage(
        routes.getLeader(MessageTargets.CONTROLLER_GROUP),
        Change.TYPE,
        new Change(baseVersion, changeId, prefix, rule));
  }

  /** Like {@link #requestChange}. A {@code quota} without a limit removes that of its prefix. */
  public void requestQuotaChange(long baseVersion, long changeId, QuotaRule quota) {
    context.sendMessage(
        routes.getLeader(MessageTargets.CONTROLLER_GROUP),
        QuotaChange.TYPE,
        new QuotaChange(baseVersion, changeId, quota));
  }

  @Override
  public StoredBytesListener startMeasurement(RetentionPolicy policy) {
    boolean storesFullQuotas =
        controller.getKnownMetadata().formatLevel() >= FormatLevel.RELEASE_0_3_1;
    StoredBytesListener listener = getLedger(policy).startMeasurement(storesFullQuotas);
    return (totalBytes, isComplete) -> {
      listener.onMeasured(totalBytes, isComplete);
      if (storesFullQuotas) {
        storeFullPrefixes();
      }
    };
  }

  /** Lets a node that restarts, and the next leader, start from the quotas that are full now. */
  private void storeFullPrefixes() {
    RetentionPolicy policy = getLeaderPolicy();
    if (policy != null) {
      List<String> prefixes = getLedger(policy).listFullPrefixes();
      if (!prefixes.equals(policy.fullPrefixes())) {
        replacePolicy(policy, policy.withFullPrefixes(prefixes));
      }
    }
  }

  @Override
  public @Nullable RetentionPolicy getLeaderPolicy() {
    Controller leader = controller.findActiveController();
    // Until the leader has logged a later copy, nodes can have other rules under the same version.
    return leader == null
            || leader.getMetadata().version() < controller.getKnownMetadata().version()
        ? null
        : leader.getMetadata().retention();
  }

  @Override
  public void readPolicy(Consumer<RetentionPolicy> consumer) {
    Controller leader = controller.findActiveController();
    if (leader != null) {
      leader.readMetadata(metadata -> consumer.accept(metadata.retention()));
    }
  }

  @Override
  public void replacePolicy(RetentionPolicy expected, RetentionPolicy replacement) {
    Controller leader = controller.findActiveController();
    if (leader != null) {
      leader.replaceRetention(expected, replacement);
    }
  }

  @Override
  public void replaceHashRule(HashRule expected, HashRule replacement) {
    Controller leader = controller.findActiveController();
    if (leader != null) {
      leader.replaceHashRule(expected, replacement);
    }
  }

  @Override
  public void commitArchiveId(ArchiveId id) {
    Controller leader = controller.findActiveController();
    if (leader != null) {
      leader.commitArchiveId(id);
    }
  }

  private void sendRead(long token, long deadlineNanos) {
    context.sendMessage(routes.getLeader(MessageTargets.CONTROLLER_GROUP), READ_RETENTION, token);
    context
        .loop()
        .schedule(
            RESEND_INTERVAL_NANOS,
            () -> {
              if (context.getNanos() - deadlineNanos >= 0) {
                finishRead(token, null);
              } else if (readers.containsKey(token)) {
                sendRead(token, deadlineNanos);
              }
            });
  }

  private void finishRead(long token, @Nullable PolicyAnswer answer) {
    Consumer<@Nullable PolicyAnswer> reader = readers.remove(token);
    if (reader != null) {
      reader.accept(answer);
    }
  }

  private void onRead(int sourceId, long token) {
    readPolicy(
        policy -> {
          List<QuotaUsage> usages = getLedger(policy).listUsages(context.getNanos());
          context.sendMessage(sourceId, PolicyAnswer.TYPE, new PolicyAnswer(token, policy, usages));
        });
  }

  private void onReport(int sourceId, QuotaReportProto report) {
    RetentionPolicy policy = getLeaderPolicy();
    if (policy != null && policy.version() == report.getPolicyVersion()) {
      context.sendMessage(
          sourceId,
          QuotaReporter.BALANCES,
          getLedger(policy).chargeReport(report, context.getNanos()));
    }
  }

  /** The ledger of an earlier leadership lacks what another leader has counted since. */
  private QuotaLedger getLedger(RetentionPolicy policy) {
    Controller leader = controller.findActiveController();
    if (!Objects.equals(leader, ledgerLeader)) {
      ledgerLeader = leader;
      ledger = new QuotaLedger();
    }
    ledger.adoptPolicy(policy, context.getNanos());
    return ledger;
  }

  private void applyChange(long baseVersion, long changeId, UnaryOperator<RetentionPolicy> editor) {
    RetentionPolicy policy = getLeaderPolicy();
    if (policy != null && policy.isMigrated() && policy.version() == baseVersion) {
      replacePolicy(policy, editor.apply(policy).withChangeId(changeId));
    }
  }
}
