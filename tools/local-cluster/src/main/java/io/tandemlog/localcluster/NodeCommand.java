package io.tandemlog.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command line that runs a node's JVM with its share of the machine. */
final class NodeCommand {
  static final String MAIN_CLASS = "io.tandemlog.cli.TandemCommand";

  /** The rest is left to the load generator and the page cache. */
  private static final double CLUSTER_MEMORY_SHARE = 0.75;

  private static final long MIN_NODE_MEMORY_BYTES = 192 << 20;

  /** Below this, huge pages and the optimizing compiler's code cache cost too much memory. */
  private static final long SMALL_NODE_MEMORY_BYTES = 1 << 30;

  /** Above this, profiling and the optimizing compiler take more CPU time than they save. */
  private static final int MAX_OPTIMIZED_NODES_PER_CPU = 2;

  private NodeCommand() {}

  /** Returns the command up to the options that differ between nodes. */
  static List<String> createPrefix(LocalClusterOptions options, int nodeIndex) throws IOException {
    // In its own session, a node receives no signal from the caller's terminal or process group.
    List<String> command = new ArrayList<>(List.of("setsid"));
    int cpuCount = Math.max(1, Runtime.getRuntime().availableProcessors() / options.nodeCount);
    if (options.cpus != null) {
      CpuList share =
          options.processorCount > 0
              ? options.cpus
              : options.cpus.getShare(nodeIndex, options.nodeCount);
      command.addAll(List.of("taskset", "--cpu-list", share.toString()));
      cpuCount = share.cpus().size();
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readServerJvmOptions());
    command.add(
        "-XX:ActiveProcessorCount="
            + (options.processorCount > 0 ? options.processorCount : cpuCount));
    long memoryBytes = getNodeMemoryBytes(options.nodeCount);
    command.add("-XX:MaxRAM=" + memoryBytes);
    if (memoryBytes < SMALL_NODE_MEMORY_BYTES) {
      command.addAll(
          List.of(
              "-XX:-UseTransparentHugePages",
              "-XX:-AlwaysPreTouch",
              "-XX:ReservedCodeCacheSize=64m"));
    }
    int availableCpuCount =
        options.cpus != null
            ? options.cpus.cpus().size()
            : Runtime.getRuntime().availableProcessors();
    if (options.nodeCount > MAX_OPTIMIZED_NODES_PER_CPU * availableCpuCount) {
      command.add("-XX:TieredStopAtLevel=1");
    }
    command.addAll(options.jvmOptions);
    String userOptions = System.getenv().getOrDefault("TANDEM_JAVA_OPTS", "").strip();
    if (!userOptions.isEmpty()) {
      command.addAll(List.of(userOptions.split("\\s+", -1)));
    }
    String classPath =
        System.getProperty("tandem.server.class.path", System.getProperty("java.class.path"));
    command.addAll(List.of("-cp", classPath, MAIN_CLASS, "server"));
    // Each warm-up needs about one processor.
    if (options.nodeCount > availableCpuCount) {
      command.add("--no-warm-up");
    }
    return command;
  }

  private static long getNodeMemoryBytes(int nodeCount) {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.max(
        MIN_NODE_MEMORY_BYTES, (long) (machineBytes * CLUSTER_MEMORY_SHARE) / nodeCount);
  }

  private static List<String> readServerJvmOptions() throws IOException {
    try (InputStream input = NodeCommand.class.getResourceAsStream("server-jvm.options")) {
      return new String(requireNonNull(input).readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }
}
