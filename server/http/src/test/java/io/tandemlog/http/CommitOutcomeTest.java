package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.JSON;
import static io.tandemlog.http.HttpCluster.addKey;
import static io.tandemlog.http.HttpCluster.formatAppend;
import static io.tandemlog.http.HttpCluster.parseLines;
import static io.tandemlog.http.HttpCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.StorageSettings;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a response says about a commit that did not succeed, and what a stop does to commits. */
@Timeout(120)
class CommitOutcomeTest {
  private static final String FIRST = formatAppend("s", "x");
  private static final String SECOND = formatAppend("s", "x");
  private static final String[] JSON_LINES = {"Content-Type", "application/x-ndjson"};

  @TempDir Path directory;

  @Test
  void timeoutIsUnknownAndRetryable() throws Exception {
    try (HttpCluster cluster = new HttpCluster(directory, 1, false, 24 << 20).initialize()) {
      waitUntil(() -> cluster.send("/v1/commit", FIRST).statusCode() == 200);
      CompletableFuture<Void> resumption = cluster.pauseLoops();
      try {
        String path = "/v1/commit?timeout_ms=200";
        assertThat(parseLines(cluster.send(path, FIRST + "\n" + SECOND, JSON_LINES).body()))
            .extracting(CommitOutcomeTest::describeError)
            .containsExactly("unknown TIMEOUT true", "unknown TIMEOUT true");
        assertThat(describeError(cluster.send(path, SECOND))).isEqualTo("504 unknown TIMEOUT true");
      } finally {
        resumption.complete(null);
      }
    }
  }

  @Test
  void commitThatAFullDiskRefusesNamesTheDisk() throws Exception {
    UnaryOperator<StorageSettings> limitLog =
        storage ->
            new StorageSettings(
                storage.ringBytes(),
                storage.segmentBytes(),
                /* reserveBytes= */ 16L * storage.segmentBytes(),
                /* maxLogBytes= */ 18L * storage.segmentBytes(),
                storage.storeMemoryBytes(),
                storage.discardsRingPages());
    try (var cluster =
        new HttpCluster(directory, 1, false, 24 << 20, false, limitLog).initialize()) {
      String data = "x".repeat(500_000);
      HttpResponse<String> response;
      // The cleaner can free a segment after the first refusals.
      do {
        do {
          response = cluster.send("/v1/commit?timeout_ms=500", formatAppend("s", data));
        } while (!response.body().contains("nearly full"));
        assertThat(describeError(response)).isEqualTo("503 unknown DISK_FULL true");

        // Without fail_fast, this would wait behind the sender's earlier commit for 10 minutes.
        String path = "/v1/commit?fail_fast=true&timeout_ms=600000";
        response = cluster.send(path, formatAppend("s", "x"));
      } while (response.statusCode() == 200);

      assertThat(describeError(response)).isEqualTo("503 unknown DISK_FULL true");
      assertThat(describeError(cluster.send("/v1/commit?fail_fast=1", FIRST)))
          .isEqualTo("400 unknown INVALID_REQUEST false");
    }
  }

  @Test
  void changedClientIdDuplicatesNoCommitAndRefusesNoLaterOne() throws Exception {
    try (HttpCluster cluster = new HttpCluster(directory, 2, true, 24 << 20, true).initialize(1)) {
      String[] headers = {"Authorization", "Bearer tdm_late"};
      waitUntil(() -> cluster.send("/v1/commit", SECOND, headers).statusCode() == 200);
      cluster.registerToken("late", "tdm_late", "append,sender:");
      CompletableFuture<Void> resumption = cluster.pauseLoops();
      try {
        // The node's own client reconnects after 5 s of silence.
        assertThat(describeError(cluster.send("/v1/commit?timeout_ms=7000", FIRST, headers)))
            .contains("unknown");
      } finally {
        resumption.complete(null);
      }

      // This duplicate is ordered after any retransmission of FIRST.
      waitUntil(() -> cluster.send("/v1/commit", SECOND, headers).statusCode() == 200);
      assertThat(cluster.client.stat("s").join().nextOffset()).isLessThanOrEqualTo(2);
    }
  }

