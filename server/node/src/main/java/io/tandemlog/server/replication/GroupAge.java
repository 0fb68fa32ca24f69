package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.replication.log.AgeMark;
import io.tandemlog.server.replication.state.GroupState;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A replica's measure of its group's age: that of the latest applied mark, plus the monotonic time
 * since. A mark is applied after it was created, so the age never advances by more than real time
 * has, whichever replica leads. While this replica leads, it also proposes the marks.
 */
final class GroupAge {
  private static final long MIN_IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_IDLE_INTERVAL_FACTOR = 64;

  /** A restart loses the age since the latest mark: at most 10 s, or 10% of the idle time. */
  private static final int IDLE_TIME_DIVISOR = 10;

  private final HostServices host;
  private final GroupState state;
  private final LocalReplica replica;

  /** The age minus the monotonic clock. */
  private long offsetMicros;

  GroupAge(HostServices host, GroupState state, LocalReplica replica) {
    this.host = host;
    this.state = state;
    this.replica = replica;
    continueFromLatestMark();
  }

  long getExpiredTimestamp(long minAgeMicros) {
    return state.ageMarks.findTimestampAt(getAgeMicros() - minAgeMicros);
  }

  /** A leader keeps measuring across its own marks, or it would lose each one's commit latency. */
  void applyMark(byte[] body, boolean isOwnMark) {
    state.ageMarks = state.ageMarks.withMark(AgeMark.read(Unpooled.wrappedBuffer(body)));
    if (!isOwnMark) {
      continueFromLatestMark();
    }
  }

  void startMarks(long intervalNanos, LongSupplier timestampSource) {
    new MarkProposer(intervalNanos, timestampSource).start();
  }

  private void continueFromLatestMark() {
    offsetMicros = state.ageMarks.getLatest().ageMicros() - readMonotonicMicros();
  }

  private long getAgeMicros() {
    return readMonotonicMicros() + offsetMicros;
  }

  /** The loop's cached time can precede the mark or the record that is being handled. */
  private long readMonotonicMicros() {
    return host.loop.readClockNanos() / 1000;
  }

  /** Proposes the marks of one term. */
  private final class MarkProposer {
    private final long term = replica.getTerm();
    private final long intervalNanos;
    private final LongSupplier timestampSource;
    private long markedTimestamp = state.ageMarks.getLatest().timestamp();
    private long markNanos = host.loop.getNanos();
    private long idleStartNanos = markNanos;

    MarkProposer(long intervalNanos, LongSupplier timestampSource) {
      this.intervalNanos = Math.min(intervalNanos, MIN_IDLE_INTERVAL_NANOS);
      this.timestampSource = timestampSource;
    }

    /** The previous leader may be restarting, and would return with the age of the latest mark. */
    void start() {
      long unmarkedMicros = getAgeMicros() - state.ageMarks.getLatest().ageMicros();
      if (TimeUnit.MICROSECONDS.toNanos(unmarkedMicros) > intervalNanos && hasDiskSpace()) {
        proposeMark(markedTimestamp);
      }
      scheduleTick();
    }

    /** Ticks are at multiples of the interval, so that a node's marks share syncs and packets. */
    private void scheduleTick() {
      host.loop.schedule(
          intervalNanos - Math.floorMod(host.loop.getNanos(), intervalNanos), this::onTick);
    }

    private void onTick() {
      if (!replica.isActiveLeader() || replica.getTerm() != term) {
        return;
      }
      long nowNanos = host.loop.getNanos();
      long timestamp = Math.max(markedTimestamp, timestampSource.getAsLong());
      boolean isIdle = timestamp == markedTimestamp;
      if ((!isIdle || isIdleMarkDue(nowNanos)) && proposeMark(timestamp)) {
        markedTimestamp = timestamp;
        markNanos = nowNanos;
        idleStartNanos = isIdle ? idleStartNanos : nowNanos;
      }
      scheduleTick();
    }

    private boolean isIdleMarkDue(long nowNanos) {
      long factor = (nowNanos - idleStartNanos) / IDLE_TIME_DIVISOR / MIN_IDLE_INTERVAL_NANOS;
      long idleIntervalNanos =
          MIN_IDLE_INTERVAL_NANOS
              * Integer.highestOneBit(Math.clamp(factor, 1, MAX_IDLE_INTERVAL_FACTOR));
      return Math.floorDiv(nowNanos, idleIntervalNanos)
              != Math.floorDiv(markNanos, idleIntervalNanos)
          && hasDiskSpace();
    }

    private boolean hasDiskSpace() {
      return !host.log.isNearlyFull()
          && Arrays.stream(replica.getPeerVoters()).noneMatch(host.cluster::isPeerDiskNearlyFull);
    }

    private boolean proposeMark(long timestamp) {
      ByteBuf body = Unpooled.buffer();
      new AgeMark(getAgeMicros(), timestamp, host.cluster.getClusterMicros()).write(body);
      return replica.proposeAgeMark(body);
    }
  }
}
