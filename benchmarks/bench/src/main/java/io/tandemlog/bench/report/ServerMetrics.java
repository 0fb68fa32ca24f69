package io.tandemlog.bench.report;

import io.tandemlog.bench.resources.MachineTotals;
import io.tandemlog.bench.resources.ResourceLog;
import io.tandemlog.bench.resources.ResourceLog.ProcessUsage;
import io.tandemlog.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Evaluates the resource logs of all server machines over the windows of a run. */
final class ServerMetrics {
  private static final long MINUTE_MICROS = 60 * Workload.MICROS_PER_SECOND;

  private final List<ResourceLog> logs;
  private final long startEpochMillis;

  ServerMetrics(List<ResourceLog> logs, long startEpochMillis) {
    this.logs = logs.stream().filter(log -> !log.samples().isEmpty()).toList();
    this.startEpochMillis = startEpochMillis;
  }

  /** Adds the server fields of the report. They are null if no server was sampled. */
  void putTotals(ObjectNode json, List<Window> windows, long exchangeCount) {
    double cpuSeconds = getCpuSeconds(windows);
    ObjectNode totals =
        Json.MAPPER
            .createObjectNode()
            .put("server_cpu_s", Report.round(cpuSeconds))
            .put("exchanges_per_cpu_s", divide((double) exchangeCount, cpuSeconds))
            .put("server_rss_bytes_max", getMax(windows, ProcessUsage::rssBytes))
            .put(
                "disk_bytes_per_exchange",
                divide(getIncrease(windows, ResourceLog.Sample::diskBytes), (double) exchangeCount))
            .put(
                "network_bytes_per_exchange",
                divide(
                    getIncrease(windows, ResourceLog.Sample::networkBytes), (double) exchangeCount))
            .put(
                "network_bytes_source",
                logs.stream().allMatch(ResourceLog::hasSocketBytes) ? "sockets" : "interfaces")
            .put(
                "server_sample_gap_max_s",
                Report.round(
                    (double) logs.stream().mapToLong(ResourceLog::getMaxGapMillis).max().orElse(0)
                        / 1000))
            .put("connections_per_node_pair_max", getMaxConnectionsPerPair());
    if (logs.isEmpty()) {
      totals.propertyNames().forEach(json::putNull);
    } else {
      json.setAll(totals);
    }
  }

  void putWindow(ObjectNode row, Window window) {
    if (!logs.isEmpty()) {
      List<Window> windows = List.of(window);
      row.put("server_cpu_s", Report.round(getCpuSeconds(windows)))
          .put("server_rss_bytes_max", getMax(windows, ProcessUsage::rssBytes))
          .put("server_descriptors_max", getMax(windows, ProcessUsage::descriptorCount))
          .put("server_data_bytes_max", getMax(windows, ProcessUsage::dataBytes));
      putMachineMetrics(row, window);
    }
  }

  /** Adds each node's highest use in each whole minute of {@code windows}, if there are several. */
  void putNodesByMinute(ObjectNode json, List<Window> windows) {
    long startMicros = windows.isEmpty() ? 0 : windows.getFirst().startMicros;
    long minuteCount =
        windows.isEmpty() ? 0 : (windows.getLast().endMicros - startMicros) / MINUTE_MICROS;
    if (minuteCount < 2) {
      return;
    }
    ArrayNode nodes = json.putArray("nodes_by_minute");
    for (ResourceLog log : logs) {
      for (String name : listProcessNames(log)) {
        ObjectNode node = nodes.addObject().put("node", name);
        BiConsumer<String, ToLongFunction<ProcessUsage>> putSeries =
            (field, gauge) -> {
              ArrayNode series = node.putArray(field);
              for (long minute = 0; minute < minuteCount; minute++) {
                series.add(
                    log.getMax(
                        toEpochMillis(startMicros + minute * MINUTE_MICROS),
                        toEpochMillis(startMicros + (minute + 1) * MINUTE_MICROS),
                        usage -> usage.name().equals(name) ? gauge.applyAsLong(usage) : 0));
              }
            };
        putSeries.accept("rss_bytes_max", ProcessUsage::rssBytes);
        putSeries.accept("descriptors_max", ProcessUsage::descriptorCount);
        putSeries.accept("data_bytes_max", ProcessUsage::dataBytes);
      }
    }
  }

