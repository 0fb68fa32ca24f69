package io.tandemlog.server.control.controller;

import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.WindowPolicy;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.server.kernel.schema.VersionedWindowsProto;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports this node's windows to the controller, and advances the {@link WindowPolicy} at its
 * leader.
 */
public final class WindowService {
  private static final Logger LOGGER = LoggerFactory.getLogger(WindowService.class);

  /** The policy version that the sender has stored, and its own settings. */
  private static final MessageType<VersionedWindows> REPORT =
      VersionedWindows.createType(MessageId.REPORT_WINDOWS);

  /** The policy version to replace, and the new target. */
  private static final MessageType<VersionedWindows> CHANGE =
      VersionedWindows.createType(MessageId.CHANGE_WINDOWS);

  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Each step of a growing window is a version of the metadata, which every node stores. */
  private static final long GROWTH_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(10);

  private final ControlContext context;
  private final Windows settings;
  private final MetadataService metadata;
  private final ControllerService controller;
  private final Map<Integer, VersionedWindows> reportsByNode = new TreeMap<>();

  private WindowPolicy policy = WindowPolicy.UNDECIDED;

  /** When this process stored or loaded {@code policy}, which was committed before. */
  private long policyStartNanos;

  private long nextReportNanos;

  private record VersionedWindows(long policyVersion, Windows windows) {
    static MessageType<VersionedWindows> createType(MessageId id) {
      return MessageType.ofProto(
          id,
          Lane.CONTROL,
          VersionedWindowsProto.parser(),
          proto ->
              new VersionedWindows(proto.getPolicyVersion(), Windows.fromProto(proto.getWindows())),
          message ->
              VersionedWindowsProto.newBuilder()
                  .setPolicyVersion(message.policyVersion)
                  .setWindows(message.windows.toProto())
                  .build());
    }
  }

  public WindowService(
      ControlContext context,
      Windows settings,
      MetadataService metadata,
      ControllerService controller) {
    this.context = context;
    this.settings = settings;
    this.metadata = metadata;
    this.controller = controller;
    nextReportNanos = context.getNanos();
    controller.registerRequest(
        REPORT, (_, sourceId, report) -> reportsByNode.put(sourceId, report));
    controller.registerRequest(CHANGE, (leader, _, change) -> changeTarget(leader, change));
    metadata.addListener(current -> onPolicyStored(current.windows()));
  }

  /** Asks the controller once for a new target, if its policy has {@code baseVersion}. */
  public void requestChange(long baseVersion, Windows target) {
    controller.sendRequest(CHANGE, new VersionedWindows(baseVersion, target));
  }

  public Windows getSettings() {
    return settings;
  }

  /** Called periodically while this node serves. */
  public void onTick() {
    if (!policy.isDistributed()
        && controller.hasLeader(MessageTargets.CONTROLLER_GROUP)
        && context.getNanos() - nextReportNanos >= 0) {
      nextReportNanos = context.getNanos() + REPORT_INTERVAL_NANOS;
      controller.sendRequest(REPORT, new VersionedWindows(policy.version(), settings));
    }
    Controller leader = controller.findActiveController();
    if (leader != null) {
      WindowPolicy next = planNextPolicy(metadata.getMetadata());
      if (!next.equals(policy)) {
        leader.replaceWindows(policy, next);
      }
    }
  }

  private WindowPolicy planNextPolicy(ClusterMetadata current) {
    if (!policy.isDecided()) {
      // Nothing expires during this wait, so a node that has long been down must not prolong it.
      boolean isComplete =
          current.nodes().keySet().stream().allMatch(id -> current.isLost(id) || hasReported(id));
      return !isComplete
          ? policy
          : reportsByNode.values().stream()
              .map(VersionedWindows::windows)
              .reduce((first, second) -> first.combineWith(second, Math::max))
              .map(WindowPolicy::createFirst)
              .orElse(policy);
    } else if (!policy.isDistributed()) {
      return current.nodes().keySet().stream()
              .allMatch(id -> current.isRetired(id) || hasReported(id))
          ? policy.toDistributed()
          : policy;
    }
    long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(context.getNanos() - policyStartNanos);
    WindowPolicy raised = policy.raiseAccepted(elapsedMicros);
    return elapsedMicros >= GROWTH_INTERVAL_MICROS || raised.accepted().equals(policy.target())
        ? raised
        : policy;
  }

  private boolean hasReported(int nodeId) {
    VersionedWindows report = reportsByNode.get(nodeId);
    return report != null && report.policyVersion == policy.version();
  }

  private static void changeTarget(Controller leader, VersionedWindows change) {
    WindowPolicy current = leader.getMetadata().windows();
    if (current.isDecided() && current.version() == change.policyVersion) {
      leader.replaceWindows(current, current.withTarget(change.windows));
    }
  }

  private void onPolicyStored(WindowPolicy stored) {
    if (stored.version() != policy.version() && stored.target().overridesSettings(settings)) {
      LOGGER.warn(
          "This node's {} are ignored, because the cluster has {}. Remove the settings, or run \"tandem cluster windows\"",
          settings,
          stored.target());
    }
    if (!stored.equals(policy)) {
      policy = stored;
      policyStartNanos = context.loop().readClockNanos();
      nextReportNanos = context.getNanos();
    }
  }
}