  @Test
  void refusalOfARequestIsUnknown() throws Exception {
    try (HttpCluster cluster = new HttpCluster(directory, 1, false, 24 << 20)) {
      String path = "/v1/commit";
      assertThat(describeError(cluster.send(path, FIRST)))
          .isEqualTo("503 unknown NOT_INITIALIZED true")
          .isEqualTo(describeError(cluster.send(path, FIRST + "\n" + SECOND, JSON_LINES)));

      // An earlier copy may have had a valid timeout_ms.
      assertThat(describeError(cluster.send(path + "?timeout_ms=0", FIRST)))
          .isEqualTo("400 unknown INVALID_REQUEST false");

      // These are refused before their bodies are read.
      assertThat(describeError(cluster.send(path, FIRST, "Authorization", "Basic eA==")))
          .isEqualTo("401 unknown UNAUTHENTICATED false");
      String padding = " ".repeat(1_500_000);
      try (var _ = cluster.sendRaw("POST /v1/commit HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n")) {
        waitUntil(() -> cluster.getMetric("tandem_http_used{resource=\"request_bytes\"}") > 0);
        assertThat(describeError(cluster.send(path, padding + SECOND)))
            .isEqualTo("503 unknown OVERLOADED true");
      }
    }
  }

  @Test
  void stoppingNodeFinishesItsCommitsAndRefusesNewOnes() throws Exception {
    try (HttpCluster cluster = new HttpCluster(directory, 1, false, 24 << 20).initialize()) {
      waitUntil(() -> cluster.send("/v1/commit", FIRST).statusCode() == 200);
      CompletableFuture<Void> resumption = cluster.pauseLoops();
      String head = "POST /v1/commit HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: ";
      try (Socket running = cluster.sendRaw(head + SECOND.length() + "\r\n\r\n" + SECOND)) {
        assertThat(new String(running.getInputStream().readNBytes(12), UTF_8)).endsWith("100");
        // The one HTTP thread has submitted the commit when it answers a later request.
        cluster.send("/openapi.yaml", null);
        Thread stopper =
            Thread.ofPlatform().start(() -> cluster.stopNode(0, Duration.ofMinutes(2)));
        waitUntil(
            () ->
                cluster
                    .send("/openapi.yaml", null)
                    .headers()
                    .allValues("connection")
                    .contains("close"));
        assertThat(describeError(cluster.send("/v1/commit", FIRST)))
            .isEqualTo("503 unknown UNAVAILABLE true");

        resumption.complete(null);
        assertThat(new String(running.getInputStream().readAllBytes(), UTF_8))
            .contains(" 200 ", "\"offsets\":[1]");
        stopper.join();
      } finally {
        resumption.complete(null);
      }
    }
  }

  @Test
  void cursorBeyondTheRangeOfADoubleIsAString() throws Exception {
    try (HttpCluster cluster = new HttpCluster(directory, 1, false, 24 << 20).initialize()) {
      String setCursors =
          """
          {"cursors": [{"stream": "s", "name": "a", "set": 9007199254740991},
                       {"stream": "s", "name": "b", "set": 9007199254740992},
                       {"stream": "s", "name": "c", "set": "-9223372036854775808"}]}""";
      waitUntil(() -> cluster.send("/v1/commit", addKey(setCursors)).statusCode() != 503);
      assertThat(cluster.send("/v1/stat?stream=s", null).body())
          .contains(
              "{\"a\":9007199254740991,\"b\":\"9007199254740992\",\"c\":\"-9223372036854775808\"}");
      String check = addKey("{\"cursors\":[{\"stream\":\"s\",\"name\":\"b\",\"expect\":\"%s\"}]}");
      assertThat(cluster.send("/v1/commit", check.formatted("9007199254740993")).body())
          .contains("\"actual\":\"9007199254740992\"");
      assertThat(cluster.send("/v1/commit", check.formatted("9007199254740992")).statusCode())
          .isEqualTo(200);
      assertThat(cluster.send("/v1/commit", check.formatted("1e3")).statusCode()).isEqualTo(400);
    }
  }

  private static String describeError(HttpResponse<String> response) {
    return response.statusCode() + " " + describeError(JSON.readTree(response.body()));
  }

  private static String describeError(JsonNode error) {
    return error.path("status").asString()
        + " "
        + error.path("error").asString()
        + " "
        + error.path("retryable");
  }
}
