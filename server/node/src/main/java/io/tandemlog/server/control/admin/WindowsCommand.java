package io.tandemlog.server.control.admin;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.controller.WindowService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.StatusCollector;
import io.tandemlog.server.control.status.StatusEvaluator;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.WindowPolicy;
import io.tandemlog.server.kernel.Windows;
import java.util.List;
import java.util.Set;

/**
 * The command {@code windows}, which reads or changes the cluster's key and retry windows. The
 * caller repeats it while it fails retryably.
 */
public record WindowsCommand(WindowService service, StatusCollector collector)
    implements CommandHandler {
  static final String NAME = "windows";

  private static final String KEY_WINDOW = "key_window_ms";
  private static final String RETRY_WINDOW = "retry_window_ms";
  private static final long MIN_MILLIS = 1000;

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    if (!Set.of(KEY_WINDOW, RETRY_WINDOW, AdminService.BASE_VERSION)
        .containsAll(arguments.getNames())) {
      throw CommandException.ofInvalid(
          "expected only the arguments " + KEY_WINDOW + " and " + RETRY_WINDOW);
    }
    Windows requested =
        new Windows(parseMicros(arguments, RETRY_WINDOW), parseMicros(arguments, KEY_WINDOW));
    collector.collectStatus(reply, status -> advanceCommand(status, requested, arguments));
  }

  private StatusEvaluator.Action advanceCommand(
      ClusterStatus status, Windows requested, JsonObject arguments) {
    WindowPolicy policy = status.getMetadata().windows();
    if (status.getLeader(MessageTargets.CONTROLLER_GROUP) == ClusterView.NO_NODE) {
      throw CommandException.ofUnavailable("the controller has no leader");
    } else if (!status.isMetadataCurrent()) {
      throw CommandException.ofUnavailable("this node is fetching newer metadata");
    } else if (!policy.isDecided()) {
      throw createWaitError(
          "the cluster has no windows until every node has reported its settings", status);
    }
    Windows target =
        requested.combineWith(policy.target(), (value, current) -> value == 0 ? current : value);
    long baseVersion = arguments.getBaseVersion();
    if (arguments.getNames().isEmpty()) {
      return describeWindows(target);
    } else if (baseVersion == 0) {
      String repeatedArguments =
          arguments.put(AdminService.BASE_VERSION, policy.version()).toString();
      return reply -> reply.requestRepeat(repeatedArguments);
    } else if (policy.version() <= baseVersion) {
      return _ -> {
        service.requestChange(baseVersion, target);
        throw CommandException.ofUnavailable("the controller has not recorded the change yet");
      };
    } else if (!target.equals(policy.target())) {
      throw CommandException.ofInvalid("another command has set " + policy.target() + " meanwhile");
    } else if (!policy.isDistributed()) {
      throw createWaitError(
          "the change is recorded, and takes effect once every node has stored it", status);
    }
    return describeWindows(target);
  }

  private static StatusEvaluator.Action describeWindows(Windows windows) {
    return StatusEvaluator.Action.ofResult(
        new JsonObject()
            .put(KEY_WINDOW, windows.getKeyWindow().toMillis())
            .put(RETRY_WINDOW, windows.getRetryWindow().toMillis()));
  }

  private static CommandException createWaitError(String reason, ClusterStatus status) {
    ClusterMetadata metadata = status.getMetadata();
    List<Integer> silentIds =
        metadata.nodes().keySet().stream()
            .filter(id -> !metadata.isRetired(id) && status.getReport(id) == null)
            .toList();
    return CommandException.ofUnavailable(
        silentIds.isEmpty()
            ? reason
            : reason + "; start or remove " + ProblemList.formatIds("node", silentIds));
  }

  /** Returns 0 if the argument is absent. */
  private static long parseMicros(JsonObject arguments, String name) {
    if (arguments.get(name) == null) {
      return 0;
    }
    long millis = arguments.getLong(name);
    if (millis < MIN_MILLIS || millis > Windows.MAX_MICROS / 1000) {
      throw CommandException.ofInvalid(
          "\"%s\" is %d, expected %d to %d"
              .formatted(name, millis, MIN_MILLIS, Windows.MAX_MICROS / 1000));
    }
    return 1000 * millis;
  }
}
