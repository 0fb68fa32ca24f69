package io.tandemlog.bench.command;

import io.tandemlog.bench.driver.TandemDriver;
import io.tandemlog.bench.fault.DisposableCluster;
import io.tandemlog.bench.load.Shard;
import io.tandemlog.bench.report.Json;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.report.Report;
import io.tandemlog.bench.run.Benchmark;
import io.tandemlog.bench.run.CpuAffinity;
import io.tandemlog.bench.workload.Fault;
import io.tandemlog.bench.workload.RandomFaults;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.bench.workload.WorkloadParser;
import io.tandemlog.cli.admin.ByteSizes;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.CompressionOption;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.CredentialOptions;
import io.tandemlog.cli.io.DurationConverter;
import io.tandemlog.client.TandemClient;
import io.tandemlog.localcluster.ClientCredentials;
import io.tandemlog.localcluster.CpuList;
import io.tandemlog.localcluster.LocalClusterOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench} command. */
@Command(
    name = "bench",
    description = {
      "Run a workload, check every record, and print a JSON report.",
      "Exits 1 if the check finds a violation. docs/reference/benchmark.md describes the fields."
    },
    subcommands = {
      FollowsCommand.class,
      MergeCommand.class,
      SampleCommand.class,
      SenderCommand.class
    },
    footer = "%nExample:%n  tandem bench --workload workloads/peak.json --nodes 3 --rate 50000")
public final class BenchCommand implements Callable<Integer> {
  private static final int MAX_WORKLOAD_BYTES = 16 << 20;
  private static final Duration REREAD_DURATION = Duration.ofSeconds(10);
  private static final Duration FAULT_REREAD_DURATION = Duration.ofSeconds(60);

  private final Console console;

