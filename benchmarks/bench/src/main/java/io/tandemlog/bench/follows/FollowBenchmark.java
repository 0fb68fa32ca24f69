package io.tandemlog.bench.follows;

import io.tandemlog.bench.fault.DisposableCluster;
import io.tandemlog.bench.resources.ProcessFiles;
import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.localcluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the streams, restarts the nodes, and runs each scenario with each follow count.
 *
 * <p>The restart empties the stream caches. A cached stream would hide the leader's share of a
 * follow.
 */
public final class FollowBenchmark {
  private static final int RECORDS_PER_STREAM = 2;
  private static final int RECORD_BYTES = 200;
  private static final int BACKLOG_RECORD_BYTES = 8 << 10;
  private static final int WARMUP_FOLLOW_COUNT = 10_000;
  private static final int TIMING_ROUND_COUNT = 5;
  private static final int PROBE_STREAM_COUNT = 100;
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration IDLE_SAMPLE = Duration.ofSeconds(5);
  private static final FollowOptions FROM_START = FollowOptions.from(Position.offset(0));
  private static final FollowOptions FROM_TAIL = FollowOptions.from(Position.tail());

  /** By default a full collection leaves up to 5% of dead space, which a histogram counts. */
  private static final List<String> JVM_OPTIONS =
      List.of("-XX:NativeMemoryTracking=summary", "-XX:MarkSweepDeadRatio=0");

  /** With the default timeouts, the pause of one node's measurement would start a failover. */
  private static final List<String> SERVER_ARGUMENTS =
      List.of(
          "--checkpoint-interval=" + CHECKPOINT_INTERVAL.toSeconds() + "s",
          "--peer-timeout=20s",
          "--silence-timeout=20s",
          "--disk-timeout=20s");

  private final LocalCluster nodes;
  private final Consumer<ObjectNode> output;
  private final Consumer<String> progress;

  /** What is measured. */
  public enum Scenario {
    /** Memory and idle CPU with follows at the tail. */
    LIVE,
    /** Memory with follows that took their stream's first record and ask for no more. */
    STALLED,
    /** Memory after follows were closed at their first record, with more in transit. */
    CANCELLED,
    /** The time to open follows at the tail, and to resume them on the same node and on another. */
    TIMING
  }

  /** {@code backlogBytes} is spread over the streams of the lowest follow count. */
  public record Settings(List<Integer> followCounts, List<Scenario> scenarios, long backlogBytes) {}

  private record Sample(List<ProcessMemory> nodes, ProcessMemory client) {
    ProcessMemory sumNodes() {
      return nodes.stream().reduce(ProcessMemory::add).orElseThrow();
    }
  }

  private FollowBenchmark(
      LocalCluster nodes, Consumer<ObjectNode> output, Consumer<String> progress) {
    this.nodes = nodes;
    this.output = output;
    this.progress = progress;
  }

  /** Runs on a new cluster, and passes each result to {@code output} as soon as it is known. */
  public static void runOnNewCluster(
      Settings settings,
      DisposableCluster.Settings clusterSettings,
      Consumer<ObjectNode> output,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    try (DisposableCluster cluster =
        new DisposableCluster(
            clusterSettings,
            DisposableCluster.ProxyMode.NONE,
            progress,
            options -> options.jvmOptions(JVM_OPTIONS).serverArguments(SERVER_ARGUMENTS))) {
      cluster.getNodes().start();
      new FollowBenchmark(cluster.getNodes(), output, progress).runScenarios(settings);
    }
  }

