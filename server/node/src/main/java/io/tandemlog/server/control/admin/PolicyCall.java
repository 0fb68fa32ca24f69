package io.tandemlog.server.control.admin;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.controller.RetentionService;
import io.tandemlog.server.control.controller.RetentionService.PolicyAnswer;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.RetentionPolicy;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code retention} or {@code quota}. It reads the policy until that shows the
 * command's effect, and changes nothing without arguments. The client repeats it after a timeout.
 */
abstract class PolicyCall {
  /** The argument that identifies the repeated calls of one command. */
  static final String CHANGE_ID = "change_id";

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A JSON parser that uses doubles keeps an integer up to this value exact. */
  private static final long MAX_CHANGE_ID = 1L << 53;

  final long baseVersion;
  final long changeId;
  private final ControlContext context;
  private final RetentionService service;
  private final JsonObject arguments;
  private final AdminService.Reply reply;
  private final long deadlineNanos;

  PolicyCall(
      ControlContext context,
      RetentionService service,
      JsonObject arguments,
      AdminService.Reply reply) {
    this.context = context;
    this.service = service;
    this.arguments = arguments;
    this.reply = reply;
    deadlineNanos = context.getNanos() + TIMEOUT_NANOS;
    boolean isFirstCall = arguments.get(CHANGE_ID) == null;
    baseVersion = isFirstCall ? 0 : arguments.getBaseVersion();
    changeId =
        isFirstCall
            ? context.loop().getRandom().nextLong(MAX_CHANGE_ID)
            : arguments.getLong(CHANGE_ID);
  }

  /** Validates the change against {@code policy}, and returns what sends it to the controller. */
  abstract Runnable planChange(RetentionPolicy policy);

  /** Returns what a committed change still waits for, or null. */
  abstract @Nullable String findPendingEffect(RetentionPolicy policy);

  abstract String describeResult(PolicyAnswer answer);

  final void fetchPolicy() {
    service.fetchPolicy(
        deadlineNanos, answer -> CommandException.runStep(reply, () -> onPolicy(answer)));
  }

  private void onPolicy(@Nullable PolicyAnswer answer) {
    if (answer == null) {
      throw CommandException.ofUnavailable(
          "the controller, which holds the retention rules and quotas, does not answer; it may have no leader");
    } else if (!answer.policy().isMigrated()) {
      fetchAgain("the retention rules of release 0.1.0 are in partition 0, which does not answer");
    } else if (arguments.getNames().isEmpty()) {
      reply.succeed(describeResult(answer));
    } else if (answer.policy().recentChangeIds().contains(changeId)) {
      String pendingEffect = findPendingEffect(answer.policy());
      if (pendingEffect == null) {
        reply.succeed(describeResult(answer));
      } else {
        fetchAgain(pendingEffect);
      }
    } else {
      requestChange(answer.policy());
    }
  }

  /**
   * A change commits a new version even if the rule is the same, which invalidates the base version
   * of every earlier command.
   */
  private void requestChange(RetentionPolicy policy) {
    Runnable sender = planChange(policy);
    if (baseVersion != policy.version()) {
      arguments.put(CHANGE_ID, changeId).put(AdminService.BASE_VERSION, policy.version());
      reply.requestRepeat(arguments.toString());
    } else {
      sender.run();
      fetchAgain("the controller has not committed the change yet");
    }
  }

  private void fetchAgain(String timeoutMessage) {
    if (context.getNanos() - deadlineNanos >= 0) {
      throw CommandException.ofUnavailable(timeoutMessage);
    }
    context.loop().schedule(POLL_NANOS, this::fetchPolicy);
  }
}
