package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.security.Tokens;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Follows over WebSockets and server-sent events. */
@Timeout(120)
class FollowTest {
  /** Gives a limit of 12,288 follows. */
  private static final long HTTP_MEMORY_BYTES = 24 << 20;

  private static HttpCluster cluster;

  @BeforeAll
  @Timeout(120)
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new HttpCluster(directory, 1, false, HTTP_MEMORY_BYTES).initialize();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  @Timeout(60)
  void waitForRelease() throws Exception {
    for (String series :
        List.of(
            "tandem_follows",
            "tandem_http_used{resource=\"follows\"}",
            "tandem_http_used{resource=\"viewers\"}",
            "tandem_http_used{resource=\"clients\"}")) {
      waitUntil(() -> cluster.getMetric(series) == 0);
    }
  }

  @Test
  void creditStallsOnlyItsOwnFollow() throws Exception {
    cluster.append("limited", "0", "1", "2", "3");
    try (JsonSocket socket = openSocket()) {
      socket.send("{'type':'follow','streams':['limited'],'credit':1}");
      assertNextEvents(socket, "opened 0", "record 0");
      socket.send("{'type':'follow','streams':['free'],'from':'tail','headers_only':true}");
      assertNextEvents(socket, "opened 0");
      assertThat(socket.takeEvent().path("type").asString()).isEqualTo("caught_up");
      cluster.append("free", "abc");
      assertThat(socket.takeEvent().toString())
          .contains("\"stream\":\"free\"", "\"data_length\":3");
      assertThat(cluster.send("/v1/node", null).body())
          .contains("\"slowest\":[{\"stream\":\"limited\",\"lag\":3,\"stalled\":true}]");

      socket.send("{'type':'credit','streams':['limited'],'credit':2}");
      assertNextEvents(socket, "record 1", "record 2");
      socket
          .send("{'type':'unfollow','streams':['limited']}")
          .send("{'type':'follow','offsets':{'limited':3}}");
      assertNextEvents(socket, "unfollowed", "opened 3", "record 3");
      cluster.client.delete("limited").join();
      assertNextEvents(socket, "ended STREAM_DELETED");
    }
  }

  @Test
  void closedStreamEndsItsFollowsAndIsReadByTime() throws Exception {
    cluster.append("ends/a", "0");
    String close =
        "{'idempotency_key':'k','appends':[{'stream':'ends/a','data':'1'}],'close':['ends/a']}"
            .replace('\'', '"');
    String time =
        "time:"
            + HttpCluster.JSON
                .readTree(cluster.send("/v1/commit", close).body())
                .path("timestamp")
                .asString();
    try (JsonSocket socket = openSocket()) {
      socket.send("{'type':'follow','streams':['ends/a'],'from':'" + time + "'}");
      assertNextEvents(socket, "opened 1", "record 1", "ended STREAM_CLOSED");
    }
    assertThat(cluster.send("/v1/follow?stream=ends/a", null).body())
        .containsSubsequence("event: record", "event: ended", "STREAM_CLOSED");
    assertThat(cluster.send("/v1/commit", HttpCluster.formatAppend("ends/a", "late")).statusCode())
        .isEqualTo(410);
    assertThat(
            HttpCluster.parseLines(cluster.send("/v1/read?prefix=ends/&to=" + time, null).body()))
        .extracting(line -> line.path("data").asString())
        .containsExactly("0");
    assertThat(cluster.send("/v1/lag?prefix=ends/&cursor=c", null).body()).contains("\"lag\":2");
    assertThat(cluster.send("/v1/lag?prefix=ends/", null).statusCode()).isEqualTo(400);
  }

