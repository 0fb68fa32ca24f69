package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.formatAppend;
import static io.tandemlog.http.HttpCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commits over HTTP that exceed a quota. */
@Timeout(120)
class QuotaResponseTest {
  private static HttpCluster cluster;

  @BeforeAll
  @Timeout(120)
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new HttpCluster(directory, 1, false, 24 << 20).initialize();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void singleCommitGets429AtOnceAndARepeatGetsItsResult() throws Exception {
    String committed = formatAppend("full/a", "first");
    cluster.send("/v1/commit", committed);
    cluster.client.admin("quota", "{\"prefix\":\"full/\",\"max_stored\":1}").join();
    waitUntil(() -> cluster.send("/v1/commit", formatAppend("full/b", "x")).statusCode() == 429);

    HttpResponse<String> refusal =
        cluster.send("/v1/commit?timeout_ms=600000", formatAppend("full/c", "x"));
    assertThat(refusal.statusCode()).isEqualTo(429);
    assertThat(refusal.headers().firstValue("Retry-After")).hasValue("1");
    assertThat(refusal.body()).contains("QUOTA_EXCEEDED", "\"retryable\":true", "full/");
    assertThat(cluster.send("/v1/commit", committed).body()).contains("\"duplicate\":true");
    assertThat(cluster.send("/v1/commit", formatAppend("other", "x")).statusCode()).isEqualTo(200);
    assertThat(cluster.client.stat("full/c").join().nextOffset()).isZero();
  }

  @Test
  void linesWaitForTheRate() throws Exception {
    cluster.client.admin("quota", "{\"prefix\":\"slow/\",\"record_rate\":100}").join();
    String lines =
        IntStream.range(0, 250)
            .mapToObj(index -> formatAppend("slow/a", "x"))
            .collect(Collectors.joining("\n"));

    String body = cluster.send("/v1/commit", lines, "Content-Type", HttpCall.JSON_LINES).body();
    assertThat(HttpCluster.parseLines(body))
        .extracting(line -> line.path("offsets").path(0).asInt(-1))
        .isEqualTo(IntStream.range(0, 250).boxed().toList());
  }
}
