package io.tandemlog.bench.run;

import io.tandemlog.bench.driver.Driver;
import io.tandemlog.bench.fault.ClusterAdmin;
import io.tandemlog.bench.fault.FaultInjector;
import io.tandemlog.bench.load.Load;
import io.tandemlog.bench.load.LoadSettings;
import io.tandemlog.bench.load.RunClock;
import io.tandemlog.bench.load.Shard;
import io.tandemlog.bench.report.Counter;
import io.tandemlog.bench.report.Metrics;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.resources.GeneratorMonitor;
import io.tandemlog.bench.resources.ServerMonitor;
import io.tandemlog.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Runs one shard's load from start to partial report, against any {@link Driver}. */
public final class ShardRun {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
  private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * What the run can do with the servers.
   *
   * @param monitor null if the servers are on other machines
   * @param injector null if the run does not own the servers
   * @param admin null if the report has no cluster state
   * @param isProxyPort selects the connections of this process that are not a client's
   */
  public record Servers(
      @Nullable ServerMonitor monitor,
      @Nullable FaultInjector injector,
      @Nullable ClusterAdmin admin,
      IntPredicate isProxyPort) {}

  private final Workload workload;
  private final LoadSettings settings;
  private final Metrics metrics;
  private final Consumer<String> progress;
  private final RunClock clock = new RunClock();
  private volatile @Nullable StartedLoad startedLoad;

  private record StartedLoad(
      Load load,
      Driver driver,
      Servers servers,
      GeneratorMonitor monitor,
      ClockSync clockSync,
      double openSeconds,
      long startEpochMillis) {}

  public ShardRun(
      Workload workload, LoadSettings settings, Metrics metrics, Consumer<String> progress) {
    this.workload = workload;
    this.settings = settings;
    this.metrics = metrics;
    this.progress = progress;
  }

  /** Returns this shard's partial report, and on shard 0 those of all others too. */
  public List<PartialReport> runLoad(Driver driver, Servers servers)
      throws IOException, InterruptedException {
    try (ClockSync clockSync = new ClockSync(settings.shard().count(), clock)) {
      Rendezvous rendezvous =
          settings.shard().count() == 1 ? null : createRendezvous(driver, clockSync);
      PartialReport report = runOwnLoad(driver, servers, clockSync, rendezvous);
      return rendezvous == null ? List.of(report) : rendezvous.gatherReports(report);
    }
  }

  /**
   * Returns what a run that ends early has measured, or null before its load. Any thread may call
   * it.
   */
  public @Nullable PartialReport createIncompleteReport(String cause) {
    StartedLoad started = startedLoad;
    if (started == null) {
      return null;
    }
    List<String> errors = new ArrayList<>(metrics.getErrors());
    errors.addFirst("the run ended early: " + cause);
    return createReport(started, started.load().getIncompleteCheck(), 0, errors, null);
  }

  private PartialReport runOwnLoad(
      Driver driver, Servers servers, ClockSync clockSync, @Nullable Rendezvous rendezvous)
      throws IOException, InterruptedException {
    GeneratorMonitor generatorMonitor =
        new GeneratorMonitor(driver::getOpenClientCount, servers.isProxyPort());
    FaultInjector injector = servers.injector();
    try (Load load = new Load(workload, settings, driver, clock, metrics)) {
      double openSeconds = (double) load.openFollows().toMillis() / 1000;
      progress.accept(
          String.format(
              Locale.ROOT,
              "opened %,d follows in %.2f s",
              metrics.getCount(Counter.FOLLOWS_OPENED),
              openSeconds));
      generatorMonitor.takeSample();
      clock.setStartNanos(
          rendezvous == null ? System.nanoTime() + START_DELAY_NANOS : rendezvous.agreeOnStart());
      StartedLoad started =
          new StartedLoad(
              load,
              driver,
              servers,
              generatorMonitor,
              clockSync,
              openSeconds,
              clock.getStartEpochMillis());
      startedLoad = started;
      runPhases(load, driver, servers, generatorMonitor);
      double drainSeconds =
          clock.getSeconds() - (double) workload.getDurationMicros() / Workload.MICROS_PER_SECOND;
      if (rendezvous != null) {
        rendezvous.awaitDrained();
      }
      load.drainFollows();
      progress.accept("comparing acknowledged, delivered and stored records");
      PartialReport.CheckResult check = load.verify();
      if (injector != null) {
        injector.reportExitedNodes();
      }
      return createReport(
          started, check, drainSeconds, metrics.getErrors(), getClusterState(servers.admin()));
    }
  }

  private PartialReport createReport(
      StartedLoad started,
      PartialReport.CheckResult check,
      double drainSeconds,
      List<String> errors,
      PartialReport.@Nullable ClusterState clusterState) {
    Servers servers = started.servers();
    List<PartialReport.FaultEvent> faults = new ArrayList<>(started.load().getCrashEvents());
    if (servers.injector() != null) {
      faults.addAll(servers.injector().getEvents());
    }
    faults.sort(Comparator.comparingDouble(PartialReport.FaultEvent::atS));
    return new PartialReport(
        started.load().getRunIdentity(),
        settings.shard().index(),
        metrics.summarizeWindows(clock.getMicros()),
        metrics.getCounts(),
        check,
        new PartialReport.Generator(
            started.startEpochMillis(),
            started.clockSync().getErrorMillis(),
            started.openSeconds(),
            drainSeconds,
            started.monitor().getConnectionsPerClientMax(),
            started.driver().getRetryCounts(),
            started.monitor().getLog()),
        faults,
        errors,
        servers.monitor() == null ? null : servers.monitor().getLog(),
        clusterState);
  }

  private PartialReport.@Nullable ClusterState getClusterState(@Nullable ClusterAdmin admin)
      throws InterruptedException {
    try {
      return admin == null ? null : admin.getState(STATUS_TIMEOUT);
    } catch (IOException e) {
      progress.accept("the report has no cluster state: " + e.getMessage());
      return null;
    }
  }

  private Rendezvous createRendezvous(Driver driver, ClockSync clockSync)
      throws IOException, InterruptedException {
    Shard shard = settings.shard();
    progress.accept("shard " + shard.index() + " starts once all " + shard.count() + " are ready");
    String clockAddress =
        shard.index() == 0 ? clockSync.startServer(driver.findLocalAddress()) : "";
    ControlChannel channel =
        new ControlChannel(
            driver.createClient(false), shard, settings.streamPrefix(), clockAddress);
    return new Rendezvous(channel, clockSync, shard, workload);
  }

  /** Runs the phases and the faults until they have drained. */
  private void runPhases(
      Load load, Driver driver, Servers servers, GeneratorMonitor generatorMonitor)
      throws InterruptedException {
    FaultInjector injector = servers.injector();
    List<RunMonitor.Sampler> samplers = new ArrayList<>();
    if (servers.monitor() != null) {
      samplers.add(servers.monitor()::takeSample);
    }
    samplers.add(generatorMonitor::takeSample);

    try (RunMonitor monitor = new RunMonitor(workload, clock, metrics, driver, progress)) {
      if (injector != null) {
        samplers.add(injector::reportExitedNodes);
        samplers.add(injector::deleteQuarantinedData);
        injector.start(workload, clock);
      }
      monitor.start(samplers, load::getViolationCount);
      load.start();
      if (injector != null) {
        injector.awaitFaults();
      }
      load.drain();
    }
  }
}
