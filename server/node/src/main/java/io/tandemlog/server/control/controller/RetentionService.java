package io.tandemlog.server.control.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.MessageTypes;
import io.tandemlog.server.control.routing.RouteTable;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets any node read and change the retention policy at the controller's leader. */
public final class RetentionService implements PolicyStore {
  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ControlContext context;
  private final RouteTable routes;
  private final ControllerService controller;
  private final Map<Long, Consumer<@Nullable RetentionPolicy>> readers = new HashMap<>();

  public RetentionService(ControlContext context, RouteTable routes, ControllerService controller) {
    this.context = context;
    this.routes = routes;
    this.controller = controller;
    Messenger messenger = context.messenger();
    messenger.register(
        MessageTypes.READ_RETENTION, (sourceId, _, body) -> onRead(sourceId, body.readLong()));
    messenger.register(
        MessageTypes.RETENTION_POLICY,
        (_, _, body) -> finishRead(body.readLong(), RetentionPolicy.read(body)));
    messenger.register(MessageTypes.CHANGE_RETENTION, (_, _, body) -> onChange(body));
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
        MessageTypes.CHANGE_RETENTION,
        body -> {
          Wire.writeString(body.writeLong(baseVersion).writeLong(changeId), prefix);
          if (rule != null) {
            rule.write(body);
          }
        });
  }

  @Override
  public @Nullable RetentionPolicy getLeaderPolicy() {
    Controller leader = controller.findActiveController();
    return leader == null ? null : leader.getMetadata().retention();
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

  private void sendRead(long token, long deadlineNanos) {
    context.sendMessage(
        routes.getLeader(MessageTargets.CONTROLLER_GROUP),
        MessageTypes.READ_RETENTION,
        body -> body.writeLong(token));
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
            context.sendMessage(
                sourceId,
                MessageTypes.RETENTION_POLICY,
                body -> policy.write(body.writeLong(token))));
  }

  private void onChange(ByteBuf body) {
    RetentionPolicy policy = getLeaderPolicy();
    if (policy != null && policy.isMigrated() && policy.version() == body.readLong()) {
      long changeId = body.readLong();
      String prefix = Wire.readString(body);
      RetentionRule rule = body.isReadable() ? RetentionRule.read(body) : null;
      replacePolicy(policy, policy.withRule(prefix, rule).withChangeId(changeId));
    }
  }
}
