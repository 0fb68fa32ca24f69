package io.tandemlog.comparison.kafka;

import io.tandemlog.bench.load.LoadSettings;
import io.tandemlog.bench.load.Outage;
import io.tandemlog.bench.load.Shard;
import io.tandemlog.bench.report.Json;
import io.tandemlog.bench.report.Metrics;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.report.Report;
import io.tandemlog.bench.resources.ServerFinder;
import io.tandemlog.bench.resources.ServerMonitor;
import io.tandemlog.bench.resources.ServerProcess;
import io.tandemlog.bench.run.ShardRun;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.bench.workload.WorkloadParser;
import io.tandemlog.comparison.process.ServerProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The equivalent of {@code tandem bench} for Kafka. */
@Command(
    name = "kafka",
    description = "Run a workload against Kafka, check it, and print a JSON report.")
public final class KafkaCommand implements Callable<Integer> {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);
  private static final short REPLICA_COUNT = 3;
  private static final double MAX_WARMUP_RATE = 50_000;

  @Option(names = "--workload", required = true, description = "The workload file.")
  private Path workloadFile = Path.of("");

  @Option(names = "--rate", description = "Exchanges per second in the scored phases.")
  private @Nullable Double rate;

  @Option(
      names = "--warmup-seconds",
      description = "The minimum warmup. It replaces a shorter one in the workload.")
  private int warmupSeconds = 30;

  @Option(
      names = "--servers",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Use running brokers. Default: start 3 local ones.")
  private List<String> addresses = new ArrayList<>();

  @Option(names = "--base-port", description = "The first port of the local brokers.")
  private int basePort = 21_000;

  @Option(
      names = "--partial-report",
      description = "Write the input of 'tandem bench merge' to this file.")
  private @Nullable Path partialReportFile;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final BrokerOptions brokerOptions = new BrokerOptions();
  @Mixin private final ServerProcesses processes = new ServerProcesses();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Workload workload = WorkloadParser.parseWorkload(Files.readAllBytes(workloadFile));
    if (!workload.faults().isEmpty()) {
      throw new IllegalArgumentException(
          workloadFile + " has faults, which the Kafka driver does not support");
    }
    PartialReport part;
    try (processes) {
      ServerMonitor monitor = addresses.isEmpty() ? startBrokers() : findLocalBrokers();
      processes.pinLoad();
      part =
          runLoad(replaceWarmup(rate == null ? workload : workload.withScoredRate(rate)), monitor);
    }
    if (partialReportFile != null) {
      Files.writeString(partialReportFile, Json.MAPPER.writeValueAsString(part) + "\n");
    }
    Report report = new Report(List.of(part), List.of());
    System.out.println(report.formatJson());
    report.getProblems().forEach(System.err::println);
    return report.getProblems().isEmpty() ? 0 : 1;
  }

  private Workload replaceWarmup(Workload workload) {
    List<Workload.Phase> phases =
        new ArrayList<>(workload.phases().stream().filter(phase -> !phase.isWarmup()).toList());
    long warmupMicros = warmupSeconds * Workload.MICROS_PER_SECOND;
    long scoredMicros = phases.stream().mapToLong(Workload.Phase::durationMicros).sum();
    if (workload.getDurationMicros() - scoredMicros >= warmupMicros) {
      return workload;
    }
    double warmupRate = Math.min(phases.getFirst().ratePerSecond(), MAX_WARMUP_RATE);
    phases.addFirst(new Workload.Phase(warmupMicros, warmupRate, true, false));
    return new Workload(
        workload.name(),
        workload.seed(),
        workload.agents(),
        workload.transactions(),
        workload.observers(),
        phases,
        workload.faults());
  }

  private ServerMonitor startBrokers() throws IOException, InterruptedException {
    int count = ServerProcesses.NODE_COUNT;
    addresses =
        IntStream.range(0, count).mapToObj(index -> "127.0.0.1:" + (basePort + index)).toList();
    List<ServerProcess> brokers = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      brokers.add(
          new ServerProcess(
              brokerOptions.startBroker(processes, addresses, index, count).pid(),
              basePort + index,
              null));
    }
    return new ServerMonitor(() -> brokers);
  }

  /** Returns a monitor of the running brokers if all of them are on loopback. */
  private @Nullable ServerMonitor findLocalBrokers() {
    String prefix = "127.0.0.1:";
    if (!addresses.stream().allMatch(address -> address.startsWith(prefix))) {
      return null;
    }
    return new ServerMonitor(
        new ServerFinder(
            addresses.stream()
                .map(address -> Integer.parseInt(address.substring(prefix.length())))
                .toList()));
  }

  private PartialReport runLoad(Workload workload, @Nullable ServerMonitor monitor)
      throws IOException, InterruptedException, ExecutionException {
    String servers = String.join(",", addresses);
    String topic = "bench-" + UUID.randomUUID();
    try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", servers))) {
      createTopic(admin, topic);
      PartialReport part = runLoadOnTopic(workload, monitor, servers, topic);
      admin.deleteTopics(List.of(topic)).all().get();
      return part;
    }
  }

  private PartialReport runLoadOnTopic(
      Workload workload, @Nullable ServerMonitor monitor, String servers, String topic)
      throws IOException, InterruptedException {
    Metrics metrics = new Metrics(workload);
    // Kafka cannot read one key, so there is no second read.
    LoadSettings settings =
        new LoadSettings(
            Shard.SINGLE, "", List.of(), DRAIN_TIMEOUT, Duration.ZERO, false, new Outage());
    try (KafkaDriver driver = new KafkaDriver(servers, topic, clientOptions, metrics::addError)) {
      return new ShardRun(workload, settings, metrics, System.err::println)
          .runLoad(driver, new ShardRun.Servers(monitor, null, null, _ -> false))
          .getFirst();
    }
  }

  private void createTopic(Admin admin, String topic)
      throws IOException, InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    // Partitions are placed only on the brokers that have registered.
    while (admin.describeCluster().nodes().get().size() < addresses.size()) {
      if (System.nanoTime() - startNanos > DRAIN_TIMEOUT.toNanos()) {
        throw new IOException("not all of the brokers " + addresses + " have registered");
      }
      Thread.sleep(100);
    }
    admin
        .createTopics(
            List.of(
                new NewTopic(topic, clientOptions.partitionCount, REPLICA_COUNT)
                    .configs(clientOptions.getTopicSettings())))
        .all()
        .get();
  }
}
