package io.tandemlog.bench.run;

import io.tandemlog.bench.driver.Driver;
import io.tandemlog.bench.load.RunClock;
import io.tandemlog.bench.report.Counter;
import io.tandemlog.bench.report.Metrics;
import io.tandemlog.bench.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/** Samples resources and prints progress at each whole second of a run, on a thread of its own. */
final class RunMonitor implements AutoCloseable {
  /** A step that runs once a second. */
  interface Sampler {
    void takeSample() throws IOException;
  }

  private final Workload workload;
  private final RunClock clock;
  private final Metrics metrics;
  private final Driver driver;
  private final Consumer<String> progress;
  private final Thread thread =
      Thread.ofPlatform().name("bench-monitor").daemon().unstarted(this::sampleUntilClosed);
  private final List<Sampler> samplers = new ArrayList<>();
  private final Semaphore closeSignal = new Semaphore(0);
  private LongSupplier violationCount = () -> 0;
  private long lastAcknowledgedCount;
  private long lastRefusalCount;
  private double lastSeconds;

  RunMonitor(
      Workload workload,
      RunClock clock,
      Metrics metrics,
      Driver driver,
      Consumer<String> progress) {
    this.workload = workload;
    this.clock = clock;
    this.metrics = metrics;
    this.driver = driver;
    this.progress = progress;
  }

  void start(List<Sampler> samplers, LongSupplier violationCount) {
    this.samplers.addAll(samplers);
    this.violationCount = violationCount;
    thread.start();
  }

  private void sampleUntilClosed() {
    try {
      long dueMicros = 0;
      while (!closeSignal.tryAcquire(dueMicros - clock.getMicros(), TimeUnit.MICROSECONDS)) {
        if (dueMicros > 0) {
          printProgress(dueMicros);
        }
        runSamplers();
        dueMicros =
            (clock.getMicros() / Workload.MICROS_PER_SECOND + 1) * Workload.MICROS_PER_SECOND;
      }
      runSamplers();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runSamplers() {
    for (Sampler sampler : samplers) {
      try {
        sampler.takeSample();
      } catch (IOException | RuntimeException e) {
        metrics.addError("cannot sample resources: " + e);
      }
    }
  }

  private void printProgress(long dueMicros) {
    long refusalCount = driver.getRefusalCount();
    metrics.recordClusterRefusals(dueMicros - 1, refusalCount - lastRefusalCount);
    lastRefusalCount = refusalCount;
    long acknowledgedCount = metrics.getCount(Counter.ACKNOWLEDGED);
    double seconds = clock.getSeconds();
    Histogram ackMicros = metrics.takeRecentAckMicros();
    progress.accept(
        String.format(
            Locale.ROOT,
            "%4.0f s %-6s %,8.0f commits/s  ack p50 %6.1f p99 %7.1f ms  %,6d pending  %,d checked  %d violations",
            seconds,
            describePhase(dueMicros - 1),
            (double) (acknowledgedCount - lastAcknowledgedCount) / (seconds - lastSeconds),
            (double) ackMicros.getValueAtPercentile(50) / 1000,
            (double) ackMicros.getValueAtPercentile(99) / 1000,
            Math.max(0, metrics.getCount(Counter.OFFERED) - acknowledgedCount),
            metrics.getCount(Counter.CHECKED_RECORDS),
            violationCount.getAsLong()));
    lastAcknowledgedCount = acknowledgedCount;
    lastSeconds = seconds;
  }

  private String describePhase(long micros) {
    long endMicros = 0;
    for (Workload.Phase phase : workload.phases()) {
      endMicros += phase.durationMicros();
      if (micros < endMicros) {
        return phase.isWarmup() ? "warmup" : "scored";
      }
    }
    return "drain";
  }

  /** Takes a last sample, and ends the thread. */
  @Override
  public void close() {
    closeSignal.release();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