  static double getSecondsSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 1000.0;
  }

  private void runScenarios(Settings settings) throws IOException, InterruptedException {
    prepareStreams(settings);
    int warmupCount = Math.min(WARMUP_FOLLOW_COUNT, Collections.max(settings.followCounts));
    try (FollowGroup group = new FollowGroup(configureClient(), warmupCount)) {
      group.cancelDuringDelivery(FROM_START);
      group.openAll(FROM_TAIL);
      checkLiveDelivery(group);
    }
    for (Scenario scenario : settings.scenarios) {
      for (int followCount : settings.followCounts) {
        String name = scenario.name().toLowerCase(Locale.ROOT);
        progress.accept("%s: %d follows".formatted(name, followCount));
        long startNanos = System.nanoTime();
        ObjectNode result = createResult(name).put("follows", followCount);
        if (scenario == Scenario.TIMING) {
          measureTimes(followCount, result);
        } else {
          measureMemory(scenario, followCount, result);
        }
        output.accept(result.put("duration_s", getSecondsSince(startNanos)));
      }
    }
  }

  private void prepareStreams(Settings settings) throws IOException, InterruptedException {
    int streamCount = Collections.max(settings.followCounts);
    int backlogStreamCount = Collections.min(settings.followCounts);
    long backlogRecordCount =
        Math.ceilDiv(settings.backlogBytes, (long) backlogStreamCount * BACKLOG_RECORD_BYTES);
    progress.accept("writing %d streams".formatted(streamCount));
    try (TandemClient client = configureClient().connect()) {
      StreamData.appendRecords(client, streamCount, RECORDS_PER_STREAM, RECORD_BYTES);
      StreamData.appendRecords(
          client, backlogStreamCount, backlogRecordCount, BACKLOG_RECORD_BYTES);
    }
    Thread.sleep(CHECKPOINT_INTERVAL.multipliedBy(2));
    for (int i = 0; i < nodes.getNodeCount(); i++) {
      nodes.killNode(i);
    }
    long startNanos = System.nanoTime();
    nodes.start();
    output.accept(
        createResult("restart")
            .put("streams", streamCount)
            .put("name_bytes", StreamData.NAME_BYTES)
            .put("backlog_bytes", backlogRecordCount * backlogStreamCount * BACKLOG_RECORD_BYTES)
            .put("restart_s", getSecondsSince(startNanos)));
  }

  private void measureMemory(Scenario scenario, int followCount, ObjectNode result)
      throws IOException, InterruptedException {
    try (FollowGroup group = new FollowGroup(configureClient(), followCount)) {
      Sample before = takeSample();
      if (scenario == Scenario.CANCELLED) {
        group.cancelDuringDelivery(FROM_START);
        addGrowth(
            result.putObject("remaining_bytes_per_follow"), before, takeSample(), followCount);
        // A connection that had lost credit would stall here.
        group.openAll(FROM_START.withManualDemand(1));
        group.awaitRecords(followCount);
        return;
      }
      boolean isLive = scenario == Scenario.LIVE;
      group.openAll(isLive ? FROM_TAIL : FROM_START.withManualDemand(1));
      group.awaitRecords(isLive ? 0 : followCount);
      Sample during = takeSample();
      addGrowth(result.putObject("bytes_per_follow"), before, during, followCount);
      ArrayNode totals = result.putArray("nodes");
      during.nodes.forEach(
          node ->
              totals
                  .addObject()
                  .put("heap_bytes", node.heapBytes())
                  .put("direct_bytes", node.directBytes())
                  .put("rss_bytes", node.rssBytes()));
      if (isLive) {
        result.put("idle_cores", measureIdleCores());
        checkLiveDelivery(group);
      }
      group.closeAll();
      addGrowth(result.putObject("remaining_bytes_per_follow"), before, takeSample(), followCount);
    }
  }

  private void checkLiveDelivery(FollowGroup group) throws IOException, InterruptedException {
    int streamCount = Math.min(PROBE_STREAM_COUNT, group.getFollowCount());
    try (TandemClient client = configureClient().connect()) {
      StreamData.appendRecords(client, streamCount, 1, RECORD_BYTES);
    }
    group.awaitRecords(streamCount);
  }

  private void measureTimes(int followCount, ObjectNode result)
      throws IOException, InterruptedException {
    for (int round = 0; round < TIMING_ROUND_COUNT; round++) {
      ClientBuilder pinned =
          configureClient()
              .servers(nodes.getAddress(round % nodes.getNodeCount()))
              .pinGateway(true);
      measureRound(pinned, followCount, result, "resume_on_same_node_s");
      measureRound(configureClient(), followCount, result, "resume_on_other_node_s");
    }
  }

  private static void measureRound(
      ClientBuilder builder, int followCount, ObjectNode result, String resumeField)
      throws IOException, InterruptedException {
    try (FollowGroup group = new FollowGroup(builder, followCount)) {
      result.withArrayProperty("open_s").add(group.openAll(FROM_TAIL));
      result.withArrayProperty(resumeField).add(group.resumeAll());
      group.closeAll();
    }
  }

  private double measureIdleCores() throws IOException, InterruptedException {
    double startCpuSeconds = readCpuSeconds();
    long startNanos = System.nanoTime();
    Thread.sleep(IDLE_SAMPLE);
    return Math.round(1000 * (readCpuSeconds() - startCpuSeconds) / getSecondsSince(startNanos))
        / 1000.0;
  }

  private double readCpuSeconds() throws IOException {
    double total = 0;
    for (int i = 0; i < nodes.getNodeCount(); i++) {
      total += ProcessFiles.readCpuSeconds(getPid(i));
    }
    return total;
  }

  private Sample takeSample() throws IOException, InterruptedException {
    // Cancelled fetches and subscriptions end at the leaders after the client has seen them end.
    Thread.sleep(CHECKPOINT_INTERVAL);
    List<ProcessMemory> nodeMemory = new ArrayList<>();
    for (int i = 0; i < nodes.getNodeCount(); i++) {
      nodeMemory.add(ProcessMemory.measureProcess(getPid(i)));
    }
    return new Sample(nodeMemory, ProcessMemory.measureProcess(ProcessHandle.current().pid()));
  }

  private long getPid(int nodeIndex) throws IOException {
    return nodes
        .getPid(nodeIndex)
        .orElseThrow(
            () ->
                new IOException(
                    "node " + nodeIndex + " has exited; see its log with --keep-files"));
  }

  private static void addGrowth(ObjectNode result, Sample before, Sample after, int followCount) {
    addGrowth(result, "server", before.sumNodes(), after.sumNodes(), followCount);
    addGrowth(result, "client", before.client, after.client, followCount);
  }

  private static void addGrowth(
      ObjectNode result,
      String prefix,
      ProcessMemory before,
      ProcessMemory after,
      int followCount) {
    result.put(
        prefix + "_heap",
        Math.round((double) (after.heapBytes() - before.heapBytes()) / followCount));
    result.put(
        prefix + "_direct",
        Math.round((double) (after.directBytes() - before.directBytes()) / followCount));
  }

  private static ObjectNode createResult(String scenario) {
    return JsonNodeFactory.instance.objectNode().put("scenario", scenario);
  }

  /** A full collection pauses a gateway, which must not make its client move. */
  private ClientBuilder configureClient() {
    return TandemClient.builder()
        .servers(nodes.getAddresses())
        .silenceTimeout(Duration.ofSeconds(30))
        .commitTimeout(Duration.ofMinutes(5));
  }
}
