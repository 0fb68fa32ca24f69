package io.tandemlog.comparison.table;

import io.tandemlog.bench.report.Json;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import tools.jackson.databind.JsonNode;

/** The metrics of one run, as a line of tab-separated values. A dash marks a missing one. */
record Row(List<String> cells) {
  static final Row HEADER =
      new Row(
          List.of(
              "system",
              "offered/s",
              "done/s",
              "p50",
              "p99",
              "worst_p99",
              "per_cpu_s",
              "lag_p99",
              "lag_max",
              "disk_MB/s",
              "steal_s",
              "problems"));
  static final int LABEL_INDEX = 0;
  static final int OFFERED_RATE_INDEX = 1;
  static final int WORST_P99_INDEX = 5;
  private static final String MISSING = "-";

  /** An exchange of the peak workload, on three replicas. */
  private static final long DISK_BYTES_PER_EXCHANGE = 6600;

  static Row parseLine(String line) {
    return new Row(List.of(line.strip().split("\\s+", -1)));
  }

  /** Summarizes the JSON report of {@code tandem bench} or {@code compare kafka}. */
  static Row summarizeReport(String label, String output) {
    JsonNode report = Json.MAPPER.readTree(output);
    List<JsonNode> windows = report.get("windows").valueStream().toList();
    return createRow(
        label,
        report.get("offered_per_s").asLong(),
        report.get("committed_per_s").asLong(),
        formatDecimal(report.at("/delivery_ms/p50").asDouble()),
        formatDecimal(report.at("/delivery_ms/p99").asDouble()),
        formatDecimal(
            windows.stream()
                .mapToDouble(window -> window.get("delivery_p99_ms").asDouble())
                .max()
                .orElseThrow()),
        report.get("exchanges_per_cpu_s").asLong(0),
        formatDecimal(report.at("/generator/lag_ms/p99").asDouble()),
        formatDecimal(report.at("/generator/lag_ms/max").asDouble()),
        report.get("disk_bytes_per_exchange").asLong(0)
            * report.get("committed_per_s").asLong()
            / 1_000_000,
        windows.getFirst().has("cpu_steal_s")
            ? formatDecimal(
                windows.stream().mapToDouble(window -> window.get("cpu_steal_s").asDouble()).sum())
            : MISSING,
        report.get("violations").asLong() + report.get("errors").size());
  }

  /** Summarizes the output of {@code compare roofline} or {@code compare disk}. */
  static Row summarizeLimit(Entry entry, String output) {
    JsonNode total = Json.MAPPER.readTree(output.lines().toList().getLast());
    long megabytesPerSecond = total.get("disk_mb_per_s").asLong();
    boolean hasExchanges = total.has("exchanges_per_s");
    return createRow(
        entry.label(),
        Objects.requireNonNullElse(entry.rate(), MISSING),
        hasExchanges
            ? total.get("exchanges_per_s").asLong()
            : megabytesPerSecond * 1_000_000 / DISK_BYTES_PER_EXCHANGE,
        MISSING,
        MISSING,
        MISSING,
        hasExchanges ? Math.round(1e9 / total.get("cpu_ns_per_exchange").asDouble()) : MISSING,
        MISSING,
        MISSING,
        megabytesPerSecond,
        MISSING,
        MISSING);
  }

  private static Row createRow(Object... values) {
    return new Row(Arrays.stream(values).map(String::valueOf).toList());
  }

  private static String formatDecimal(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }

  String formatLine() {
    return String.join("\t", cells);
  }
}
