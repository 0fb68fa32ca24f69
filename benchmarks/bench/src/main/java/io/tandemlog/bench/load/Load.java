package io.tandemlog.bench.load;

import static java.util.Objects.requireNonNull;

import io.tandemlog.bench.driver.Driver;
import io.tandemlog.bench.report.Counter;
import io.tandemlog.bench.report.Metrics;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.workload.Fault;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.checker.digest.RunDigest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's load and check, against any {@link Driver}. One thread calls {@link #openFollows},
 * sets the clock's start, and calls {@link #start} and {@link #drain}. Once all shards have
 * drained, it calls {@link #drainFollows} and {@link #verify}.
 */
public final class Load implements AutoCloseable {
  // The digests of all shards together stay at a few MB.
  private static final int TOTAL_BUCKET_COUNT = 65_536;
  private static final int MIN_BUCKET_COUNT = 64;

  private final RunContext context;
  private final Agents agents;
  private final List<Observer> observers = new ArrayList<>();
  private final int[] wholeStreamObserverCounts;
  private final Generator generator;
  private final Timeline timeline;
  private final int bucketCount;
  private final RunDigest digest;
  private @Nullable Verification verification;

  public Load(
      Workload workload, LoadSettings settings, Driver driver, RunClock clock, Metrics metrics) {
    context = new RunContext(workload, settings, driver, clock, metrics);
    int streamCount = context.population.getStreamCount();
    int shardCount = settings.shard().count();
    bucketCount =
        shardCount == 1
            ? streamCount
            : Math.min(streamCount, Math.max(MIN_BUCKET_COUNT, TOTAL_BUCKET_COUNT / shardCount));
    digest = new RunDigest(streamCount, bucketCount);
    wholeStreamObserverCounts = new int[streamCount];
    agents = new Agents(context);
    generator = new Generator(context, agents.getHosts());
    timeline = new Timeline(context);
    createObservers();
  }

  private void createObservers() {
    int observerIndex = 0;
    for (Workload.ObserverGroup group : context.workload.observers()) {
      for (int member = 0; member < group.clientCount(); member++, observerIndex++) {
        int[] streams = context.population.selectObservedStreams(group, observerIndex);
        IntStream.range(0, streams.length)
            .filter(group::receivesWholeStream)
            .forEach(index -> wholeStreamObserverCounts[streams[index]]++);
        if (context.settings.shard().ownsClient(observerIndex)) {
          observers.add(new Observer(context, group, streams));
        }
      }
    }
  }

  /** Connects, opens the follows that exist at the start, and returns how long opening took. */
  public Duration openFollows() throws IOException, InterruptedException {
    try {
      for (AgentHost host : agents.getHosts()) {
        requireNonNull(host.getClient()).whenConnected().get();
      }
    } catch (ExecutionException e) {
      throw new IOException("cannot connect: " + e.getMessage(), e);
    }
    long startNanos = System.nanoTime();
    agents.openInitialFollows();
    observers.forEach(Observer::openInitialFollows);
    long requestedCount = context.metrics.getCount(Counter.FOLLOWS_REQUESTED);
    LongSupplier openedCount = () -> context.metrics.getCount(Counter.FOLLOWS_OPENED);
    if (!waitUntil(() -> openedCount.getAsLong() == requestedCount, openedCount)) {
      throw new IOException(
          "only %d of %d follows opened %s"
              .formatted(
                  openedCount.getAsLong(), requestedCount, context.violations.getExamples()));
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  public void start() {
    agents.scheduleEvents(timeline);
    observers.forEach(observer -> observer.scheduleEvents(timeline));
    generator.start();
  }

  /** Waits for the end of the phases and faults, and for the results of the submissions. */
  public void drain() throws InterruptedException {
    context.clock.sleepUntil(context.workload.getDurationMicros());
    for (Fault fault : context.workload.faults()) {
      // The margin makes a client's restart due before the timeline stops.
      context.clock.sleepUntil(fault.getEndMicros() + 1000);
    }
    timeline.stop();
    observers.forEach(Observer::prepareToDrain);
    List<AgentHost> hosts = agents.getHosts();
    boolean isDrained =
        waitUntil(
            () -> hosts.stream().allMatch(AgentHost::isDrained),
            () -> context.metrics.getCount(Counter.ACKNOWLEDGED));
    generator.stop();
    if (!isDrained) {
      context.metrics.addError(
          "submissions got no result for " + context.settings.drainTimeout().toSeconds() + " s");
    }
    hosts.forEach(host -> host.abandonUnfinished(digest::excludeUnknown));
  }

  /** Waits until the follows have received every record that the cluster holds. */
  public void drainFollows() throws InterruptedException {
    Verification started = new Verification(context, agents, observers, digest);
    started.statStreams();
    started.drainFollows();
    verification = started;
  }

  public PartialReport.CheckResult verify() throws InterruptedException {
    requireNonNull(verification).compareStreams();
    digest.addAcknowledged(context.acknowledged, stream -> wholeStreamObserverCounts[stream]);
    return createCheckResult(digest, true);
  }

  /** Returns the violations found so far, with no stream compared. Any thread may call it. */
  public PartialReport.CheckResult getIncompleteCheck() {
    int streamCount = context.population.getStreamCount();
    RunDigest emptyDigest = new RunDigest(streamCount, bucketCount);
    IntStream.range(0, streamCount).forEach(emptyDigest::excludeUnknown);
    return createCheckResult(emptyDigest, false);
  }

  private PartialReport.CheckResult createCheckResult(RunDigest result, boolean isComplete) {
    return new PartialReport.CheckResult(
        context.violations.getCountsByKind(),
        context.violations.getExamples(),
        bucketCount,
        Base64.getEncoder().encodeToString(result.encode()),
        isComplete);
  }

  public PartialReport.RunIdentity getRunIdentity() {
    return new PartialReport.RunIdentity(
        context.workload.name(),
        context.workload.seed(),
        context.settings.streamPrefix(),
        context.settings.shard().count(),
        context.population.getStreamCount());
  }

  /** Returns the violations found so far. Those that need the digest come with the report. */
  public long getViolationCount() {
    return context.violations.getTotalCount();
  }

  public List<PartialReport.FaultEvent> getCrashEvents() {
    return agents.getCrashEvents();
  }

  private boolean waitUntil(BooleanSupplier isDone, LongSupplier progress)
      throws InterruptedException {
    return RunClock.waitUntil(isDone, progress, context.settings.drainTimeout());
  }

  /** Stops the load's threads. The driver closes the clients. */
  @Override
  public void close() {
    timeline.cancel();
    try {
      generator.stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
