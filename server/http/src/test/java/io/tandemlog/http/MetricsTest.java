package io.tandemlog.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.Release;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MetricsTest {
  private static final Pattern METRIC_NAME = Pattern.compile("\\b(tandem|jvm|process)_\\w+");

  /** A repair of the store stops the loops too, while the HTTP server runs. */
  @Test
  void metricsOfANodeWithoutLoopsAreUnavailable(@TempDir Path directory) throws Exception {
    try (HttpCluster cluster = new HttpCluster(directory, 1, false, 24 << 20).initialize()) {
      cluster.servers.getFirst().kill();

      var response =
          cluster.http.send(
              cluster.createRequest("/metrics", null), HttpResponse.BodyHandlers.ofString());

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).contains("UNAVAILABLE");
      assertThat(cluster.send("/live", null).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void nodeExportsItsVersionAndTheMetricsOfTheDashboardAndAlerts(@TempDir Path directory)
      throws Exception {
    try (HttpCluster cluster = new HttpCluster(directory, 1, false, 24 << 20).initialize()) {
      assertThat(cluster.getStatus().at("/nodes/0/version").asString()).isEqualTo(Release.VERSION);
      assertThat(cluster.getMetric("tandem_build_info{version=\"" + Release.VERSION + "\"}"))
          .isOne();

      List<String> exportedNames = findMetricNames(cluster.send("/metrics", null).body());
      for (String fileName : List.of("dashboard.json", "alerts.yaml")) {
        String text = Files.readString(Path.of("../../packaging/monitoring", fileName));
        assertThat(findMetricNames(text)).as(fileName).isNotEmpty().isSubsetOf(exportedNames);
      }
    }
  }

  private static List<String> findMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).distinct().toList();
  }
}
