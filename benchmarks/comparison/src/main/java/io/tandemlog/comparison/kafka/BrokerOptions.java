package io.tandemlog.comparison.kafka;

import io.tandemlog.comparison.process.ServerProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** Configures and starts brokers, each of which is also a KRaft controller if among the first 3. */
final class BrokerOptions {
  private static final String CLUSTER_ID = "dGFuZGVtLWNvbXBhcmlzbw";
  private static final int CONTROLLER_PORT_OFFSET = 100;

  @Option(names = "--fsync", description = "Brokers sync each append before they acknowledge it.")
  private boolean isSyncing;

  @Option(
      names = "--broker-setting",
      paramLabel = "KEY=VALUE",
      description = "Overrides a broker setting.")
  private Map<String, String> overrides = new HashMap<>();

  @Option(names = "--broker-heap", description = "The heap of each broker.")
  private String heapSize = "4g";

  @Option(names = "--transaction-version", description = "Kafka's transaction.version feature.")
  private int transactionVersion = 1;

  /** Formats the storage of broker {@code index} of {@code addresses}, and starts it. */
  Process startBroker(
      ServerProcesses processes, List<String> addresses, int index, int localBrokerCount)
      throws IOException, InterruptedException {
    Path settingsFile = processes.getDirectory().resolve("broker-" + index + ".properties");
    Map<String, String> settings =
        createSettings(addresses, index, processes.getDirectory().resolve("broker-" + index));
    Files.write(
        settingsFile,
        settings.entrySet().stream().map(each -> each.getKey() + "=" + each.getValue()).toList());
    String logOption = "-Dorg.slf4j.simpleLogger.defaultLogLevel=error";
    int shareIndex = index % localBrokerCount;
    int exitCode =
        processes
            .startJvm(
                shareIndex,
                localBrokerCount,
                List.of(
                    logOption,
                    "-XX:TieredStopAtLevel=1",
                    "kafka.tools.StorageTool",
                    "format",
                    "--cluster-id",
                    CLUSTER_ID,
                    "--config",
                    settingsFile.toString(),
                    "--feature",
                    "transaction.version=" + transactionVersion))
            .waitFor();
    if (exitCode != 0) {
      throw new IOException("formatting broker " + index + " exited with code " + exitCode);
    }
    return processes.startJvm(
        shareIndex,
        localBrokerCount,
        List.of(
            logOption,
            "-Xms" + heapSize,
            "-Xmx" + heapSize,
            "-XX:+UseParallelGC",
            // A broker handles few, large requests, which reach the default thresholds after
            // minutes.
            "-XX:CompileThresholdScaling=0.1",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages",
            "-XX:+PerfDisableSharedMem",
            "--sun-misc-unsafe-memory-access=allow",
            "kafka.Kafka",
            settingsFile.toString()));
  }

  private Map<String, String> createSettings(
      List<String> addresses, int index, Path dataDirectory) {
    int controllerCount = Math.min(ServerProcesses.NODE_COUNT, addresses.size());
    boolean isController = index < controllerCount;
    String address = addresses.get(index);
    Map<String, String> settings = new LinkedHashMap<>();
    settings.put("node.id", Integer.toString(index));
    settings.put("process.roles", isController ? "broker,controller" : "broker");
    settings.put(
        "listeners",
        "PLAINTEXT://"
            + address
            + (isController ? ",CONTROLLER://" + getControllerAddress(address) : ""));
    settings.put("controller.listener.names", "CONTROLLER");
    settings.put(
        "controller.quorum.voters",
        IntStream.range(0, controllerCount)
            .mapToObj(each -> each + "@" + getControllerAddress(addresses.get(each)))
            .collect(Collectors.joining(",")));
    settings.put("log.dirs", dataDirectory.toString());
    settings.put("min.insync.replicas", "2");
    settings.put("log.segment.delete.delay.ms", "0");
    settings.put("message.max.bytes", "33554432");
    settings.put("replica.fetch.max.bytes", "33554432");
    settings.put("socket.send.buffer.bytes", "-1");
    settings.put("socket.receive.buffer.bytes", "-1");
    settings.put("replica.socket.receive.buffer.bytes", "-1");
    settings.put("transaction.partition.verification.enable", "false");
    settings.put("transaction.state.log.num.partitions", isSyncing ? "1" : "3");
    settings.put("num.replica.fetchers", isSyncing ? "16" : "2");
    if (isSyncing) {
      settings.put("log.flush.interval.messages", "1");
    }
    settings.putAll(overrides);
    return settings;
  }

  private static String getControllerAddress(String address) {
    int portIndex = address.lastIndexOf(':') + 1;
    return address.substring(0, portIndex)
        + (Integer.parseInt(address.substring(portIndex)) + CONTROLLER_PORT_OFFSET);
  }
}
