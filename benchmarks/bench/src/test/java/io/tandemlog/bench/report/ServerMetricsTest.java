package io.tandemlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.bench.resources.MachineTotals;
import io.tandemlog.bench.resources.ResourceLog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class ServerMetricsTest {
  private static final long START_MILLIS = 1_000_000;

  @Test
  void sumsMachinesOverScoredTimeOnly() {
    ObjectNode json = evaluateLogs(createLog(0, List.of()), createLog(-400, List.of()));
    assertThat(json.get("server_cpu_s").asDouble()).isEqualTo(20);
    assertThat(json.get("exchanges_per_cpu_s").asLong()).isEqualTo(5);
    assertThat(json.get("disk_bytes_per_exchange").asLong()).isEqualTo(100);
    assertThat(json.get("network_bytes_per_exchange").asLong()).isEqualTo(300);
  }

  @Test
  void sumsDiskRatesAndAveragesDiskTimes() {
    ObjectNode row = Json.MAPPER.createObjectNode();
    new ServerMetrics(List.of(createLog(0, List.of()), createLog(-400, List.of())), START_MILLIS)
        .putWindow(row, new Window(2_000_000, 7_000_000, false));
    assertThat(row.get("disk_write_mb_per_s").asLong()).isEqualTo(14);
    assertThat(row.get("disk_writes_per_s").asLong()).isEqualTo(200);
    assertThat(row.get("disk_write_us").asLong()).isEqualTo(300);
    assertThat(row.get("disk_flush_us").asLong()).isEqualTo(2000);
    assertThat(row.get("disk_busy_percent").asLong()).isEqualTo(40);
    assertThat(row.get("cpu_steal_s").asDouble()).isEqualTo(5);
  }

  @Test
  void reportsEachNodesHighestUsePerMinute() {
    List<ResourceLog.Sample> samples = new ArrayList<>();
    for (long second = 0; second <= 130; second++) {
      List<ResourceLog.ProcessUsage> processes =
          List.of(
              new ResourceLog.ProcessUsage("a", second, 7, 1000 - second),
              new ResourceLog.ProcessUsage("b", 500, second == 90 ? 9 : 3, 0));
      samples.add(
          new ResourceLog.Sample(
              START_MILLIS + second * 1000, 0, 0, 0, processes, MachineTotals.ZERO));
    }
    ObjectNode json = Json.MAPPER.createObjectNode();
    new ServerMetrics(List.of(new ResourceLog(true, samples, List.of())), START_MILLIS)
        .putNodesByMinute(json, List.of(new Window(5_000_000, 130_000_000, false)));
    assertThat(json.get("nodes_by_minute").toString().replace('"', '\''))
        .isEqualTo(
            "[{'node':'a','rss_bytes_max':[65,125],'descriptors_max':[7,7],'data_bytes_max':[995,935]},"
                + "{'node':'b','rss_bytes_max':[500,500],'descriptors_max':[3,9],'data_bytes_max':[0,0]}]");
  }

  @Test
  void countsOnlySessionsThatOverlap() {
    ResourceLog dialer = createLog(0, List.of(new ResourceLog.Session("a-b", 0, 5000)));
    ResourceLog later = createLog(0, List.of(new ResourceLog.Session("a-b", 5000, 9000)));
    ResourceLog overlapping = createLog(0, List.of(new ResourceLog.Session("a-b", 3000, 9000)));
    String field = "connections_per_node_pair_max";
    assertThat(evaluateLogs(dialer, later).get(field).asInt()).isEqualTo(1);
    assertThat(evaluateLogs(dialer, overlapping).get(field).asInt()).isEqualTo(2);
  }

  private static ObjectNode evaluateLogs(ResourceLog... logs) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    new ServerMetrics(List.of(logs), START_MILLIS)
        .putTotals(json, List.of(new Window(2_000_000, 7_000_000, false)), 100);
    return json;
  }

  /** Returns the log of a machine that uses 2 cores, 1,000 B/s of disk and 3,000 B/s of network. */
  private static ResourceLog createLog(long shiftMillis, List<ResourceLog.Session> sessions) {
    List<ResourceLog.Sample> samples = new ArrayList<>();
    for (long second = 0; second < 10; second++) {
      long epochMillis = START_MILLIS + shiftMillis + second * 1000;
      samples.add(
          new ResourceLog.Sample(
              epochMillis,
              2 * (double) second,
              1000 * second,
              3000 * second,
              List.of(),
              new MachineTotals(
                  0,
                  7_000_000 * second,
                  100 * second,
                  30 * second,
                  10 * second,
                  20 * second,
                  400 * second,
                  0.5 * (double) second)));
    }
    return new ResourceLog(true, samples, sessions);
  }
}
