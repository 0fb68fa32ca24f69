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
    Rendezvous rendezvous = settings.shard().count() == 1 ? null : createRendezvous(driver);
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
      long startEpochMillis = clock.getStartEpochMillis();
      List<PartialReport.FaultEvent> faults = runPhases(load, driver, servers, generatorMonitor);
      double drainSeconds =
          clock.getSeconds() - (double) workload.getDurationMicros() / Workload.MICROS_PER_SECOND;
      double clockErrorMillis = rendezvous == null ? 0 : rendezvous.awaitDrained();
      load.drainFollows();
      progress.accept("comparing acknowledged, delivered and stored records");
      PartialReport.CheckResult check = load.verify();
      if (injector != null) {
        injector.reportExitedNodes();
      }
      PartialReport report =
          new PartialReport(
              load.getRunIdentity(),
              settings.shard().index(),
              metrics.summarizeWindows(),
              metrics.getCounts(),
              check,
              new PartialReport.Generator(
                  startEpochMillis,
                  clockErrorMillis,
                  openSeconds,
                  drainSeconds,
                  generatorMonitor.getConnectionsPerClientMax(),
                  driver.getRetryCounts(),
                  generatorMonitor.getLog()),
              faults,
              metrics.getErrors(),
              servers.monitor() == null ? null : servers.monitor().getLog(),
              getClusterState(servers.admin()));
      return rendezvous == null ? List.of(report) : rendezvous.gatherReports(report);
    }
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

  private Rendezvous createRendezvous(Driver driver) throws IOException, InterruptedException {
    Shard shard = settings.shard();
    progress.accept("shard " + shard.index() + " starts once all " + shard.count() + " are ready");
    ControlChannel channel =
        new ControlChannel(driver.createClient(false), shard, settings.streamPrefix());
    return new Rendezvous(channel, shard, workload);
  }

  /** Runs the phases and the faults until they have drained, and returns the faults. */
  private List<PartialReport.FaultEvent> runPhases(
      Load load, Driver driver, Servers servers, GeneratorMonitor generatorMonitor)
      throws InterruptedException {
    FaultInjector injector = servers.injector();
    List<RunMonitor.Sampler> samplers = new ArrayList<>();
    if (servers.monitor() != null) {
      samplers.add(servers.monitor()::takeSample);
    }
    samplers.add(generatorMonitor::takeSample);
    List<PartialReport.FaultEvent> faults = new ArrayList<>();
    try (RunMonitor monitor = new RunMonitor(workload, clock, metrics, driver, progress)) {
      if (injector != null) {
        samplers.add(injector::reportExitedNodes);
        samplers.add(injector::deleteQuarantinedData);
        injector.start(workload, clock);
      }
      monitor.start(samplers, load::getViolationCount);
      load.start();
      if (injector != null) {
        faults.addAll(injector.awaitFaults());
      }
      load.drain();
    }
    faults.addAll(load.getCrashEvents());
    faults.sort(Comparator.comparingDouble(PartialReport.FaultEvent::atS));
    return faults;
  }
}
