package io.tandemlog.server.control.status;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.activity.ActivityScope;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks every node for its report. Nothing is cached: a caller's answer comes from a round that
 * started after its call, and concurrent callers share a round. One round at a time collects
 * reports or is evaluated.
 */
public final class StatusCollector {
  private static final int MAX_WAITER_COUNT = 256;

  /** Leaves a fifth of a second for the evaluation. It grows with the timeout of probes. */
  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  private final ControlContext context;
  private final MetadataService metadata;
  private final ProbeService probes;
  private final ReportPoller poller;
  private StatusRound nextRound = new StatusRound();
  private boolean isRoundRunning;

  /** {@code reporter} passes this node's report to its second argument, on loop 0. */
  public StatusCollector(
      ControlContext context,
      MetadataService metadata,
      ProbeService probes,
      BiConsumer<ActivityScope, Consumer<NodeReport>> reporter) {
    this.context = context;
    this.metadata = metadata;
    this.probes = probes;
    poller = new ReportPoller(context, probes, reporter);
  }

  /**
   * Has a worker run {@code evaluator} on the next round's reports, which may lack their optional
   * parts.
   */
  public void collectStatus(AdminService.Reply reply, StatusEvaluator evaluator) {
    collectStatus(reply, ReportScope.BASIC, () -> evaluator);
  }

  /**
   * Calls {@code query} on the loop when the next round ends, so that it can copy the loop's state.
   * Callers that pass an equal {@code query} share one evaluation.
   */
  public void collectStatus(
      AdminService.Reply reply, ReportScope scope, Supplier<StatusEvaluator> query) {
    if (nextRound.getCallerCount() >= MAX_WAITER_COUNT) {
      throw new CommandException(
          ErrorCode.OVERLOADED, MAX_WAITER_COUNT + " status requests are already waiting");
    }
    nextRound.addCaller(reply, scope, query);
    startRound();
  }

  /** Passes the status of only {@code nodeIds} to {@code consumer}, outside the shared rounds. */
  void collectPartialStatus(Collection<Integer> nodeIds, Consumer<ClusterStatus> consumer) {
    poller.pollReports(
        nodeIds,
        ReportScope.BASIC,
        ROUND_TIMEOUT_NANOS,
        reports -> consumer.accept(new ClusterStatus(metadata.getLatestMetadata(), reports)));
  }

  public void onSessionLost(int nodeId) {
    poller.onSessionLost(nodeId);
  }

  private void startRound() {
    if (isRoundRunning || nextRound.getCallerCount() == 0) {
      return;
    }
    StatusRound round = nextRound;
    nextRound = new StatusRound();
    isRoundRunning = true;
    poller.pollReports(
        metadata.getMetadata().nodes().keySet(),
        round.getScope(),
        (long) (ROUND_TIMEOUT_NANOS * probes.getSlowdown()),
        reports -> evaluateRound(round, reports));
  }

  private void evaluateRound(StatusRound round, Map<Integer, NodeReport> reports) {
    reports.forEach((nodeId, report) -> metadata.onVersionSeen(nodeId, report.metadataVersion()));
    round.answerCallers(
        context.loop(),
        // Commands must work while this node's disk is stalled.
        metadata.getLatestMetadata(),
        reports,
        () -> {
          isRoundRunning = false;
          startRound();
        });
  }
}
