package io.tandemlog.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.bench.workload.WorkloadParser;
import io.tandemlog.checker.digest.RecordIds;
import org.junit.jupiter.api.Test;

class MetricsTest {
  @Test
  void separatesAffectedAndLargeDeliveries() {
    String json = "{'name':'w','seed':1,'agents':2,'phases':[{'duration_s':10,'rate_per_s':1}]}";
    Metrics metrics =
        new Metrics(WorkloadParser.parseWorkload(json.replace('\'', '"').getBytes(UTF_8)));
    long resultId = RecordIds.createResultId(0, 0, false);
    metrics.recordDelivery(resultId, 10);
    metrics.recordDelivery(RecordIds.markLarge(resultId), 20);
    metrics.recordDelivery(RecordIds.markAffected(resultId), 30);

    assertThat(metrics.summarizeWindows(7_000_000)).hasSize(1);
    Window window = new Window(0, 0, false);
    window.addSummary(metrics.summarizeWindows(7_000_000).getFirst());
    assertThat(window.getDeliveriesExcept(Latency.AFFECTED_DELIVERY).getMean()).isEqualTo(15);
    assertThat(window.getDeliveriesExcept(Latency.LARGE_DELIVERY).getMean()).isEqualTo(20);
  }
}