  @Option(names = "--workload", paramLabel = "FILE", description = "The workload file. Required.")
  private @Nullable Path workloadFile;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Start a local cluster of N nodes, and remove it afterwards.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT[,...]",
      description = "Use a running cluster instead. Default without --nodes: TANDEM_SERVERS.")
  private @Nullable String servers;

  @Option(
      names = "--server-cpus",
      paramLabel = "LIST",
      description = "CPUs to split among the nodes, such as 0-11.")
  private @Nullable String serverCpus;

  @Option(
      names = "--client-cpus",
      paramLabel = "LIST",
      description = "CPUs for the load, such as 12-31.")
  private @Nullable String clientCpus;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where to create the cluster's directory. Default: the temporary directory.")
  private @Nullable Path directory;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Exchanges per second in the scored phases.")
  private @Nullable Double rate;

  @Mixin private final CompressionOption compression = new CompressionOption();
  @Mixin private final ReportOutput output = new ReportOutput();

  @Option(
      names = "--random-faults",
      paramLabel = "SEED",
      description = "Add random node faults, one every 10 to 20 seconds.")
  private @Nullable Long faultSeed;

  @Option(
      names = "--retention",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description =
          "A size retention for one replica, such as 2GiB. Default: only if the disk is too small.")
  private long retentionBytes;

  @Option(names = "--keep-files", description = "Keep the local cluster's data and logs.")
  private boolean keepsFiles;

  @Option(names = "--tls", description = "Use TLS for every connection of the local cluster.")
  private boolean usesTls;

  @Option(
      names = "--reread",
      paramLabel = "DURATION",
      converter = DurationConverter.SecondsByDefault.class,
      description =
          "How long to read streams again after the load. Default: 10 s, or 60 s with faults.")
  private @Nullable Duration rereadDuration;

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.SecondsByDefault.class,
      description =
          "How long to submit a backlog after the last phase, and to wait without progress. Default: 60 s.")
  private Duration drainTimeout = Duration.ofSeconds(60);

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description =
          "Generate part I (from 0) of a load that N machines share. Shard 0 prints the report.")
  private @Nullable String shardText;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description =
          "The prefix of the stream names with --servers: new for each run, and the same for all shards. Default: random.")
  private @Nullable String runId;

  @Option(
      names = "--node-processors",
      paramLabel = "N",
      description = "The nodes share their CPUs, and each is configured for N processors.")
  private int processorCount;

  @Option(
      names = "--outage-nodes",
      paramLabel = "ADDRESS",
      split = ",",
      description = "With --servers: nodes that will fail together, for the unaffected_* fields.")
  private Set<String> outageAddresses = new HashSet<>();

  private final AtomicReference<@Nullable Benchmark> unreportedRun = new AtomicReference<>();

  @Option(
      names = "--partial-report",
      paramLabel = "FILE",
      description = "Write the input of 'bench merge' to FILE. Shard 0 writes that of all shards.")
  private @Nullable Path partialReportFile;

  @Mixin private final BasePortOption portOption = new BasePortOption();

  @Mixin private final CredentialOptions credentialOptions = new CredentialOptions();

  BenchCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = readWorkload();
    output.checkWritable();
    ReportOutput.checkWritable("--partial-report", partialReportFile);
    Thread shutdownHook =
        new Thread(() -> writeIncompleteReport("the process was told to stop"), "bench-report");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    List<PartialReport> parts;
    try {
      parts =
          nodeCount == null
              ? runOnServers(workload)
              : List.of(runOnNewCluster(workload, nodeCount));
    } catch (IOException | RuntimeException e) {
      writeIncompleteReport(String.valueOf(e.getMessage()));
      throw e;
    }
    return unreportedRun.getAndSet(null) == null ? ExitCode.SOFTWARE : writeReport(parts);
  }

  private synchronized void writeIncompleteReport(String cause) {
    Benchmark benchmark = unreportedRun.getAndSet(null);
    PartialReport report = benchmark == null ? null : benchmark.createIncompleteReport(cause);
    try {
      if (report != null) {
        writeReport(List.of(report));
      }
    } catch (IOException e) {
      console.printNotice("cannot write the report: " + e.getMessage());
    }
  }

  /** Writes the report and the partial reports, and returns the exit code. */
  private synchronized int writeReport(List<PartialReport> parts) throws IOException {
    if (partialReportFile != null) {
      Files.write(partialReportFile, parts.stream().map(Json.MAPPER::writeValueAsString).toList());
    }
    PartialReport own = parts.getFirst();
    if (own.shardIndex() == 0) {
      return output.printReport(new Report(parts, List.of()), console);
    }
    List<String> problems =
        Stream.concat(own.check().examples().stream(), own.errors().stream()).toList();
    problems.forEach(console::printNotice);
    console.printNotice("shard " + own.shardIndex() + " has finished; shard 0 prints the report");
    return problems.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private Workload readWorkload() {
    if (workloadFile == null) {
      throw new BadInputException("missing option --workload FILE");
    }
    checkUsage(
        rate == null || (rate > 0 && rate <= WorkloadParser.MAX_RATE_PER_SECOND),
        "--rate is " + rate + "; expected more than 0 and at most 100000000");
    try (InputStream input = console.openInput(workloadFile)) {
      Workload workload = WorkloadParser.parseWorkload(input.readNBytes(MAX_WORKLOAD_BYTES));
      return rate == null ? workload : workload.withScoredRate(rate);
    } catch (IllegalArgumentException | IOException e) {
      throw new BadInputException(workloadFile + ": " + e.getMessage());
    }
  }

  private PartialReport runOnNewCluster(Workload fileWorkload, int count)
      throws IOException, InterruptedException {
    checkUsage(
        servers == null && shardText == null && runId == null && outageAddresses.isEmpty(),
        "--nodes excludes --servers, --shard, --run-id and --outage-nodes");
    checkUsage(
        count >= 1 && count <= LocalClusterOptions.MAX_NODE_COUNT,
        "--nodes is " + count + "; expected 1 to " + LocalClusterOptions.MAX_NODE_COUNT);
    checkUsage(
        processorCount >= 0,
        "--node-processors is " + processorCount + "; expected a positive count");
    for (Fault fault : fileWorkload.faults()) {
      checkUsage(
          fault.action() == Fault.Action.CRASH_CLIENT || fault.count() <= count,
          "a fault has count " + fault.count() + ", which exceeds --nodes " + count);
    }
    Workload workload =
        faultSeed == null
            ? fileWorkload
            : RandomFaults.addRandomFaults(fileWorkload, faultSeed, count);
    CpuList nodeCpus = parseCpus(serverCpus);
    CpuList loadCpus = parseCpus(clientCpus);
    if (nodeCpus == null && loadCpus != null) {
      // The nodes would otherwise inherit the CPUs of the load.
      nodeCpus = CpuAffinity.getComplement(CpuAffinity.getAllowedCpus(), loadCpus);
    }
    return prepareBenchmark(workload)
        .runOnNewCluster(
            new DisposableCluster.Settings(
                count,
                directory,
                nodeCpus,
                processorCount,
                portOption.getBasePort(count),
                keepsFiles,
                usesTls),
            retentionBytes);
  }

  private List<PartialReport> runOnServers(Workload workload)
      throws IOException, InterruptedException {
    String addresses = servers != null ? servers : System.getenv("TANDEM_SERVERS");
    if (addresses == null) {
      throw new BadInputException("missing option --nodes N or --servers HOST:PORT");
    }
    ClientCredentials credentials = credentialOptions.readCredentials();
    BadInputException.checkInput(
        () ->
            credentials
                .configureBuilder(TandemClient.builder())
                .servers(addresses)
                .validateSettings());
    checkUsage(!usesTls, "--tls needs --nodes; with --servers, give --tls-ca");
    checkUsage(
        processorCount == 0
            && serverCpus == null
            && faultSeed == null
            && retentionBytes == 0
            && !keepsFiles,
        "--server-cpus, --node-processors, --random-faults, --retention and --keep-files need --nodes");
    checkUsage(
        workload.faults().stream().allMatch(fault -> fault.action() == Fault.Action.CRASH_CLIENT),
        "the workload has node faults, which need --nodes");
    String text = shardText;
    Shard shard =
        text == null ? Shard.SINGLE : BadInputException.checkInput(() -> Shard.parse(text));
    checkUsage(
        shard.count() <= workload.agents().clientCount(),
        "--shard " + text + " has more shards than the workload has clients");
    checkUsage(
        shard.count() == 1 || runId != null, "--shard needs the same --run-id on every machine");
    String id =
        runId != null ? runId : "bench-" + HexFormat.of().toHexDigits(new Random().nextInt());
    checkUsage(
        id.matches("[\\w.-]{1,100}"), "--run-id must be 1 to 100 letters, digits, '_', '.' or '-'");

    TandemDriver.Endpoints endpoints =
        new TandemDriver.Endpoints(List.of(addresses.split(",", -1)), credentials, false);
    return prepareBenchmark(workload).runOnServers(endpoints, shard, id + "/", outageAddresses);
  }

  private Benchmark prepareBenchmark(Workload workload) throws IOException, InterruptedException {
    CpuList loadCpus = parseCpus(clientCpus);
    if (loadCpus != null) {
      CpuAffinity.pinProcess(loadCpus);
    }
    Duration defaultReread = workload.faults().isEmpty() ? REREAD_DURATION : FAULT_REREAD_DURATION;
    Benchmark benchmark =
        new Benchmark(
            workload,
            drainTimeout,
            Objects.requireNonNullElse(rereadDuration, defaultReread),
            compression::configureBuilder,
            console::printNotice);
    unreportedRun.set(benchmark);
    return benchmark;
  }

  static @Nullable CpuList parseCpus(@Nullable String text) {
    return text == null ? null : BadInputException.checkInput(() -> CpuList.parse(text));
  }

  private static void checkUsage(boolean isValid, String message) {
    if (!isValid) {
      throw new BadInputException(message);
    }
  }
}
