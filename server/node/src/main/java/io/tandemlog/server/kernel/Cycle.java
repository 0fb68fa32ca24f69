package io.tandemlog.server.kernel;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides when a node's loops iterate, seal entries, sync the log and write to their sockets. An
 * idle node does each at once. On a busy node a wake-up, an entry, a sync and a packet cost more
 * than the records that they carry, so each waits for a point of one time grid, and those that are
 * due together share a wake-up. A node with {@link Headroom} keeps its intervals short. All loops
 * of a node use one instance, from any thread. See {@code journal/decisions/cycle.md}.
 */
public final class Cycle {

  /** How often the loops call {@link #recordLoad}, unless they are idle. */
  public static final long SAMPLE_NANOS = 20_000_000;

  /** The intervals grow from zero to their full length between these rates of handled messages. */
  private static final double MIN_MESSAGES_PER_SECOND = 5000;

  private static final double FULL_MESSAGES_PER_SECOND = 15_000;

  /**
   * In a large cluster nearly every message takes its own packet, whose cost the utilization may
   * not show. So above this node count a message counts several times, up to the factor by which
   * the node's budget of packets is below that of {@link CycleSettings#DEFAULT}.
   */
  private static final int SPARSE_NODE_COUNT = 16;

  private static final double MESSAGE_WEIGHT_PER_NODE = 0.25;

  /**
   * Such a node has a message or two for each iteration, so longer intervals pay. They double at
   * twice this weight, and again at four times.
   */
  private static final double WEIGHT_PER_LENGTH_FACTOR = 2.5;

  private static final int MAX_LENGTH_FACTOR = 4;

  /** They also grow between these utilizations, for machines on which a message costs more. */
  private static final double MIN_UTILIZATION = 0.15;

  private static final double FULL_UTILIZATION = 0.45;

  /** From this rate on, a cycle of half the length carries enough work to pay for its wake-up. */
  private static final double DENSE_MESSAGES_PER_SECOND = 60_000;

  /** An interval is a multiple of an eighth of its full length, by a power of two. */
  private static final int FULL_SCALE = 8;

  /** A link that carries replication may write this many times as often as the others. */
  private static final int REPLICATION_RATE_FACTOR = 6;

  /** One loop's rate of writes to clients above which it holds their output for further cycles. */
  private static final long CLIENT_WRITE_NANOS = 500_000;

  private static final long EXPECTED_LOAD_NANOS = 5_000_000_000L;

  private static final double AVERAGING_NANOS = 80e6;

  private final long fullLengthNanos;
  private final long fullSyncNanos;
  private final long maxHoldNanos;
  private final long packetNanos;
  private final double maxMessageWeight;
  private final long originNanos;
  private final LongAdder messageCount = new LongAdder();
  private final AtomicLong lastSyncNanos;
  private final LongAdder transactionCount = new LongAdder();
  private double messagesPerSecond;
  private double transactionsPerSecond;
  private volatile double messageWeight = 1;
  private volatile int lengthFactor = 1;
  private volatile long expectedLoadEndNanos;
  private volatile int scale;
  private volatile boolean isDense;
  private volatile Headroom headroom = Headroom.NONE;

  /** {@code originNanos} is a past time that fixes the grid, and differs between nodes. */
  public Cycle(CycleSettings settings, long originNanos) {
    this.fullLengthNanos = settings.length().toNanos();
    this.fullSyncNanos = settings.syncInterval().toNanos();
    this.maxHoldNanos = settings.maxHold().toNanos();
    this.packetNanos = 1_000_000_000L / settings.packetsPerSecond();
    this.maxMessageWeight =
        Math.max(
            1, (double) CycleSettings.DEFAULT.packetsPerSecond() / settings.packetsPerSecond());
    this.originNanos = originNanos;
    this.expectedLoadEndNanos = originNanos;
    this.lastSyncNanos = new AtomicLong(originNanos - fullSyncNanos);
  }

  public void setNodeCount(int nodeCount) {
    messageWeight =
        Math.clamp((nodeCount - SPARSE_NODE_COUNT) * MESSAGE_WEIGHT_PER_NODE, 1, maxMessageWeight);
    lengthFactor =
        Integer.highestOneBit(
            Math.clamp((long) (messageWeight / WEIGHT_PER_LENGTH_FACTOR), 1, MAX_LENGTH_FACTOR));
  }

  /** Returns whether the node spends idle CPU on short intervals. */
  public boolean hasHeadroom() {
    return getUsableHeadroom() != Headroom.NONE;
  }

  public void setHeadroom(Headroom headroom) {
    this.headroom = headroom;
  }

  /** Returns by how much the full intervals exceed their settings in a cluster of this size. */
  public int getLengthFactor() {
    return lengthFactor;
  }

  /** Counts applied transactions, because a node that only follows gets many in one message. */
  public void countTransactions(int count) {
    transactionCount.add(count);
  }

  public void countMessages(int count) {
    messageCount.add(count);
  }

