package io.tandemlog.http.metrics;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tandemlog.http.bridge.Quota;
import io.tandemlog.http.metrics.NodeSample.Partition;
import io.tandemlog.server.gateway.commit.LatencyHistogram;
import io.tandemlog.server.gateway.connection.GatewaySample;
import io.tandemlog.server.gateway.follow.FollowSummary;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.Release;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.storage.DiskUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Formats a sample for Prometheus. The library is loaded by the first scrape. */
public final class PrometheusExport {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final PrometheusRegistry JVM_METRICS = createJvmRegistry();

  private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

  private PrometheusExport() {}

  public static void writeMetrics(
      NodeSample sample, MemoryPool pool, List<Quota> quotas, ByteBuf output) {
    PrometheusExport export = new PrometheusExport();
    export.addNode(sample);
    export.addPartitions(sample.partitions());
    export.addGateway(sample.gateway());
    export.addMemoryPool(pool);
    export.addQuotas(quotas);
    JVM_METRICS.scrape().forEach(export.metrics::metricSnapshot);
    try {
      PrometheusTextFormatWriter.create()
          .write(new ByteBufOutputStream(output), export.metrics.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Omits the thread metrics, whose deadlock detection stops every thread. */
  private static PrometheusRegistry createJvmRegistry() {
    PrometheusRegistry registry = new PrometheusRegistry();
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
    return registry;
  }

  private void addNode(NodeSample sample) {
    addGauge(
        "node_id",
        "The node's id, or 0 while it belongs to no cluster",
        withoutLabel(sample.nodeId()));
    addGauge(
        "build_info",
        "1, with the node's release as a label",
        Map.of(Labels.of("version", Release.VERSION), 1L));
    addGauge(
        "ready",
        "1 if the node serves and reaches most of the cluster",
        withoutLabel(sample.isReady() ? 1 : 0));
    addGauge(
        "rejoined",
        "1 if every voter that the node must supply counts",
        withoutLabel(sample.hasRejoined() ? 1 : 0));
    addGauge(
        "partitions_without_leader",
        "Partitions of the cluster for which this node knows no leader",
        withoutLabel(sample.leaderlessCount()));
    addGauge(
        "blocked_leaders",
        "Partitions led here that do not serve after a restore or a reboot",
        withoutLabel(sample.partitions().stream().filter(Partition::isBlocked).count()));
    addGauge("leaders", "Partitions led by this node", withoutLabel(sample.countLeaders()));
    addGauge(
        "replicas", "Partition replicas on this node", withoutLabel(sample.partitions().size()));
    addGauge(
        "transactions_in_doubt",
        "Undecided transactions in the partitions led here",
        withoutLabel(sample.countInDoubt()));
    addGauge(
        "sessions",
        "Open sessions to other nodes",
        Map.of(
            Labels.of("route", "direct"), (long) sample.directSessionCount(),
            Labels.of("route", "relayed"), (long) sample.relayedSessionCount()));
    DiskUsage disk = sample.disk();
    addGauge("disk_used_bytes", "Size of the log and the store", withoutLabel(disk.usedBytes()));
    addGauge(
        "disk_free_bytes",
        "Space that remains until writes are refused",
        withoutLabel(disk.freeBytes()));
    addCounter("log_written_bytes", "Bytes written to the log", withoutLabel(disk.writtenBytes()));
    addCounter("log_syncs", "Group commits of the log", withoutLabel(disk.syncCount()));
    addScrub(sample.scrub());
    addGauge(
        "erasure_pending_seconds",
        "Time since the oldest deletion that is not erased from the disk, or 0",
        withoutLabel(sample.erasure().pendingMillis() / 1000));
    addCounter(
        "events",
        "Recoveries and refusals",
        withLabel("event", sample.events().entrySet(), Map.Entry::getKey, Map.Entry::getValue));
  }

  private void addScrub(ScrubStatus scrub) {
    List<ScrubStatus.State> states =
        Arrays.stream(ScrubStatus.State.values())
            .filter(state -> state != ScrubStatus.State.UNKNOWN)
            .toList();
    addGauge(
        "scrub_state",
        "1 for the state of the verification of stored data",
        withLabel(
            "state", states, ScrubStatus.State::getLabel, state -> state == scrub.state() ? 1 : 0));
    addGauge(
        "scrub_remaining_bytes",
        "What the running scrub has left of the store, or else of the log",
        withoutLabel(scrub.remainingBytes()));
    addGauge(
        "scrub_verified_age_seconds",
        "Time since the start of the last complete scrub, or -1",
        withoutLabel(Math.floorDiv(scrub.verifiedAgeMillis(), 1000)));
    addGauge(
        "scrub_damaged_records",
        "Damaged records that await repair",
        withoutLabel(scrub.damagedRecordCount()));
  }

  private void addPartitions(List<Partition> partitions) {
    Function<Partition, String> id = partition -> Integer.toString(partition.id());
    List<Partition> ledPartitions = partitions.stream().filter(Partition::isLeader).toList();
    addGauge(
        "partition_leader",
        "1 on the partition's leader, 0 on its other replicas",
        withLabel("partition", partitions, id, partition -> partition.isLeader() ? 1 : 0));
    addGauge(
        "partition_lag_entries",
        "Committed entries that the slowest replica lacks",
        withLabel("partition", ledPartitions, id, Partition::lag));
    addCounter(
        "partition_records",
        "Records published by this replica as the leader",
        withLabel("partition", partitions, id, Partition::publishedCount));
  }

  private void addGateway(GatewaySample gateway) {
    addGauge(
        "client_connections",
        "Client connections, including those of the HTTP interface",
        withoutLabel(gateway.connectionCount()));
    addGauge(
        "commit_in_flight_bytes",
        "Bytes of transactions that await a result",
        withoutLabel(gateway.inFlightBytes()));
    FollowSummary follows = gateway.follows();
    addGauge("follows", "Open follows", withoutLabel(follows.followCount()));
    addGauge(
        "slow_follows",
        "Follows with undelivered records",
        Map.of(
            Labels.of("state", "stalled"), (long) follows.stalledCount(),
            Labels.of("state", "behind"), (long) follows.behindCount()));
    addGauge(
        "follow_max_lag_records",
        "Undelivered records of the slowest follow",
        withoutLabel(follows.getMaxLag()));

    long[] counts = gateway.commitLatencies().getCounts();
    double[] bounds = Arrays.copyOf(LatencyHistogram.getUpperBoundSeconds(), counts.length);
    bounds[counts.length - 1] = Double.POSITIVE_INFINITY;
    addCounter(
        "commits",
        "Transactions committed through this node",
        withoutLabel(Arrays.stream(counts).sum()));
    metrics.metricSnapshot(
        HistogramSnapshot.builder()
            .name("tandem_commit_latency_seconds")
            .help("Time from a transaction's arrival at this node to its acknowledgement")
            .dataPoint(
                HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                    .sum(gateway.commitLatencies().getSumSeconds())
                    .build())
            .build());
  }

  private void addMemoryPool(MemoryPool pool) {
    addGauge(
        "memory_pool_used_bytes",
        "The heap that all budgets count",
        Map.of(Labels.EMPTY, pool.getUsedBytes()));
    addGauge(
        "memory_pool_limit_bytes",
        "The limit of that sum",
        Map.of(Labels.EMPTY, pool.getCapacityBytes()));
  }

  private void addQuotas(List<Quota> quotas) {
    addGauge(
        "http_used",
        "Use of a bounded resource of the HTTP interface",
        withLabel("resource", quotas, Quota::getResourceName, Quota::getUsedAmount));
    addGauge(
        "http_limit",
        "The resource's limit",
        withLabel("resource", quotas, Quota::getResourceName, Quota::getLimit));
    addCounter(
        "http_refusals",
        "Refusals at the resource's limit",
        withLabel("resource", quotas, Quota::getResourceName, Quota::getRefusalCount));
  }

  private void addGauge(String name, String help, Map<Labels, Long> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("tandem_" + name).help(help);
    values.forEach(
        (labels, value) ->
            gauge.dataPoint(
                GaugeSnapshot.GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    metrics.metricSnapshot(gauge.build());
  }

  private void addCounter(String name, String help, Map<Labels, Long> values) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name("tandem_" + name).help(help);
    values.forEach(
        (labels, value) ->
            counter.dataPoint(
                CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    metrics.metricSnapshot(counter.build());
  }

  private static Map<Labels, Long> withoutLabel(long value) {
    return Map.of(Labels.EMPTY, value);
  }

  private static <T> Map<Labels, Long> withLabel(
      String labelName,
      Collection<T> items,
      Function<T, String> labelValue,
      ToLongFunction<T> value) {
    return items.stream()
        .collect(
            Collectors.toMap(
                item -> Labels.of(labelName, labelValue.apply(item)), value::applyAsLong));
  }
}
