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
  int rotationSize = 5;

  @Option(
      names = "--commit-interval-ms",
      description = "The minimum time for which a transaction takes exchanges.")
  int commitIntervalMillis = 6;

  @Option(names = "--batch-bytes", description = "The producers' batch.size.")
  int batchBytes = 8 << 20;

  @Option(
      names = "--compression",
      paramLabel = "none|lz4|snappy|zstd|gzip",
      description = "The producers' codec, which compresses whole batches. zstd uses level 1.")
  String compression = "none";

  @Option(
      names = "--producer-setting",
      paramLabel = "KEY=VALUE",
      description = "Overrides a producer setting.")
  Map<String, String> producerOverrides = new HashMap<>();

  @Option(
      names = "--topic-setting",
      paramLabel = "KEY=VALUE",
      description = "Overrides a topic setting.")
  private Map<String, String> topicOverrides = new HashMap<>();

  Map<String, String> getTopicSettings() {
    Map<String, String> settings = new HashMap<>();
    // Each changed index file, and each change of a file's size, makes a sync slower.
    settings.put("index.interval.bytes", "4000000");
    settings.put("preallocate", "true");
    settings.put("segment.bytes", "2000000000");
    settings.putAll(topicOverrides);
    return settings;
  }
}
