package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.JSON;
import static io.tandemlog.http.HttpCluster.formatAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.ClusterTime;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Responses report a timestamp, and commits are ordered after the one that their caller passes. */
@Timeout(120)
class SeenTimestampTest {
  @Test
  void commitFollowsThePassedTimestampUnlessThatIsFarAhead(@TempDir Path directory)
      throws Exception {
    try (HttpCluster cluster = new HttpCluster(directory, 1, false, 24 << 20).initialize()) {
      cluster.append("s", "first");
      long seenTimestamp =
          cluster.servers.getFirst().getNode().getSessionLayer().getClusterTime().readMicros()
              + ClusterTime.MAX_TIMESTAMP_LEAD_MICROS;
      long timestamp =
          getCommitTimestamp(
              cluster.send("/v1/commit?seen_timestamp=" + seenTimestamp, formatAppend("s", "x")));
      assertThat(timestamp).isGreaterThan(seenTimestamp);
      for (String path : new String[] {"/v1/read", "/v1/stat"}) {
        var headers = cluster.send(path, "{\"streams\":[\"s\"]}").headers();
        assertThat(headers.firstValueAsLong("Tandem-Timestamp").orElseThrow())
            .isGreaterThanOrEqualTo(timestamp);
      }

      var refusal =
          cluster.send("/v1/commit?seen_timestamp=" + Long.MAX_VALUE, formatAppend("s", "x"));
      assertThat(refusal.body()).contains("UNAVAILABLE", "seen_timestamp", "far ahead");
      assertThat(getCommitTimestamp(cluster.send("/v1/commit", formatAppend("s", "x"))))
          .isGreaterThan(timestamp);
    }
  }

  private static long getCommitTimestamp(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Long.parseLong(JSON.readTree(response.body()).get("timestamp").asString());
  }
}
