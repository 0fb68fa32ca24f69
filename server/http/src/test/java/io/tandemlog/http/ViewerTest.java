package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.MAX_VIEWER_COUNT;
import static io.tandemlog.http.HttpCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The limits of event streams and WebSockets, and their isolation from other calls. */
@Timeout(120)
class ViewerTest {
  /** Gives limits of 256 other connections, and of 3 MiB for the viewers' unsent output. */
  private static final long HTTP_MEMORY_BYTES = 24 << 20;

  private static HttpCluster cluster;
  private final List<Socket> sockets = new ArrayList<>();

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
  void closeViewers() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    waitUntil(() -> getViewerCount() == 0);
    waitUntil(() -> cluster.getServices().viewerOutputs().quota.getUsedAmount() == 0);
  }

  @Test
  void viewersAtTheirLimitBlockNoReadOrCommit() throws Exception {
    for (int index = 1; index < MAX_VIEWER_COUNT; index++) {
      assertThat(openViewer("idle", "")).contains(" 200 ");
    }
    try (var _ =
        new JsonSocket(cluster.http.newWebSocketBuilder(), cluster.getUri("/v1/websocket"))) {
      assertThat(cluster.send("/v1/follow?stream=a", null).body())
          .contains("OVERLOADED", MAX_VIEWER_COUNT + " HTTP viewers");
      var refusal =
          cluster.send(
              "/v1/follow?stream=a", null, "Accept", "text/event-stream", "Last-Event-ID", "7");
      assertThat(refusal.statusCode()).isEqualTo(200);
      assertThat(refusal.body())
          .startsWith("event: closed\nid: 7\nretry: 1000\n")
          .contains("OVERLOADED");
      assertThat(cluster.send("/v1/commit", HttpCluster.formatAppend("other", "x")).statusCode())
          .isEqualTo(200);
      assertThat(cluster.exchangeRaw("GET /v1/read?stream=other HTTP/1.0\r\n\r\n"))
          .contains("\"data\":\"x\"");
    }
  }

  @Test
  void oneTokenLeavesViewersForOthers() throws Exception {
    String token = "Authorization: Bearer tdm_first\r\n";
    for (int index = 0; index < MAX_VIEWER_COUNT / 8 * 7; index++) {
      assertThat(openViewer("idle", token)).contains(" 200 ");
    }
    assertThat(openViewer("idle", token)).contains(" 503 ");
    assertThat(openViewer("idle", "Authorization: Bearer tdm_second\r\n")).contains(" 200 ");
  }

  @Test
  void stalledReadsOfOneTokenLeaveClientsForOthers() throws Exception {
    for (int index = 0; index < 4; index++) {
      cluster.append("long", Collections.nCopies(128, "x".repeat(8 << 10)).toArray(String[]::new));
    }
    String token = "Authorization: Bearer tdm_first\r\n";
    for (int index = 0; index < 14; index++) {
      assertThat(startCall("/v1/read?stream=long", token)).contains(" 200 ");
    }
    assertThat(startCall("/v1/read?stream=long", token)).contains(" 503 ");
    assertThat(startCall("/v1/read?stream=long", "Authorization: Bearer tdm_second\r\n"))
        .contains(" 200 ");
  }

  @Test
  void stalledViewersShareOneBudgetAndTheOldestAreClosed() throws Exception {
    int viewerCount = 100;
    for (int index = 0; index < viewerCount; index++) {
      assertThat(openViewer("busy", "")).contains(" 200 ");
    }
    var budget = cluster.getServices().viewerOutputs().quota;
    while (getViewerCount() == viewerCount) {
      cluster.append("busy", Collections.nCopies(16, "x".repeat(8 << 10)).toArray(String[]::new));
    }
    assertThat(budget.getRefusalCount()).isPositive();
    waitUntil(() -> budget.getUsedAmount() <= budget.getLimit());
  }

  private static long getViewerCount() {
    return cluster.getServices().viewers().quota.getUsedAmount();
  }

  private String openViewer(String stream, String headers) throws IOException {
    return startCall("/v1/follow?stream=" + stream, headers);
  }

  /** Returns the status line. */
  private String startCall(String path, String headers) throws IOException {
    sockets.add(cluster.sendRaw("GET " + path + " HTTP/1.1\r\n" + headers + "\r\n"));
    return new BufferedReader(new InputStreamReader(sockets.getLast().getInputStream(), UTF_8))
        .readLine();
  }
}
