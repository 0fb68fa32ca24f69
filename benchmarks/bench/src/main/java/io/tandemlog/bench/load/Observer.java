package io.tandemlog.bench.load;

import static java.util.Objects.requireNonNull;

import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.report.Latency;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.checker.digest.RecordIds;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One observer client. Once the load runs, only the timeline's thread changes it. */
final class Observer {
  private static final long STALLED_RECORD_LIMIT = 1;
  private static final long MAX_THROTTLE_BURST_MICROS = 10_000;

  private final RunContext context;
  private final Workload.ObserverGroup group;
  private final int[] streams;
  private final List<CheckedFollow> follows = new ArrayList<>();
  private @Nullable DriverClient client;

  // Only the client's listener thread uses it.
  private double nextRecordMicros;

  Observer(RunContext context, Workload.ObserverGroup group, int[] streams) {
    this.context = context;
    this.group = group;
    this.streams = streams;
  }

  Workload.ObserverGroup getGroup() {
    return group;
  }

  /** Returns the follows, in the order of the selection. The stalled ones come first. */
  List<CheckedFollow> getFollows() {
    return follows;
  }

  void openInitialFollows() {
    if (group.startMicros() == 0) {
      openFollows();
    }
  }

  void scheduleEvents(Timeline timeline) {
    if (group.startMicros() > 0) {
      timeline.schedule(group.startMicros(), this::openFollows);
    }
    if (group.pauseMicros() > 0) {
      long startMicros = Math.max(group.pauseStartMicros(), group.startMicros());
      timeline.schedule(startMicros, () -> setReading(false));
      timeline.schedule(startMicros + group.pauseMicros(), () -> setReading(true));
    }
    if (group.reconnectMicros() > 0) {
      timeline.scheduleRepeating(
          group.startMicros() + group.reconnectMicros(),
          group.reconnectMicros(),
          () -> requireNonNull(client).reconnect());
    }
  }

  /**
   * Lets the follows reach the end of their streams, also if they have not started or are paused.
   */
  void prepareToDrain() {
    if (client == null) {
      openFollows();
    } else if (group.pauseMicros() > 0) {
      setReading(true);
    }
  }

  private void setReading(boolean isReading) {
    if (client != null) {
      client.setReading(isReading);
    }
  }

  private void openFollows() {
    DriverClient opened = context.driver.createClient(group.maxRecordsPerSecond() > 0);
    client = opened;
    long start = group.startsAtBeginning() ? DriverClient.EARLIEST : DriverClient.TAIL;
    CheckedFollow.RecordListener activeListener = (recordId, _) -> handleRecord(recordId);
    for (int i = 0; i < streams.length; i++) {
      boolean isStalled = i < group.stalledFollowCount();
      CheckedFollow follow =
          new CheckedFollow(context, streams[i], isStalled ? (_, _) -> {} : activeListener);
      follows.add(follow);
      follow.open(opened, start, isStalled ? STALLED_RECORD_LIMIT : DriverClient.UNLIMITED);
    }
  }

  private void handleRecord(long recordId) {
    long nowMicros = context.clock.getMicros();
    if (group.maxRecordsPerSecond() > 0) {
      nextRecordMicros =
          Math.max(nextRecordMicros, (double) (nowMicros - MAX_THROTTLE_BURST_MICROS))
              + Workload.MICROS_PER_SECOND / group.maxRecordsPerSecond();
      LockSupport.parkNanos(((long) nextRecordMicros - nowMicros) * 1000);
    } else if (group.isLatencyScored()
        && !context.isCrashingClient(RecordIds.getClientIndex(recordId))) {
      context.metrics.recordLatency(
          Latency.OBSERVER_DELIVERY, RecordIds.getIntendedMicros(recordId), nowMicros);
    }
  }
}
