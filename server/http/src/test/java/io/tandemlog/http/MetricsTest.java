package io.tandemlog.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MetricsTest {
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
    }
  }
}
