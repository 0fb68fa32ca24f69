package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.JSON;
import static io.tandemlog.http.HttpCluster.addKey;
import static io.tandemlog.http.HttpCluster.formatAppend;
import static io.tandemlog.http.HttpCluster.formatKeylessAppend;
import static io.tandemlog.http.HttpCluster.parseLines;
import static io.tandemlog.http.HttpCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Transaction;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Commits, reads, limits and browser checks, on one node. */
@Timeout(120)
class RequestTest {
  /** Gives a body limit of 2 MiB, and a budget of 3 MiB for all requests. */
  private static final long HTTP_MEMORY_BYTES = 24 << 20;

  private static HttpCluster cluster;

  @BeforeAll
  @Timeout(120)
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new HttpCluster(directory, 1, false, HTTP_MEMORY_BYTES).initialize();
  }

  @AfterAll
  @Timeout(60)
  static void checkReleaseAndStopCluster() throws Exception {
    waitUntil(() -> cluster.getMetric("tandem_http_used{resource=\"request_bytes\"}") == 0);
    cluster.close();
  }

  @Test
  void everyLineMayHaveAByteOrderMark() throws Exception {
    String body = ("\ufeff" + formatAppend("marked", "x") + "\n").repeat(2);
    assertThat(
            HttpCluster.parseLines(
                cluster.send("/v1/commit", body, "Content-Type", "application/x-ndjson").body()))
        .extracting(line -> line.path("status").asString())
        .containsExactly("committed", "committed");
  }

  @Test
  void longTextIsStoredExactly() throws Exception {
    String text = "a\u00e9\u2019\ud83d\ude00\n\"".repeat(20_000);
    String body = formatKeylessAppend("long-text", text);
    String longHeader = "\"headers\":{\"" + "h".repeat(200) + "\":\"v\"},\"data\"";
    for (String variant :
        List.of(
            body,
            body.replace("\ud83d\ude00", "\\ud83d\\ude00"),
            body.replace("\"data\"", longHeader))) {
      cluster.send("/v1/commit", addKey(variant));
    }
    assertThat(HttpCluster.parseLines(cluster.send("/v1/read?stream=long-text", null).body()))
        .extracting(line -> line.path("data").asString().equals(text))
        .containsExactly(true, true, true);
  }

  @Test
  void requestsThatAStopInterruptsAreRetryable(@TempDir Path directory) throws Exception {
    try (HttpCluster two = new HttpCluster(directory, 2, false, 24 << 20).initialize()) {
      two.servers.getLast().kill();
      var responses =
          Stream.of(
                  two.createRequest("/v1/commit", formatAppend("s", "x")),
                  two.createRequest("/v1/stat", "{\"streams\":[\"s\"]}"))
              .map(request -> two.http.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
              .toList();
      waitUntil(() -> two.getMetric("tandem_http_used{resource=\"request_bytes\"}") > 0);
      Thread.sleep(500);
      two.stopHttpServer(0);

      for (var response : responses) {
        assertThat(response.join().statusCode()).isEqualTo(503);
        assertThat(response.join().body())
            .contains("\"error\":\"UNAVAILABLE\"", "\"retryable\":true");
      }
      assertThat(responses.getFirst().join().body()).contains("\"status\":\"unknown\"");
    }
  }

  @Test
  void commitIsVisibleToReadStatAndListing() throws Exception {
    String transaction =
        """
        {"appends": [{"stream": "é/a b", "data": "x\\ny", "headers": {"trace": "1"}},
                     {"stream": "é/c", "data_base64": "/w=="}],
         "cursors": [{"stream": "é/c", "name": "read", "set": 7}]}""";
    assertThat(cluster.send("/v1/commit", addKey(transaction)).body())
        .contains("\"offsets\":[0,0]");
    List<JsonNode> records =
        parseLines(
            cluster.send("/v1/read?stream=%C3%A9/a+b&stream=%C3%A9/c&stream=none", null).body());
    assertThat(records).hasSize(2);
    assertThat(records.get(0).path("data").asString()).isEqualTo("x\ny");
    assertThat(records.get(0).at("/headers/trace").asString()).isEqualTo("1");
    assertThat(records.get(1).path("data_base64").asString()).isEqualTo("/w==");
    assertThat(cluster.send("/v1/stat", "{\"streams\":[\"é/c\"]}").body())
        .isEqualTo(
            "{\"stream\":\"é/c\",\"first_offset\":0,\"next_offset\":1,\"state\":\"active\",\"closed\":false,\"metadata\":{},\"cursors\":{\"read\":7}}\n");
    assertThat(cluster.send("/v1/streams?prefix=%C3%A9/", null).body()).hasLineCount(2);
    assertThat(cluster.send("/v1/explain?stream=%C3%A9/c", null).body())
        .contains("\"next_offset\":1");
    assertThat(cluster.getMetric("tandem_commits_total")).isPositive();
    assertThat(cluster.getMetric("tandem_leaders")).isEqualTo(4);
    waitUntil(() -> cluster.getMetric("tandem_scrub_state{state=\"verified\"}") == 1);
    assertThat(cluster.getMetric("tandem_scrub_verified_age_seconds")).isNotNegative();
  }

  @Test
  void laterPageOfAListingKeepsTheSnapshotThatItNames() throws Exception {
    cluster.append("paged/a", "x");
    cluster.append("paged/b", "x");
    String path = "/v1/streams?prefix=paged/&limit=1";
    String snapshot =
        cluster.send(path, null).headers().firstValue("Tandem-Snapshot").orElseThrow();
    String token = cluster.send(path, null).headers().firstValue("Tandem-Next-Page").orElseThrow();
    cluster.append("paged/b", "y");

    assertThat(cluster.send(path + "&page=" + token, null).body())
        .contains("paged/b", "\"next_offset\":1");
    assertThat(cluster.send(path + "&page=12", null).body()).contains("INVALID_REQUEST", "token");
    assertThat(cluster.send(path + "&after=paged/a&snapshot=" + snapshot, null).body())
        .contains("\"next_offset\":1");
    assertThat(cluster.send(path + "&after=paged/a", null).body()).contains("\"next_offset\":2");
    for (String invalid : List.of("1", "7f".repeat(8) + snapshot.substring(16))) {
      assertThat(cluster.send(path + "&snapshot=" + invalid, null).body())
          .contains("INVALID_REQUEST", "an earlier page");
    }
    assertThat(
            cluster
                .send(path + "&snapshot=" + snapshot.substring(0, 16) + "0".repeat(16), null)
                .body())
        .contains("HISTORY_CHANGED");
  }

  @Test
  void readOfManyStreamsMayExceedTheDeliveryBudget() throws Exception {
    List<String> streams = IntStream.range(0, 1000).mapToObj(index -> "many-" + index).toList();
    Transaction.Builder transaction = Transaction.builder();
    streams.forEach(stream -> transaction.append(stream, "x".repeat(8192)));
    cluster.client.commit(transaction.build()).join();
    assertThat(
            parseLines(
                cluster
                    .send("/v1/read", JSON.writeValueAsString(Map.of("streams", streams)))
                    .body()))
        .extracting(record -> record.path("stream").asString())
        .isEqualTo(streams);
  }

  @Test
  void idempotencyKeyCommitsOnce() throws Exception {
    String body = formatKeylessAppend("keyed", "x");
    assertThat(cluster.send("/v1/commit", body, "Idempotency-Key", "k").body())
        .contains("\"duplicate\":false");
    assertThat(cluster.send("/v1/commit", body, "Idempotency-Key", "\"k\"").body())
        .contains("unknown", "INVALID_REQUEST", "quotation marks");
    assertThat(cluster.send("/v1/commit", body, "Idempotency-Key", "k").body())
        .contains("\"duplicate\":true");
    assertThat(
            cluster
                .send("/v1/commit", formatKeylessAppend("keyed", "y"), "Idempotency-Key", "k")
                .statusCode())
        .isEqualTo(422);
    assertThat(
            cluster
                .send(
                    "/v1/commit",
                    "{\"idempotency_key\":\"other\"," + body.substring(1),
                    "Idempotency-Key",
                    "k")
                .statusCode())
        .isEqualTo(400);
    assertThat(cluster.client.stat("keyed").join().nextOffset()).isEqualTo(1);
  }

  @Test
  void linesCommitInOrderAndFailSeparately() throws Exception {
    String body =
        "\uFEFF" + formatAppend("lines", "0") + "\r\n\r\nnonsense\n" + formatAppend("lines", "1");
    assertThat(
            parseLines(
                cluster.send("/v1/commit", body, "Content-Type", "application/x-ndjson").body()))
        .extracting(
            result ->
                result.path("line")
                    + " "
                    + result.path("status").asString()
                    + " "
                    + result.at("/offsets/0"))
        .containsExactly("1 committed 0", "3 failed ", "4 committed 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      /nowhere                       |                     | 404 | does not exist
      /v1/commit                     |                     | 405 | expected POST
      /v1/commit                     | {"append":[]}       | 400 | append is an unknown field
      /v1/commit | {"appends":[{"stream":"c","data":""}]} | 400 | send the header Idempotency-Key
      /v1/commit | {"appends":[{"stream":"c","data":"","expected_offset":5}],"idempotency_key":"k"} | 409 | "actual":0
      /v1/read                       |                     | 400 | expected stream=NAME
      /v1/read?stream=a&form=1       |                     | 400 | form is unknown
      /v1/read?stream=a&from=soon    |                     | 400 | is not an offset
      /v1/read?stream=$a             |                     | 400 | reserved
      /v1/read?stream=caf%E9         |                     | 400 | stream is not valid UTF-8
      /v1/read?limit=1               | {"streams":["a"]}   | 400 | not in the query string
      /v1/stat                       | {"streams":[1]}     | 400 | expected stream=NAME
      /v1/stat                       | {"streams":[["a"]]} | 400 | nesting depth
      /v1/follow?stream=a&stream=b   |                     | 400 | expected 1
      /v1/follow?stream=$a           |                     | 400 | reserved
      /v1/websocket                  |                     | 400 | WebSocket handshake
      """)
  void badRequestNamesItsCause(String path, String body, int expectedStatus, String expectedText)
      throws Exception {
    HttpResponse<String> response = cluster.send(path, body);
    assertThat(response.body()).contains(expectedText, "\"status\":\"failed\"");
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
  }

  @Test
  void trimmedOffsetIsGone() throws Exception {
    cluster.append("trimmed", "0", "1", "2");
    cluster.client.trim("trimmed", 1).join();
    assertThat(cluster.send("/v1/read?stream=trimmed&from=0", null).statusCode()).isEqualTo(410);
    assertThat(cluster.send("/v1/follow?stream=trimmed&from=0", null).statusCode()).isEqualTo(410);
    assertThat(
            cluster.send("/v1/read", "{\"streams\":[\"trimmed\"],\"from\":1,\"limit\":1}").body())
        .hasLineCount(1)
        .contains("\"data\":\"1\"");
  }

  @Test
  void bodiesAreLimitedSinglyAndTogether() throws Exception {
    byte[] largeBody = formatAppend("large", "x".repeat(3 << 20)).getBytes(UTF_8);
    HttpRequest chunked =
        HttpRequest.newBuilder(cluster.getUri("/v1/commit"))
            .POST(
                HttpRequest.BodyPublishers.ofInputStream(
                    () -> new java.io.ByteArrayInputStream(largeBody)))
            .build();
    assertThat(cluster.http.send(chunked, HttpResponse.BodyHandlers.ofString()).statusCode())
        .isEqualTo(413);
    assertThat(cluster.send("/v1/commit", new String(largeBody, UTF_8)).body())
        .contains("LIMIT_EXCEEDED", "2097152");

    String body = formatAppend("large", "x".repeat(1_500_000));
    try (var _ = cluster.sendRaw("POST /v1/commit HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n")) {
      waitUntil(
          () -> cluster.getMetric("tandem_http_used{resource=\"request_bytes\"}") == 2_000_000);
      assertThat(cluster.send("/v1/commit", body).body()).contains("OVERLOADED");
    }
    waitUntil(() -> cluster.getMetric("tandem_http_used{resource=\"request_bytes\"}") == 0);
    assertThat(cluster.send("/v1/commit", body).body()).contains("\"offsets\":[0]");
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws Exception {
    String body = formatAppend("pipelined", "x");
    String head = " HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n";
    assertThat(
            cluster.exchangeRaw(
                "POST /nowhere"
                    + head
                    + body
                    + "POST /v1/commit"
                    + head
                    + body
                    + "GET /v1/read?stream=pipelined HTTP/1.1\r\nConnection: close\r\n\r\n"))
        .containsSubsequence("404", "committed", "\"data\":\"x\"")
        .endsWith("0\r\n\r\n");
  }

  @Test
  void malformedHttpEndsItsConnection() throws Exception {
    assertThat(cluster.exchangeRaw("nonsense\r\n\r\n")).contains(" 400 ");
    assertThat(
            cluster.exchangeRaw(
                "POST /v1/commit HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"))
        .contains(" 400 ");
    assertThat(cluster.exchangeRaw("GET /v1/read?stream=%zz HTTP/1.0\r\n\r\n"))
        .contains("invalid query string");
    assertThat(
            cluster.exchangeRaw(
                "POST /v1/commit HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n"))
        .contains(" 413 ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      localhost:1     | Origin: http://localhost:1         | 200
      [::1]:1         | Accept: */*                        | 200
      Tandem.example  | Origin: https://tandem.example     | 200
      127.0.0.1       | Origin: https://dashboard.example  | 200
      other.example   | Origin: http://other.example       | 403
      localhost:1     | Origin: http://localhost:2         | 403
      localhost:1     | Origin: null                       | 403
      localhost:1     | Sec-Fetch-Site: cross-site         | 403
      """)
  void hostAndOriginAreChecked(String host, String header, int expectedStatus) throws Exception {
    String body = formatKeylessAppend("origin", "x");
    long offset = cluster.client.stat("origin").join().nextOffset();
    assertThat(
            cluster.exchangeRaw(
                "POST /v1/commit HTTP/1.0\r\nIdempotency-Key: "
                    + offset
                    + "\r\nHost: "
                    + host
                    + "\r\n"
                    + header
                    + "\r\nContent-Length: "
                    + body.length()
                    + "\r\n\r\n"
                    + body))
        .startsWith("HTTP/1.0 " + expectedStatus);
    assertThat(cluster.client.stat("origin").join().nextOffset())
        .isEqualTo(expectedStatus == 200 ? offset + 1 : offset);
  }

  @Test
  void allowedOriginPassesThePreflight() throws Exception {
    assertThat(
            cluster.exchangeRaw(
                "OPTIONS /v1/commit HTTP/1.0\r\nOrigin: "
                    + HttpCluster.ALLOWED_ORIGIN
                    + "\r\nAccess-Control-Request-Method: POST"
                    + "\r\nAccess-Control-Request-Headers: Idempotency-Key\r\n\r\n"))
        .contains(
            " 200 ",
            "access-control-allow-origin: " + HttpCluster.ALLOWED_ORIGIN,
            "Idempotency-Key");
  }

  @Test
  void openApiFileListsEveryEndpoint() throws Exception {
    assertThat(
            cluster
                .send("/openapi.yaml", null)
                .body()
                .lines()
                .filter(line -> line.startsWith("  /"))
                .map(line -> line.strip().replace(":", "")))
        .containsExactlyInAnyOrderElementsOf(
            Route.getPaths().stream()
                .filter(path -> !path.equals("/") && !path.contains("."))
                .toList());
  }

  @Test
  void curlCommitsAndFollows() throws Exception {
    String curl = HttpCluster.findProgram("curl");
    Process follow =
        new ProcessBuilder(
                curl, "-sN", "--noproxy", "*", cluster.getUri("/v1/follow?stream=curl").toString())
            .start();
    try {
      Process commit =
          new ProcessBuilder(
                  curl,
                  "-s",
                  "--noproxy",
                  "*",
                  "-H",
                  "Expect: 100-continue",
                  "-d",
                  formatAppend("curl", "hello"),
                  cluster.getUri("/v1/commit").toString())
              .start();
      assertThat(JSON.readTree(commit.getInputStream()).path("status").asString())
          .isEqualTo("committed");
      assertThat(
              follow
                  .inputReader()
                  .lines()
                  .filter(line -> line.contains("\"data\":"))
                  .findFirst()
                  .orElseThrow())
          .contains("\"data\":\"hello\"");
    } finally {
      follow.destroy();
    }
  }

  @Test
  void nodeWithoutClusterIsNotReady(@TempDir Path directory) throws Exception {
    try (HttpCluster empty = new HttpCluster(directory, 1, false, HTTP_MEMORY_BYTES)) {
      assertThat(empty.send("/live", null).statusCode()).isEqualTo(200);
      assertThat(empty.send("/ready", null).statusCode()).isEqualTo(503);
      assertThat(empty.send("/rejoined", null).statusCode()).isEqualTo(503);
      String healthCheck = "OPTIONS /ready HTTP/1.0\r\n";
      assertThat(empty.exchangeRaw(healthCheck + "\r\n")).contains(" 503 ");
      assertThat(empty.exchangeRaw(healthCheck + "Access-Control-Request-Method: GET\r\n\r\n"))
          .contains(" 200 ", "access-control-allow-methods");
      assertThat(cluster.exchangeRaw(healthCheck + "\r\n")).contains(" 200 ");
      assertThat(empty.send("/v1/commit", formatAppend("a", "x")).body())
          .contains("NOT_INITIALIZED");
      assertThat(empty.getMetric("tandem_ready")).isZero();
      empty.initialize();
      waitUntil(() -> empty.send("/v1/commit", formatAppend("a", "x")).statusCode() == 200);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, HTTP/1.1", "2000, HTTP/1.1", "2000, HTTP/1.0"})
  void batchResponseHasEveryLineAndTheirHighestTimestamp(int lineCount, String version)
      throws Exception {
    String body =
        Stream.generate(() -> formatAppend(version, "x") + "\n")
            .limit(lineCount)
            .collect(Collectors.joining());
    String response =
        cluster.exchangeRaw(
            "POST /v1/commit %s\r\nConnection: close\r\nContent-Type: application/x-ndjson\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(version, body.length(), body));

    String header =
        response
            .lines()
            .filter(line -> line.startsWith(SeenTimestamp.HEADER))
            .findFirst()
            .orElseThrow();
    long seenTimestamp = Long.parseLong(header.replaceAll("\\D", ""));
    List<JsonNode> results =
        response.lines().filter(line -> line.startsWith("{")).map(JSON::readTree).toList();
    assertThat(results).hasSize(lineCount);
    for (int index = 0; index < lineCount; index++) {
      JsonNode result = results.get(index);
      assertThat(result.path("line").asInt()).isEqualTo(index + 1);
      assertThat(result.at("/offsets/0").asInt()).isEqualTo(index);
      assertThat(Long.parseLong(result.path("timestamp").asString())).isBetween(1L, seenTimestamp);
    }
  }

  @Test
  void queryWithStreamsIsRefusedInAnyOrder() throws Exception {
    for (String query : List.of("streams=b&stream=a", "stream=a&streams=b")) {
      assertThat(cluster.send("/v1/read?" + query, null).statusCode()).isEqualTo(400);
    }
  }
}
