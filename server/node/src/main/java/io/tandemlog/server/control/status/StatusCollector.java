package io.tandemlog.server.control.status;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.MessageTypes;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.metadata.MetadataService;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks every node for its report. Nothing is cached: a caller's answer comes from a round that
 * started after its call, and concurrent callers share a round.
 */
public final class StatusCollector {
  private static final int MAX_WAITER_COUNT = 256;

  private final ControlContext context;
  private final MetadataService metadata;
  private final ProbeService probes;
  private Round nextRound = new Round();
  private @Nullable Round round;
  private long roundNumber;

  private static final class Round {
    final List<Consumer<ClusterStatus>> waiters = new ArrayList<>();
    final Map<Integer, NodeReport> reports = new TreeMap<>();
    final BitSet awaitedIds = new BitSet();
    boolean includesCounters;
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
    context.messenger().register(MessageTypes.STATUS_REPORT, this::onReport);
    context
        .messenger()
        .register(
            MessageTypes.STATUS_REQUEST,
            (sourceId, _, body) -> {
              long number = body.readLong();
              boolean includesCounters = body.readBoolean();
              reporter.accept(
                  report ->
                      context.sendMessage(
                          sourceId,
                          MessageTypes.STATUS_REPORT,
                          answer -> report.write(answer.writeLong(number), includesCounters)));
            });
  }

  public void collectStatus(boolean includesCounters, Consumer<ClusterStatus> waiter) {
    if (nextRound.waiters.size() >= MAX_WAITER_COUNT) {
      throw new CommandException(
          ErrorCode.OVERLOADED, MAX_WAITER_COUNT + " status requests are already waiting");
    }
    nextRound.waiters.add(waiter);
    nextRound.includesCounters |= includesCounters;
    startRound();
  }

  public void onSessionLost(int nodeId) {
    if (round != null) {
      round.awaitedIds.clear(nodeId);
      finishRoundIfComplete(round);
    }
  }

  private void startRound() {
    if (round != null || nextRound.waiters.isEmpty()) {
      return;
    }
    Round started = nextRound;
    round = started;
    nextRound = new Round();
    long number = ++roundNumber;
    for (int nodeId : metadata.getMetadata().nodes().keySet()) {
      if (probes.isUp(nodeId)) {
        started.awaitedIds.set(nodeId);
        context.sendMessage(
            nodeId,
            MessageTypes.STATUS_REQUEST,
            body -> body.writeLong(number).writeBoolean(started.includesCounters));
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

  private void onReport(int sourceId, int target, ByteBuf body) {
    if (round != null && body.readLong() == roundNumber) {
      NodeReport report = NodeReport.read(body);
      metadata.onVersionSeen(sourceId, report.metadataVersion());
      round.reports.put(sourceId, report);
      round.awaitedIds.clear(sourceId);
      finishRoundIfComplete(round);
    }
  }

  private void finishRoundIfComplete(Round current) {
    if (current.awaitedIds.isEmpty()) {
      round = null;
      ClusterStatus status = new ClusterStatus(metadata.getMetadata(), current.reports);
      current.waiters.forEach(waiter -> waiter.accept(status));
      startRound();
    }
  }
}
