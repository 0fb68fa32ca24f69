package io.tandemlog.server.kernel;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Limits one loop's background reads to as many at once as the latency of its commits allows. Each
 * {@link Share} can always run one job. See {@code journal/decisions/batched-reader.md}.
 */
public final class ReadPacer {
  public static final int MAX_JOB_COUNT = 32;
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The mean commit latency of a period may exceed the baseline by this factor. */
  private static final double MAX_SLOWDOWN = 1.5;

  /** No user notices this much more latency, and an idle disk varies by as much. */
  private static final long MIN_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final double BASELINE_WEIGHT = 0.25;

  /** The limit from which a burst of reads starts. */
  private static final int INITIAL_JOB_COUNT = 2;

  /** After this long without a commit, reads delay nobody. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeLoop loop;

  /** The groups that have jobs to start. They take turns. */
  private final ArrayDeque<JobGroup> groups = new ArrayDeque<>();

  private final List<Share> shares = new ArrayList<>();
  private final Share groupShare = createShare();
  private int jobLimit = INITIAL_JOB_COUNT;
  private long idleFromNanos;

  /** The mean commit latency of the recent periods in which no share ran several jobs, or 0. */
  private double baselineNanos;

  // The current period.
  private long periodStartNanos;
  private long latencySumNanos;
  private int sampleCount;
  private int peakRunningCount;

  /** The running jobs of one kind of reader, which tries to start more whenever one finishes. */
  public final class Share {
    private int runningCount;

    private Share() {}

    /** Returns how many jobs may run now, which is at least 1. */
    public int getJobLimit() {
      endPeriodIfDue();
      return loop.getNanos() - idleFromNanos >= 0 ? MAX_JOB_COUNT : jobLimit;
    }

    public int getFreeJobCount() {
      return Math.max(0, getJobLimit() - runningCount);
    }

    public void onJobStarted() {
      peakRunningCount = Math.max(peakRunningCount, ++runningCount);
    }

    public void onJobFinished() {
      runningCount--;
    }
  }

  private static final class JobGroup {
    final Priority priority;
    final ArrayDeque<Runnable> waitingJobs;
    final Consumer<Optional<RuntimeException>> completion;
    Optional<RuntimeException> failure = Optional.empty();
    int runningCount;

    JobGroup(
        Priority priority, List<Runnable> jobs, Consumer<Optional<RuntimeException>> completion) {
      this.priority = priority;
      waitingJobs = new ArrayDeque<>(jobs);
      this.completion = completion;
    }
  }

  public ReadPacer(NodeLoop loop) {
    this.loop = loop;
    periodStartNanos = loop.getNanos();
    idleFromNanos = periodStartNanos;
  }

  public Share createShare() {
    shares.add(new Share());
    return shares.getLast();
  }

  /** Reports how long one of this loop's leaders has waited for the commit of an entry. */
  public void recordCommitLatency(long latencyNanos) {
    latencySumNanos += latencyNanos;
    sampleCount++;
    idleFromNanos = loop.getNanos() + IDLE_NANOS;
    endPeriodIfDue();
  }

  /**
   * Runs the blocking {@code jobs} on workers, and then {@code completion} on the loop. That gets
   * the first exception, after which the jobs that had not started were dropped.
   */
  public void runJobs(List<Runnable> jobs, Consumer<Optional<RuntimeException>> completion) {
    runJobs(Priority.MAINTENANCE, jobs, completion);
  }

  public void runJobs(
      Priority priority, List<Runnable> jobs, Consumer<Optional<RuntimeException>> completion) {
    if (jobs.isEmpty()) {
      completion.accept(Optional.empty());
    } else {
      groups.add(new JobGroup(priority, jobs, completion));
      startJobs();
    }
  }

  private void startJobs() {
    while (groupShare.getFreeJobCount() > 0 && !groups.isEmpty()) {
      JobGroup group = groups.remove();
      Runnable job = group.waitingJobs.remove();
      if (!group.waitingJobs.isEmpty()) {
        groups.add(group);
      }
      group.runningCount++;
      groupShare.onJobStarted();
      loop.runBlocking(group.priority, () -> runJob(job), failure -> finishJob(group, failure));
    }
  }

  private static Optional<RuntimeException> runJob(Runnable job) {
    try {
      job.run();
      return Optional.empty();
    } catch (RuntimeException e) {
      return Optional.of(e);
    }
  }

  private void finishJob(JobGroup group, Optional<RuntimeException> failure) {
    groupShare.onJobFinished();
    if (failure.isPresent() && group.failure.isEmpty()) {
      group.failure = failure;
      group.waitingJobs.clear();
      groups.remove(group);
    }
    if (--group.runningCount == 0 && group.waitingJobs.isEmpty()) {
      group.completion.accept(group.failure);
    }
    startJobs();
  }

  /**
   * If more load has raised the latency, the limit falls to 1. The baseline then follows the new
   * latency, and the limit rises again.
   */
  private void endPeriodIfDue() {
    if (loop.getNanos() - periodStartNanos < PERIOD_NANOS) {
      return;
    }
    double meanNanos = (double) latencySumNanos / Math.max(1, sampleCount);
    if (peakRunningCount <= 1 && sampleCount > 0) {
      baselineNanos += (baselineNanos == 0 ? 1 : BASELINE_WEIGHT) * (meanNanos - baselineNanos);
    }
    boolean isSlow =
        meanNanos > Math.max(MAX_SLOWDOWN * baselineNanos, baselineNanos + MIN_TOLERANCE_NANOS);
    if (peakRunningCount == 0) {
      jobLimit = Math.max(INITIAL_JOB_COUNT, jobLimit / 2);
    } else if (isSlow) {
      jobLimit = Math.max(1, jobLimit / 2);
    } else if (peakRunningCount >= jobLimit) {
      jobLimit = Math.min(jobLimit + 1, MAX_JOB_COUNT);
    }
    periodStartNanos = loop.getNanos();
    latencySumNanos = 0;
    sampleCount = 0;
    peakRunningCount = 0;
    for (Share share : shares) {
      peakRunningCount = Math.max(peakRunningCount, share.runningCount);
    }
  }
}
