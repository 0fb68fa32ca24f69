package io.tandemlog.server.replication.transfer;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.server.kernel.LargeReadQueue;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs one loop's reads for catch-up and snapshots in turn, a few at a time and at a limited rate,
 * so that they leave disk and network to live traffic. Each sender queues at most a few jobs.
 */
public final class BulkScheduler {
  private static final int MAX_RUNNING_COUNT = 12;
  private static final double BURST_SECONDS = 0.02;

  /**
   * After an idle period one more job may run at once per interval. The first jobs create threads
   * and touch new memory, which stalls the loops if all do it together.
   */
  private static final long RAMP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NodeLoop loop;
  private final LargeReadQueue largeReads;
  private final double bytesPerNano;
  private final double burstBytes;
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private double availableBytes;

  /** What is left of the half of the rate that new writes use first. */
  private double sharedBytes;

  private long refillNanos;
  private long rampStartNanos;
  private long idleFromNanos;
  private int runningCount;
  private int rateSuspensionCount;
  private final Timer rateTimer;

  public BulkScheduler(NodeLoop loop, LargeReadQueue largeReads, long bytesPerSecond) {
    this.loop = loop;
    this.rateTimer = new Timer(loop, this::startJobs);
    this.largeReads = largeReads;
    this.bytesPerNano = bytesPerSecond / 1e9;
    this.burstBytes = bytesPerSecond * BURST_SECONDS;
    this.refillNanos = loop.getNanos();
    this.idleFromNanos = refillNanos;
  }

  /** Returns the priority of the reads for a follower that is catching up. */
  public static Priority getPriority(boolean isNeededForQuorum) {
    return isNeededForQuorum ? Priority.COMMIT : Priority.CATCH_UP;
  }

  /**
   * Runs {@code work} on a worker, then {@code completion} on the loop with the bytes it read.
   *
   * @param priority {@link Priority#COMMIT} if commits wait for the job, which exempts it from the
   *     limits
   * @param allocatedBytes the heap that {@code work} allocates
   */
  public void submit(
      Priority priority,
      long allocatedBytes,
      Supplier<ByteBuf> work,
      Consumer<ByteBuf> completion) {
    if (priority == Priority.COMMIT) {
      largeReads.runBlocking(priority, allocatedBytes, work, completion);
      return;
    }
    queue.add(
        () ->
            largeReads.runBlocking(
                priority,
                allocatedBytes,
                work,
                bytes -> {
                  runningCount--;
                  availableBytes -= rateSuspensionCount == 0 ? bytes.readableBytes() : 0;
                  completion.accept(bytes);
                  startJobs();
                }));
    startJobs();
  }

  /**
   * Accounts for bytes that are new for a lagging follower, so that it gains at least half the
   * rate.
   */
  public void addAllowance(long bytes) {
    double coveredBytes = Math.min(sharedBytes, (double) bytes);
    sharedBytes -= coveredBytes;
    availableBytes = Math.min(burstBytes, availableBytes + bytes - coveredBytes);
  }

  /** Limits only the number of jobs until the returned task runs. It must run only once. */
  public Runnable suspendRateLimit() {
    rateSuspensionCount++;
    return () -> rateSuspensionCount--;
  }

  private void startJobs() {
    long nowNanos = loop.getNanos();
    availableBytes = Math.min(burstBytes, availableBytes + (nowNanos - refillNanos) * bytesPerNano);
    sharedBytes = Math.min(burstBytes, sharedBytes + (nowNanos - refillNanos) * bytesPerNano / 2);
    refillNanos = nowNanos;
    rampStartNanos = nowNanos - idleFromNanos >= 0 ? nowNanos : rampStartNanos;
    idleFromNanos = nowNanos + IDLE_NANOS;
    long rampCount = 1 + (nowNanos - rampStartNanos) / RAMP_INTERVAL_NANOS;
    while (!queue.isEmpty()
        && availableBytes >= 0
        && runningCount < Math.min(MAX_RUNNING_COUNT, rampCount)) {
      runningCount++;
      queue.removeFirst().run();
    }
    if (!queue.isEmpty() && availableBytes < 0 && !rateTimer.isScheduled()) {
      // An allowance can repay the debt early, so the wait is short whatever the debt is.
      rateTimer.scheduleWithin(
          (long) Math.min(1 - availableBytes / bytesPerNano, BURST_SECONDS * 1e9));
    }
  }
}
