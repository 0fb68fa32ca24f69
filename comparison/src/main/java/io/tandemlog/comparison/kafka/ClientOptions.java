package io.tandemlog.comparison.kafka;

import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** How exchanges are mapped to Kafka's partitions and transactions. */
final class ClientOptions {
  @Option(names = "--partitions", description = "The topic's partitions, each with one consumer.")
  int partitionCount = 3;

  @Option(
      names = "--producer-groups",
      description = "Groups of producers. A client always uses the same group.")
  int groupCount = 1;

  @Option(
      names = "--rotation",
      description = "Producers per group. One fills a transaction while the others commit.")
  int rotationSize = 3;

  @Option(
      names = "--commit-interval-ms",
      description = "The minimum time for which a transaction takes exchanges.")
  int commitIntervalMillis = 20;

  @Option(names = "--batch-bytes", description = "The producers' batch.size.")
  int batchBytes = 8 << 20;

  @Option(
      names = "--producer-setting",
      paramLabel = "KEY=VALUE",
      description = "Overrides a producer setting.")
  Map<String, String> producerOverrides = new HashMap<>();

  @Option(
      names = "--topic-setting",
      paramLabel = "KEY=VALUE",
      description = "Overrides a topic setting.")
  Map<String, String> topicOverrides = new HashMap<>();
}
