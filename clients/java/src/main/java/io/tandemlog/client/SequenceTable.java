package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.EventLoop;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assigns sequences, and tells the cluster which of them it may forget. Runs on the loop. */
final class SequenceTable {
  private static final long REPORT_INTERVAL_NANOS = 1_000_000_000;

  private final EventLoop loop;
  private final GatewayConnection gateway;

  private final SequenceMap<PendingCommit> unfinished = new SequenceMap<>();

  private long lastSubmitMicros;
  private long watermarkAtLastCheck;
  private boolean isReportScheduled;
  private boolean hasUnreportedProgress;

  SequenceTable(EventLoop loop, GatewayConnection gateway) {
    this.loop = loop;
    this.gateway = gateway;
  }

  void assign(PendingCommit commit) {
    lastSubmitMicros = Math.max(lastSubmitMicros, gateway.getClusterMicros());
    commit.sequence = unfinished.addValue(commit);
    commit.submitMicros = lastSubmitMicros;
    commit.isRetransmitted = false;
    commit.abandonedPredecessor = 0;
    if (commit.callTime != null) {
      commit.pendingMillis = ClockReading.read(loop).getMillisSince(commit.callTime);
    }
  }

  /** Drops a submit time that came from a node with a wrong clock, and that no gateway accepts. */
  void resetSubmitTimeIfFarAhead() {
    long nowMicros = gateway.getClusterMicros();
    if (lastSubmitMicros > nowMicros + Limits.MAX_SUBMIT_LEAD_MICROS) {
      lastSubmitMicros = nowMicros;
    }
  }

  void finishCommit(PendingCommit commit) {
    unfinished.removeValue(commit.sequence);
    scheduleReport();
  }

  @Nullable PendingCommit get(long sequence) {
    return unfinished.findValue(sequence);
  }

  Stream<PendingCommit> streamUnfinished() {
    return unfinished.streamValues();
  }

  long getWatermark() {
    return unfinished.getLowestSequence();
  }

  /** Schedules FINISHED. It is also needed after a reconnect, which may have lost the last one. */
  void scheduleReport() {
    hasUnreportedProgress = unfinished.getNextSequence() > 1;
    if (hasUnreportedProgress && !isReportScheduled) {
      isReportScheduled = true;
      watermarkAtLastCheck = getWatermark();
      loop.schedule(REPORT_INTERVAL_NANOS, this::checkReport);
    }
  }

  /** Sends FINISHED, if a sequence has finished since the last one. */
  void sendReport() {
    if (!hasUnreportedProgress || !gateway.isReady()) {
      return;
    }
    hasUnreportedProgress = false;
    long[] lowest =
        streamUnfinished()
            .limit(Limits.MAX_FINISHED_EXCEPTIONS + 1)
            .mapToLong(commit -> commit.sequence)
            .toArray();
    int exceptionCount = Math.min(lowest.length, Limits.MAX_FINISHED_EXCEPTIONS);
    ByteBuf output = gateway.getOutput();
    int startIndex = Wire.beginFrame(output, FrameType.FINISHED);
    Wire.writeVarint(
        output,
        exceptionCount < lowest.length ? lowest[exceptionCount] : unfinished.getNextSequence());
    output.writeLong(lastSubmitMicros);
    Wire.writeVarints(output, Arrays.copyOf(lowest, exceptionCount));
    Wire.endFrame(output, startIndex);
  }

  private void checkReport() {
    isReportScheduled = false;
    // While the watermark moves, the COMMIT frames carry it.
    if (unfinished.isEmpty() || getWatermark() == watermarkAtLastCheck) {
      sendReport();
    } else {
      scheduleReport();
    }
  }
}
