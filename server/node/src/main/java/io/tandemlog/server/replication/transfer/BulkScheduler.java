package io.tandemlog.server.replication.transfer;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.server.kernel.LargeReadQueue;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.ReadPacer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs one loop's reads for catch-up and snapshots in turn, as fast as the {@link ReadPacer}
 * allows, and up to the operator's rate. Each sender queues at most a few jobs.
 */
public final class BulkScheduler {
  private static final double BURST_SECONDS = 0.02;

  /** One job alone could fill a slow link, so the pacer's limit also bounds the rate. */
  private static final double BYTES_PER_NANO_PER_JOB = (32 << 20) / 1e9;

  private final NodeLoop loop;
  private final LargeReadQueue largeReads;
  private final ReadPacer.Share pacedJobs;
  private final double maxBytesPerNano;
  private double burstBytes;
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private double availableBytes;

  /** What is left of the half of the rate that new writes use first. */
  private double sharedBytes;

  private long refillNanos;
  private int rateSuspensionCount;
  private final Timer rateTimer;

  public BulkScheduler(LoopContext context, long maxBytesPerSecond) {
    loop = context.loop();
    rateTimer = new Timer(loop, this::startJobs);
    largeReads = context.largeReads();
    pacedJobs = context.readPacer().createShare();
    maxBytesPerNano = maxBytesPerSecond / 1e9;
    refillNanos = loop.getNanos();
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
                  pacedJobs.onJobFinished();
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
    double bytesPerNano =
        Math.min(maxBytesPerNano, pacedJobs.getJobLimit() * BYTES_PER_NANO_PER_JOB);
    burstBytes = bytesPerNano * 1e9 * BURST_SECONDS;
    availableBytes = Math.min(burstBytes, availableBytes + (nowNanos - refillNanos) * bytesPerNano);
    sharedBytes = Math.min(burstBytes, sharedBytes + (nowNanos - refillNanos) * bytesPerNano / 2);
    refillNanos = nowNanos;
    while (!queue.isEmpty() && availableBytes >= 0 && pacedJobs.getFreeJobCount() > 0) {
      pacedJobs.onJobStarted();
      queue.removeFirst().run();
    }
    if (!queue.isEmpty() && availableBytes < 0 && !rateTimer.isScheduled()) {
      // An allowance can repay the debt early, so the wait is short whatever the debt is.
      rateTimer.scheduleWithin(
          (long) Math.min(1 - availableBytes / bytesPerNano, BURST_SECONDS * 1e9));
    }
  }
}