  @Test
  void socketFollowsAPrefixWithCreditAndResumes() throws Exception {
    cluster.append("job/a", "0", "1");
    try (JsonSocket socket = openSocket()) {
      socket.send("{'type':'follow','prefix':'job/','from':'tail','credit':1}");
      assertNextEvents(socket, "opened 2", "prefix_opened");
      cluster.append("job/b", "0", "1");
      assertNextEvents(socket, "opened 0", "record 0");
      socket.send("{'type':'credit','streams':['job/b'],'credit':1}");
      assertNextEvents(socket, "record 1");
      socket.send("{'type':'follow','prefix':'j'}").send("{'type':'follow','streams':['job/c']}");
      assertNextEvents(socket, "error INVALID_REQUEST", "error INVALID_REQUEST");

      socket.send("{'type':'unfollow','prefix':'job/'}");
      assertNextEvents(socket, "unfollowed");
      socket.send("{'type':'follow','prefix':'job/','from':'tail','offsets':{'job/a':2}}");
      assertNextEvents(socket, "prefix_ended INVALID_REQUEST");
      socket.send("{'type':'follow','prefix':'job/b','offsets':{'job/b':2}}");
      assertNextEvents(socket, "opened 2", "prefix_opened");
      cluster.client.delete("job/b").join();
      assertNextEvents(socket, "ended STREAM_DELETED");
    }
  }

  @Test
  void prefixWithMoreStreamsThanTheNodeAllowsEndsAndReleasesThem() throws Exception {
    for (int batch = 0; batch < 13; batch++) {
      Transaction.Builder builder = Transaction.builder();
      for (int index = 0; index < 1000; index++) {
        builder.append("many/" + batch + "/" + index, "");
      }
      cluster.client.commit(builder.build()).join();
    }
    try (JsonSocket socket = openSocket()) {
      socket.send("{'type':'follow','prefix':'many/','credit':0}");
      String summary = socket.takeSummary();
      while (summary.equals("opened 0")) {
        summary = socket.takeSummary();
      }
      assertThat(summary).isEqualTo("prefix_ended OVERLOADED");
      assertThat(cluster.getMetric("tandem_http_used{resource=\"follows\"}")).isZero();
    }
  }

