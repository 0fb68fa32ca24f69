package io.tandemlog.server.control.status;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks every node for its report. Nothing is cached: a caller's answer comes from a round that
 * started after its call, and concurrent callers share a round. One round at a time collects
 * reports or is evaluated.
 */
public final class StatusCollector {
  private static final int MAX_WAITER_COUNT = 256;

  private final ControlContext context;
  private final MetadataService metadata;
  private final ProbeService probes;
  private StatusRound nextRound = new StatusRound();
  private @Nullable StatusRound round;
  private long roundNumber;
  private boolean isEvaluating;

  private record StatusRequest(long roundNumber, boolean includesCounters) {
    static final MessageType<StatusRequest> TYPE =
        MessageType.of(
            MessageId.STATUS_REQUEST, Lane.CONTROL, StatusRequest::read, StatusRequest::write);

    private static StatusRequest read(ByteBuf input) {
      return new StatusRequest(input.readLong(), input.readBoolean());
    }

    private void write(ByteBuf output) {
      output.writeLong(roundNumber).writeBoolean(includesCounters);
    }
  }

  /** Without {@code includesCounters}, the receiver gets a report whose counters are empty. */
  private record StatusReport(long roundNumber, NodeReport report, boolean includesCounters) {
    static final MessageType<StatusReport> TYPE =
        MessageType.of(
            MessageId.STATUS_REPORT, Lane.CONTROL, StatusReport::read, StatusReport::write);

    private static StatusReport read(ByteBuf input) {
      return new StatusReport(input.readLong(), NodeReport.read(input), true);
    }

    private void write(ByteBuf output) {
      report.write(output.writeLong(roundNumber), includesCounters);
    }
  }

  /** {@code reporter} passes this node's report to its argument, on loop 0. */
  public StatusCollector(
      ControlContext context,
      MetadataService metadata,
      ProbeService probes,
      Consumer<Consumer<NodeReport>> reporter) {
    this.context = context;
    this.metadata = metadata;
    this.probes = probes;
    context.messenger().register(StatusReport.TYPE, this::onReport);
    context
        .messenger()
        .register(
            StatusRequest.TYPE,
            (sourceId, _, request) ->
                reporter.accept(
                    report ->
                        context.sendMessage(
                            sourceId,
                            StatusReport.TYPE,
                            new StatusReport(
                                request.roundNumber, report, request.includesCounters))));
  }

  /** Has a worker run {@code evaluator} on the next round's reports, which may lack counters. */
  public void collectStatus(AdminService.Reply reply, StatusEvaluator evaluator) {
    collectStatus(reply, false, () -> evaluator);
  }

  /**
   * Calls {@code query} on the loop when the next round ends, so that it can copy the loop's state.
   * Callers that pass the same {@code query} share one evaluation.
   */
  public void collectStatus(
      AdminService.Reply reply, boolean includesCounters, Supplier<StatusEvaluator> query) {
    if (nextRound.getCallerCount() >= MAX_WAITER_COUNT) {
      throw new CommandException(
          ErrorCode.OVERLOADED, MAX_WAITER_COUNT + " status requests are already waiting");
    }
    nextRound.addCaller(reply, includesCounters, query);
    startRound();
  }

  public void onSessionLost(int nodeId) {
    if (round != null) {
      round.awaitedIds.clear(nodeId);
      finishRoundIfComplete(round);
    }
  }

  private void startRound() {
    if (round != null || isEvaluating || nextRound.getCallerCount() == 0) {
      return;
    }
    StatusRound started = nextRound;
    round = started;
    nextRound = new StatusRound();
    long number = ++roundNumber;
    for (int nodeId : metadata.getMetadata().nodes().keySet()) {
      if (probes.isUp(nodeId)) {
        started.awaitedIds.set(nodeId);
        context.sendMessage(
            nodeId, StatusRequest.TYPE, new StatusRequest(number, started.includesCounters()));
      }
    }
    long timeoutMillis = 1000 + 2L * started.awaitedIds.cardinality();
    context
        .loop()
        .schedule(
            TimeUnit.MILLISECONDS.toNanos(timeoutMillis),
            () -> {
              if (round != null && number == roundNumber) {
                round.awaitedIds.clear();
                finishRoundIfComplete(round);
              }
            });
    finishRoundIfComplete(started);
  }

  private void onReport(int sourceId, int target, StatusReport answer) {
    if (round != null && answer.roundNumber == roundNumber) {
      NodeReport report = answer.report;
      metadata.onVersionSeen(sourceId, report.metadataVersion());
      round.reports.put(sourceId, report);
      round.awaitedIds.clear(sourceId);
      finishRoundIfComplete(round);
    }
  }

  private void finishRoundIfComplete(StatusRound current) {
    if (current.awaitedIds.isEmpty()) {
      round = null;
      isEvaluating = true;
      current.answerCallers(
          context.loop(),
          // Commands must work while this node's disk is stalled.
          metadata.getLatestMetadata(),
          () -> {
            isEvaluating = false;
            startRound();
          });
    }
  }
}