  /**
   * Adapts the intervals to the load. One thread at a time calls it.
   *
   * @param elapsedNanos the time since the last call
   * @param utilization the recent share of time that the busiest thread has spent working
   */
  public void recordLoad(long elapsedNanos, double utilization) {
    messagesPerSecond =
        updateAverage(
            messagesPerSecond, messageCount.sumThenReset() * 1e9 / elapsedNanos, elapsedNanos);
    transactionsPerSecond =
        updateAverage(
            transactionsPerSecond,
            transactionCount.sumThenReset() * 1e9 / elapsedNanos,
            elapsedNanos);
    double eventsPerSecond = Math.max(messageWeight * messagesPerSecond, transactionsPerSecond);
    double share =
        Math.max(
            (eventsPerSecond - MIN_MESSAGES_PER_SECOND)
                / (FULL_MESSAGES_PER_SECOND - MIN_MESSAGES_PER_SECOND),
            (utilization - MIN_UTILIZATION) / (FULL_UTILIZATION - MIN_UTILIZATION));
    scale = Integer.highestOneBit(Math.clamp((long) (share * FULL_SCALE), 0, FULL_SCALE));
    isDense = messagesPerSecond >= DENSE_MESSAGES_PER_SECOND;
  }

  /** Announces a burst of work, such as a handover, that the measured load would show too late. */
  public void expectLoad(long nowNanos) {
    expectedLoadEndNanos = nowNanos + EXPECTED_LOAD_NANOS;
  }

  /** Returns whether loops may share threads: they iterate per cycle, and expect no burst. */
  public boolean canShareThreads(long nowNanos) {
    return getLengthNanos() > 0 && !isLoadExpected(nowNanos);
  }

  public boolean isLoadExpected(long nowNanos) {
    return nowNanos - expectedLoadEndNanos < 0;
  }

  /** Returns the average of about the last 80 ms, after {@code elapsedNanos} at {@code value}. */
  public static double updateAverage(double average, double value, long elapsedNanos) {
    return average + Math.min(1, elapsedNanos / AVERAGING_NANOS) * (value - average);
  }

  /** Returns the interval between the iterations of a loop, or 0 if it reacts to every event. */
  public long getLengthNanos() {
    return scaleWakeUpInterval(fullLengthNanos);
  }

  /**
   * Returns the part of an iteration's duration that counts towards a full thread. Iterations that
   * fill a shortened cycle only stretch it, which costs nothing until it has its full length again.
   */
  public long getRequiredWorkNanos(long workNanos) {
    if (!hasHeadroom()) {
      return workNanos;
    }
    long periodNanos = Math.max(workNanos, getLengthNanos());
    long unshortenedNanos = scaleInterval(fullLengthNanos);
    return periodNanos >= unshortenedNanos ? workNanos : workNanos * periodNanos / unshortenedNanos;
  }

  /** Returns when the iteration may start that follows one which began at {@code startNanos}. */
  public long getIterationNanos(long startNanos) {
    return getNextMultiple(startNanos, getLengthNanos());
  }

  /** Returns when a leader may seal its next entry. */
  public long getSealNanos(long lastSealNanos) {
    return getNextMultiple(lastSealNanos, scaleInterval(fullLengthNanos));
  }

  /** Returns when {@link #tryStartSync} can succeed. */
  public long getSyncNanos() {
    return getNextMultiple(lastSyncNanos.get(), scaleWakeUpInterval(fullSyncNanos));
  }

  /** Returns whether the caller may request a sync. Only one loop may in each interval. */
  public boolean tryStartSync(long nowNanos) {
    long previousNanos = lastSyncNanos.get();
    return scale == 0
        || (getSyncNanos() <= nowNanos && lastSyncNanos.compareAndSet(previousNanos, nowNanos));
  }

  /** Returns when a link may write again. The links of a node share its budget of packets. */
  public long getLinkWriteNanos(long lastWriteNanos, int linkCount, boolean isReplication) {
    return getHoldEndNanos(
        lastWriteNanos,
        packetNanos
            * linkCount
            / getUsableHeadroom().packetFactor
            / (isReplication ? REPLICATION_RATE_FACTOR : 1));
  }

  /** Returns when a loop may write to clients again, after it wrote to {@code clientCount}. */
  public long getClientWriteNanos(long lastWriteNanos, int clientCount) {
    return getHoldEndNanos(
        lastWriteNanos,
        Math.max(fullLengthNanos / (hasHeadroom() ? 2 : 1), CLIENT_WRITE_NANOS * clientCount));
  }

  /** Each hold counts from its own last write, so the writes of a node spread over the cycles. */
  private long getHoldEndNanos(long lastWriteNanos, long fullHoldNanos) {
    long holdNanos = scaleInterval(Math.min(fullHoldNanos, maxHoldNanos));
    long lengthNanos = getLengthNanos();
    if (lengthNanos == 0) {
      return lastWriteNanos + holdNanos;
    }
    long cycleCount = holdNanos / lengthNanos;
    return getNextMultiple(lastWriteNanos, lengthNanos) + (cycleCount - 1) * lengthNanos;
  }

  /** A dense cycle is short already, and a still shorter one would lower the highest rate. */
  private Headroom getUsableHeadroom() {
    return isDense ? Headroom.NONE : headroom;
  }

  private long scaleWakeUpInterval(long fullNanos) {
    return Math.min(
        scaleInterval(fullNanos) / (isDense ? 2 : 1),
        fullNanos * lengthFactor / getUsableHeadroom().intervalDivisor);
  }

  private long scaleInterval(long fullNanos) {
    return fullNanos / FULL_SCALE * scale * lengthFactor;
  }

  private long getNextMultiple(long nanos, long intervalNanos) {
    return intervalNanos == 0
        ? nanos
        : nanos - Math.floorMod(nanos - originNanos, intervalNanos) + intervalNanos;
  }
}