  @Test
  void eventStreamOfAPrefixResumesFromOffsetsButNotFromAnEventId() throws Exception {
    cluster.append("feed/a", "0", "1");
    assertThat(readEventHeads("/v1/follow?prefix=feed/", 2))
        .containsExactly("event: opened", "id: prefix");
    HttpResponse<String> refusal =
        cluster.send("/v1/follow?prefix=feed/", null, "Last-Event-ID", "prefix");
    assertThat(refusal.statusCode()).isEqualTo(400);
    assertThat(refusal.body()).contains("POST its prefix and offsets");

    var request =
        cluster.createRequest("/v1/follow", "{\"prefix\":\"feed/\",\"offsets\":{\"feed/a\":1}}");
    try (Stream<String> lines =
        cluster.http.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
      cluster.append("feed/b", "2");
      assertThat(
              lines
                  .filter(line -> line.contains("next_position"))
                  .limit(2)
                  .map(line -> HttpCluster.JSON.readTree(line.substring("data:".length())))
                  .map(record -> record.get("data").asString()))
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  @Test
  void badMessagesLeaveTheSocketUsable() throws Exception {
    try (JsonSocket socket = openSocket()) {
      socket.send("nonsense").send("{'type':'other'}").send("{'type':'follow','streams':['$a']}");
      assertNextEvents(
          socket, "error INVALID_REQUEST", "error INVALID_REQUEST", "ended INVALID_REQUEST");
      socket.send(
          HttpCluster.JSON.writeValueAsString(
              Map.of(
                  "type",
                  "follow",
                  "streams",
                  IntStream.range(0, 13_000).mapToObj(index -> "s" + index).toList())));
      assertNextEvents(socket, "error OVERLOADED");
      socket.send("{'type':'follow','streams':['a']}");
      assertNextEvents(socket, "opened 0");
      socket.send("{'type':'follow','streams':['a']}");
      assertNextEvents(socket, "error INVALID_REQUEST");
    }
    assertThatThrownBy(
            () ->
                new JsonSocket(
                    cluster.http.newWebSocketBuilder().header("Origin", "https://other.example"),
                    cluster.getUri("/v1/websocket")))
        .hasStackTraceContaining("403");
  }

  @Test
  void eventStreamResumesAfterLastEventId() throws Exception {
    cluster.append("events", "0", "1", "2");
    String path = "/v1/follow?stream=events&from=tail";
    List<String> heads = readEventHeads(path, 2);
    String history = heads.getLast().substring("id: 2".length());
    assertThat(history).matches("@[0-9a-f]+");
    assertThat(heads).containsExactly("event: opened", "id: 2" + history);
    // An id has the history of its record's next_position.
    List<String> ids =
        cluster
            .send("/v1/read?stream=events", null)
            .body()
            .lines()
            .map(JsonMapper.shared()::readTree)
            .map(
                record ->
                    record
                        .get("next_position")
                        .asString()
                        .replaceFirst("\\d+", record.get("offset").asString()))
            .toList();
    assertThat(ids.getLast()).isEqualTo("2" + history);
    for (String id : List.of("0", "0" + history, ids.getFirst())) {
      assertThat(readEventHeads(path, 6, "Last-Event-ID", id))
          .containsExactly(
              "event: opened",
              "id: " + ids.get(0),
              "event: record",
              "id: " + ids.get(1),
              "event: record",
              "id: " + ids.get(2));
    }
    assertThat(cluster.send(path, null, "Last-Event-ID", "0@nonsense").statusCode()).isEqualTo(400);
    assertThat(cluster.send("/v1/read?stream=events&from=0" + history, null).statusCode())
        .isEqualTo(400);
  }

  @Test
  void followDoesNotResumeOnAnotherCluster(@TempDir Path directory) throws Exception {
    cluster.append("recreated", "old");
    String path = "/v1/follow?stream=recreated";
    String id = readEventHeads(path, 4).getLast().substring("id: ".length());
    try (HttpCluster other = new HttpCluster(directory, 1, false, HTTP_MEMORY_BYTES).initialize();
        JsonSocket socket = openSocket();
        JsonSocket otherSocket =
            new JsonSocket(other.http.newWebSocketBuilder(), other.getUri("/v1/websocket"))) {
      other.append("recreated", "new 0", "new 1");

      var response =
          other.http.send(
              other.createRequest(path, null, "Last-Event-ID", id),
              HttpResponse.BodyHandlers.ofLines());
      try (Stream<String> lines = response.body()) {
        assertThat(response.statusCode()).isEqualTo(410);
        assertThat(lines.findFirst().orElseThrow()).contains("HISTORY_CHANGED");
      }

      String history =
          socket
              .send("{'type':'follow','streams':['recreated'],'credit':0}")
              .takeEvent()
              .path("history")
              .asString();
      String resume = "{'type':'follow','offsets':{'recreated':'0@" + history + "'}}";
      assertNextEvents(otherSocket.send(resume), "ended HISTORY_CHANGED");
      assertNextEvents(
          socket.send("{'type':'unfollow','streams':['recreated']}").send(resume),
          "unfollowed",
          "opened 0",
          "record 0");
    }
  }

  @Test
  void deleteEndsAFollowThatIsBehindAsTrimmed() throws Exception {
    cluster.append("unread", "0", "1");
    try (JsonSocket socket = openSocket()) {
      assertNextEvents(
          socket.send("{'type':'follow','streams':['unread'],'credit':1}"), "opened 0", "record 0");
      cluster.client.delete("unread").join();
      assertNextEvents(socket, "ended OFFSET_TRIMMED");
    }
  }

  @Test
  void eventStreamSetsAShortRetryDelayOnce() throws Exception {
    var request = cluster.createRequest("/v1/follow?stream=retry", null);
    try (Stream<String> lines =
        cluster.http.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
      assertThat(lines.limit(8).filter(line -> line.startsWith("retry")))
          .containsExactly("retry: 100");
    }
  }

  @Test
  void unknownQueryParameterNamesTheParameterStream() throws Exception {
    assertThat(cluster.send("/v1/follow?name=a", null).body()).contains("expected stream, prefix");
    assertThat(cluster.send("/v1/follow", "{\"name\":1}").body())
        .contains("expected streams, prefix");
  }

  @Test
  void eventStreamTurnsOffProxyBuffering() throws Exception {
    var response =
        cluster.http.send(
            cluster.createRequest("/v1/follow?stream=a", null),
            HttpResponse.BodyHandlers.ofInputStream());
    response.body().close();
    assertThat(response.headers().firstValue("X-Accel-Buffering")).hasValue("no");
  }

  @Test
  void messageLimitFollowsTheHeapAndIsReported(@TempDir Path directory) throws Exception {
    try (HttpCluster one = new HttpCluster(directory, 1, false, 36 << 20).initialize();
        JsonSocket socket =
            new JsonSocket(one.http.newWebSocketBuilder(), one.getUri("/v1/websocket"))) {
      assertNextEvents(
          socket.send("{'type':'follow','streams':['a']}" + " ".repeat(2_500_000)), "opened 0");
      assertNextEvents(socket.send(" ".repeat((3 << 20) + 1)), "closed LIMIT_EXCEEDED");
    }
  }

  @Test
  void readsWithoutALeaderLeaveClientsForOthers(@TempDir Path directory) throws Exception {
    try (HttpCluster three =
        new HttpCluster(directory, 3, false, HTTP_MEMORY_BYTES).initialize(1)) {
      three.servers.get(1).kill();
      List<Socket> sockets = new ArrayList<>();
      for (int index = 0; index < 120; index++) {
        sockets.add(three.sendRaw("GET /v1/read?stream=s" + index + " HTTP/1.1\r\n\r\n"));
        three.send("/ready", null);
      }
      var statuses = new LinkedBlockingQueue<Integer>();
      for (int index = 0; index < 8; index++) {
        var _ =
            three
                .http
                .sendAsync(
                    three.createRequest("/v1/read?stream=s" + index, null),
                    HttpResponse.BodyHandlers.discarding())
                .thenAccept(response -> statuses.add(response.statusCode()));
      }
      assertThat(statuses.take()).isEqualTo(200);
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void waitingReadsUseOnlyTheirOwnClients(@TempDir Path directory) throws Exception {
    try (HttpCluster three =
        new HttpCluster(directory, 3, false, HTTP_MEMORY_BYTES).initialize(1)) {
      three.servers.get(1).kill();
      List<Socket> sockets = new ArrayList<>();
      for (int index = 0; index < 120; index++) {
        sockets.add(three.sendRaw("GET /v1/read?stream=s" + index + " HTTP/1.1\r\n\r\n"));
        three.send("/ready", null);
      }
      for (Socket socket : sockets) {
        socket.close();
      }
      // A request on a shared client would continue after its caller has left.
      assertThat(three.getMetric("tandem_http_used{resource=\"shared_clients\"}")).isZero();
      waitUntil(() -> three.getMetric("tandem_http_used{resource=\"clients\"}") == 0);
    }
  }

  @Test
  void readOnABusyNodeTakesOneConnectionOfItsToken(@TempDir Path directory) throws Exception {
    try (HttpCluster one = new HttpCluster(directory, 1, true, HTTP_MEMORY_BYTES).initialize()) {
      String token = Tokens.createToken(new SecureRandom());
      String arguments =
          "{'name':'reader','sha256':'%s','grants':['read:'],'max_connections':1}"
              .formatted(Tokens.hashToken(token));
      one.client.admin("token.create", arguments.replace('\'', '"')).join();
      for (int index = 0; index < 8; index++) {
        one.http.send(
            one.createRequest(
                "/v1/follow?stream=a", null, "Authorization", "Bearer " + HttpCluster.SECRET),
            HttpResponse.BodyHandlers.ofInputStream());
      }
      var response = one.send("/v1/read?stream=a", null, "Authorization", "Bearer " + token);
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    }
  }

  @Test
  void callerThatDoesNotReadLeavesItsBacklogInTheLog() throws Exception {
    int recordCount = 640;
    try (Socket follow = cluster.sendRaw("GET /v1/follow?stream=backlog HTTP/1.0\r\n\r\n")) {
      for (int count = 0; count < recordCount; count += 32) {
        cluster.append(
            "backlog", Collections.nCopies(32, "x".repeat(64 << 10)).toArray(String[]::new));
      }
      try (Socket read = cluster.sendRaw("GET /v1/read?stream=backlog HTTP/1.0\r\n\r\n")) {
        waitUntil(() -> cluster.getMetric("tandem_slow_follows{state=\"stalled\"}") == 2);
        // Of 40 MiB, the kernel's socket buffers hold most of what has left the log.
        assertThat(cluster.getMetric("tandem_follow_max_lag_records"))
            .isGreaterThan(recordCount * 0.75);
        for (Socket socket : List.of(follow, read)) {
          assertThat(
                  new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                      .lines()
                      .filter(line -> line.contains("\"data\":"))
                      .limit(recordCount)
                      .map(
                          line ->
                              HttpCluster.JSON
                                  .readTree(line.substring(line.indexOf('{')))
                                  .path("offset")
                                  .asInt()))
              .isEqualTo(IntStream.range(0, recordCount).boxed().toList());
        }
      }
    }
  }

  @Test
  void stalledCallerLosesItsShareOfTheBudgetToAReader() throws Exception {
    String series = "tandem_http_used{resource=\"large_record_bytes\"}";
    cluster.append("large", "\1".repeat(4 << 20));
    try (Socket stalled = cluster.sendRaw("GET /v1/follow?stream=large HTTP/1.0\r\n\r\n")) {
      waitUntil(() -> cluster.getMetric(series) > 0);
      assertThat(cluster.send("/v1/read?stream=large", null).body().length())
          .isGreaterThan(6 * (4 << 20));
      // The budget holds only one such record.
      assertThat(stalled.getInputStream().readAllBytes().length).isLessThan(6 * (4 << 20));
    }
    waitUntil(() -> cluster.getMetric(series) == 0);
  }

  @Test
  void incompleteHttp10ReadEndsWithAReset(@TempDir Path directory) throws Exception {
    try (HttpCluster one = new HttpCluster(directory, 1, false, HTTP_MEMORY_BYTES).initialize()) {
      for (int count = 0; count < 10; count++) {
        one.append("long", Collections.nCopies(32, "x".repeat(64 << 10)).toArray(String[]::new));
      }
      String request = "GET /v1/read?stream=long HTTP/1.0\r\n\r\n";
      try (Socket complete = one.sendRaw(request)) {
        String response = new String(complete.getInputStream().readAllBytes(), UTF_8);
        assertThat(HttpCluster.parseLines(response.split("\r\n\r\n", 2)[1]).size()).isEqualTo(320);
      }
      try (Socket incomplete = one.sendRaw(request)) {
        assertThat(incomplete.getInputStream().readNBytes(1000)).hasSize(1000);
        one.stopHttpServer(0);
        assertThatThrownBy(() -> incomplete.getInputStream().readAllBytes())
            .isInstanceOf(SocketException.class);
      }
    }
  }

  @Test
  void followResumesOnAnotherNodeAfterAStop(@TempDir Path directory) throws Exception {
    try (HttpCluster three = new HttpCluster(directory, 3, false, HTTP_MEMORY_BYTES).initialize();
        JsonSocket first =
            new JsonSocket(three.http.newWebSocketBuilder(), three.getUri("/v1/websocket"))) {
      three.append("moved", "0");
      assertNextEvents(first.send("{'type':'follow','streams':['moved']}"), "opened 0", "record 0");
      three.servers.getFirst().close();
      assertNextEvents(first, "closed UNAVAILABLE");
      assertThat(first.closeStatus.join()).isEqualTo(1013);
      three.append("moved", "1");
      try (JsonSocket second =
          new JsonSocket(
              three.http.newWebSocketBuilder(),
              URI.create("ws://127.0.0.1:" + three.getPort(1) + "/v1/websocket"))) {
        assertNextEvents(
            second.send("{'type':'follow','offsets':{'moved':1}}"), "opened 1", "record 1");
      }
    }
  }

  private static JsonSocket openSocket() {
    return new JsonSocket(cluster.http.newWebSocketBuilder(), cluster.getUri("/v1/websocket"));
  }

  private static void assertNextEvents(JsonSocket socket, String... expectedSummaries)
      throws InterruptedException {
    for (String expectedSummary : expectedSummaries) {
      assertThat(socket.takeSummary()).isEqualTo(expectedSummary);
    }
  }

  private static List<String> readEventHeads(String path, int lineCount, String... headers)
      throws Exception {
    try (Stream<String> lines =
        cluster
            .http
            .send(cluster.createRequest(path, null, headers), HttpResponse.BodyHandlers.ofLines())
            .body()) {
      return lines.filter(line -> line.matches("(event|id): .*")).limit(lineCount).toList();
    }
  }
}
