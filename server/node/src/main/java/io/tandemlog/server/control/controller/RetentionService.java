package io.tandemlog.server.control.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.routing.RouteTable;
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
import io.tandemlog.server.kernel.schema.RetentionPolicyProto;
import io.tandemlog.server.kernel.schema.RetentionRuleProto;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets any node read and change the retention policy at the controller's leader. */
public final class RetentionService implements PolicyStore {
  /** Asks for the policy. The body is a token, which the answer repeats. */
  private static final MessageType<Long> READ_RETENTION =
      MessageType.ofLong(MessageId.READ_RETENTION, Lane.CONTROL);

  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ControlContext context;
  private final RouteTable routes;
  private final ControllerService controller;
  private final Map<Long, Consumer<@Nullable RetentionPolicy>> readers = new HashMap<>();

  private record PolicyAnswer(long token, RetentionPolicy policy) {
    static final MessageType<PolicyAnswer> TYPE =
        MessageType.of(
            MessageId.RETENTION_POLICY, Lane.CONTROL, PolicyAnswer::read, PolicyAnswer::write);

    private static PolicyAnswer read(ByteBuf input) {
      return new PolicyAnswer(
          input.readLong(),
          RetentionPolicy.fromProto(
              Protos.parse(RetentionPolicyProto.parser(), Wire.readBytes(input), 0)));
    }

    private void write(ByteBuf output) {
      Wire.writeBytes(output.writeLong(token), policy.toProto().toByteArray());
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
    messenger.register(
        PolicyAnswer.TYPE, (_, _, answer) -> finishRead(answer.token, answer.policy));
    messenger.register(Change.TYPE, (_, _, change) -> onChange(change));
  }

  /**
   * Passes a policy that includes every change committed before this call to {@code consumer}, or
   * null if the controller has not answered by {@code deadlineNanos}.
   */
  public void fetchPolicy(long deadlineNanos, Consumer<@Nullable RetentionPolicy> consumer) {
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

  private void finishRead(long token, @Nullable RetentionPolicy policy) {
    Consumer<@Nullable RetentionPolicy> reader = readers.remove(token);
    if (reader != null) {
      reader.accept(policy);
    }
  }

  private void onRead(int sourceId, long token) {
    readPolicy(
        policy ->
            context.sendMessage(sourceId, PolicyAnswer.TYPE, new PolicyAnswer(token, policy)));
  }

  private void onChange(Change change) {
    RetentionPolicy policy = getLeaderPolicy();
    if (policy != null && policy.isMigrated() && policy.version() == change.baseVersion) {
      replacePolicy(
          policy, policy.withRule(change.prefix, change.rule).withChangeId(change.changeId));
    }
  }
}