  private static List<String> listProcessNames(ResourceLog log) {
    return log.samples().stream()
        .flatMap(sample -> sample.processes().stream())
        .map(ProcessUsage::name)
        .distinct()
        .sorted()
        .toList();
  }

  private void putMachineMetrics(ObjectNode row, Window window) {
    ToDoubleFunction<ToDoubleFunction<MachineTotals>> increase =
        total -> getIncrease(List.of(window), sample -> total.applyAsDouble(sample.machine()));
    double seconds = window.getDurationSeconds();
    double writeCount = increase.applyAsDouble(MachineTotals::writeCount);
    double flushCount = increase.applyAsDouble(MachineTotals::flushCount);
    row.put(
            "disk_write_mb_per_s",
            divide(increase.applyAsDouble(MachineTotals::writtenBytes) / 1e6, seconds))
        .put(
            "disk_read_mb_per_s",
            divide(increase.applyAsDouble(MachineTotals::readBytes) / 1e6, seconds))
        .put("disk_writes_per_s", divide(writeCount, seconds))
        .put(
            "disk_write_us",
            divide(increase.applyAsDouble(MachineTotals::writeMillis) * 1000, writeCount))
        .put("disk_flushes_per_s", divide(flushCount, seconds))
        .put(
            "disk_flush_us",
            divide(increase.applyAsDouble(MachineTotals::flushMillis) * 1000, flushCount))
        .put(
            "disk_busy_percent",
            divide(increase.applyAsDouble(MachineTotals::busyMillis) / 10, seconds * logs.size()))
        .put("cpu_steal_s", Report.round(increase.applyAsDouble(MachineTotals::stealSeconds)));
  }

  double getCpuSeconds(List<Window> windows) {
    return getIncrease(windows, ResourceLog.Sample::cpuSeconds);
  }

  private double getIncrease(List<Window> windows, ToDoubleFunction<ResourceLog.Sample> total) {
    double increase = 0;
    for (ResourceLog log : logs) {
      for (Window window : windows) {
        increase +=
            log.interpolate(toEpochMillis(window.endMicros), total)
                - log.interpolate(toEpochMillis(window.startMicros), total);
      }
    }
    return increase;
  }

  private long getMax(List<Window> windows, ToLongFunction<ProcessUsage> gauge) {
    long max = 0;
    for (ResourceLog log : logs) {
      for (Window window : windows) {
        long startMillis = toEpochMillis(window.startMicros);
        max = Math.max(max, log.getMax(startMillis, toEpochMillis(window.endMicros), gauge));
      }
    }
    return max;
  }

  private int getMaxConnectionsPerPair() {
    Map<String, List<ResourceLog.Session>> sessionsByPair =
        logs.stream()
            .flatMap(log -> log.sessions().stream())
            .collect(Collectors.groupingBy(ResourceLog.Session::nodePair));
    long maxCount = 0;
    for (List<ResourceLog.Session> sessions : sessionsByPair.values()) {
      for (ResourceLog.Session session : sessions) {
        long overlapCount =
            sessions.stream().filter(other -> other.isOpenAfter(session.firstMillis())).count();
        maxCount = Math.max(maxCount, overlapCount);
      }
    }
    return (int) maxCount;
  }

  private long toEpochMillis(long micros) {
    return startEpochMillis + micros / 1000;
  }

  private static long divide(double dividend, double divisor) {
    return divisor == 0 ? 0 : Math.round(dividend / divisor);
  }
}
