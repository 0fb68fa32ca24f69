package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.formatAppend;
import static io.tandemlog.http.HttpCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.Limits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a request makes a node hold is charged to a budget, or is small. */
@Timeout(120)
class MemoryLimitTest {
  /** Gives budgets of 3 MiB for requests and for commits, and 6 MiB for unsent records. */
  private static final long HTTP_MEMORY_BYTES = 24 << 20;

  private final List<Socket> sockets = new ArrayList<>();
  private HttpCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new HttpCluster(directory, 1, false, HTTP_MEMORY_BYTES).initialize();
    waitUntil(() -> cluster.send("/v1/commit", formatAppend("s", "")).statusCode() == 200);
  }

  @AfterEach
  @Timeout(60)
  void checkReleaseAndStopCluster() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    for (String resource : List.of("request_bytes", "commit_bytes", "large_record_bytes")) {
      waitUntil(() -> getUsedAmount(resource) == 0);
    }
    cluster.close();
  }

  @Test
  void propertyNamesAreNotRetained() throws Exception {
    long startBytes = measureLiveHeapBytes();
    for (int index = 0; index < 400; index++) {
      String body = "{\"" + index + "x".repeat(49_000) + "\":1}";
      assertThat(cluster.send("/v1/stat", body).statusCode()).isEqualTo(400);
      assertThat(cluster.send("/v1/commit", body).body()).contains("is an unknown field");
    }
    assertThat(measureLiveHeapBytes() - startBytes).isLessThan(15 << 20);
  }

  @Test
  void cursorsAreChargedToStatAndOmittedFromARead() throws Exception {
    StringBuilder query = new StringBuilder();
    for (int stream = 0; stream < 13; stream++) {
      Transaction.Builder transaction = Transaction.builder();
      for (int cursor = 0; cursor < 1024; cursor++) {
        transaction.setCursor("c" + stream, "%0255d".formatted(cursor), 1);
      }
      cluster.client.commit(transaction.build()).join();
      query.append("&stream=c").append(stream);
    }
    assertThat(cluster.send("/v1/stat?" + query, null).statusCode()).isEqualTo(413);
    assertThat(cluster.send("/v1/read?" + query, null).statusCode()).isEqualTo(200);
    assertThat(HttpCluster.parseLines(cluster.send("/v1/stat?stream=c0&stream=c1", null).body()))
        .extracting(state -> state.path("cursors").size())
        .containsExactly(1024, 1024);
  }

  @Test
  void statesOfAReadAreCharged() throws Exception {
    for (int part = 0; part < 2; part++) {
      Transaction.Builder transaction = Transaction.builder();
      for (int index = 0; index < 1000; index++) {
        transaction.append("long/%d%0249d".formatted(part, index), "");
      }
      cluster.client.commit(transaction.build()).join();
    }
    String body =
        HttpCluster.JSON.writeValueAsString(Map.of("streams", Collections.nCopies(13_000, "s")));

    assertThat(cluster.send("/v1/read", body).statusCode()).isEqualTo(413);
    assertThat(cluster.send("/v1/read?prefix=long/", null).statusCode()).isEqualTo(413);
    assertThat(cluster.send("/v1/read?prefix=long/" + "0".repeat(248), null).body().lines())
        .hasSize(100);
  }

  @Test
  void statOfSeveralPagesKeepsTheOrder() throws Exception {
    List<String> streams = new ArrayList<>(Collections.nCopies(10_000, "none"));
    streams.add("s");
    String body = HttpCluster.JSON.writeValueAsString(Map.of("streams", streams));
    List<String> lines = cluster.send("/v1/stat", body).body().lines().toList();
    assertThat(lines).hasSize(10_001).last().asString().contains("\"s\"", "\"next_offset\":1");
  }

  @Test
  void commitsThatTimedOutStayChargedAcrossCredentials() throws Exception {
    String[] otherCaller = {"Authorization", "Bearer other"};
    cluster.send("/v1/commit", formatAppend("s", ""), otherCaller);
    String body = formatAppend("s", "x".repeat(1_800_000));
    var resumption = cluster.pauseLoops();
    try {
      assertThat(cluster.send("/v1/commit?timeout_ms=200", body).body()).contains("unknown");
      assertThat(cluster.send("/v1/commit?timeout_ms=200", body, otherCaller).body())
          .contains("\"status\":\"unknown\"", "OVERLOADED");
    } finally {
      resumption.complete(null);
    }
    waitUntil(() -> getUsedAmount("commit_bytes") == 0);
    assertThat(cluster.client.stat("s").join().nextOffset()).isEqualTo(3);
  }

  @Test
  void finishedLinesAreNotChargedWhileAnotherLineIsPending() throws Exception {
    String invalidLine = formatAppend("$", "x".repeat(1_000_000));
    String body = invalidLine + "\n" + formatAppend("s", "");
    String[] headers = {"Content-Type", "application/x-ndjson"};
    var resumption = cluster.pauseLoops();
    try {
      for (int index = 0; index < 5; index++) {
        assertThat(cluster.send("/v1/commit?timeout_ms=200", body, headers).body())
            .contains("INVALID_REQUEST")
            .doesNotContain("OVERLOADED");
      }
    } finally {
      resumption.complete(null);
    }
  }

  @Test
  void waitingBatchReleasesItsBodyAndTheChargeOfFinishedLines() throws Exception {
    String pendingLine = formatAppend("s", "");
    String body = formatAppend("$", "x".repeat(1_000_000)) + "\n" + pendingLine;
    String request = formatWaitingBatch(body);
    long startBytes = measureLiveHeapBytes();
    var resumption = cluster.pauseLoops();
    try {
      for (int index = 0; index < 30; index++) {
        sockets.add(cluster.sendRaw(request));
        int pendingBytes = sockets.size() * (pendingLine.length() + Limits.COMMIT_OVERHEAD_BYTES);
        waitUntil(() -> cluster.getServices().commitShares().quota.getUsedAmount() == pendingBytes);
        waitUntil(() -> cluster.getServices().requestBytes().getUsedAmount() < 500_000);
      }
      assertThat(measureLiveHeapBytes() - startBytes).isLessThan(15 << 20);
    } finally {
      resumption.complete(null);
    }
    for (Socket socket : sockets) {
      assertThat(readUntil(socket, "committed")).contains("INVALID_REQUEST");
    }
  }

  @Test
  void waitingBatchHoldsFewBytesPerLineAndNoneOnceItsCallerHasLeft(@TempDir Path directory)
      throws Exception {
    try (HttpCluster three =
        new HttpCluster(directory, 3, false, HTTP_MEMORY_BYTES).initialize(1)) {
      String healthyStream = three.findStreamLedBy(0);
      String waitingLine = formatAppend(three.findStreamLedBy(1), "");
      int lineCount = 2000;
      StringBuilder body = new StringBuilder(waitingLine);
      for (int index = 0; index < lineCount; index++) {
        body.append('\n').append(formatAppend(healthyStream, ""));
      }
      three.servers.get(1).kill();
      HttpServices services = three.getServices();

      try (var _ = three.sendRaw(formatWaitingBatch(body.toString()))) {
        waitUntil(
            () ->
                services.commitShares().quota.getUsedAmount()
                    == waitingLine.length() + Limits.COMMIT_OVERHEAD_BYTES);
        assertThat(three.send("/v1/stat?stream=" + healthyStream, null).body())
            .contains("\"next_offset\":" + lineCount);
        assertThat(services.requestBytes().getUsedAmount()).isBetween(1L, 32L * lineCount);
      }
      waitUntil(() -> services.requestBytes().getUsedAmount() == 0);
    }
  }

  private static String formatWaitingBatch(String body) {
    return "POST /v1/commit?timeout_ms=600000 HTTP/1.1\r\nContent-Type: application/x-ndjson\r\n"
        + ("Content-Length: " + body.length() + "\r\n\r\n" + body);
  }

  @Test
  void newConnectionReplacesAnIdleOneAtTheLimit() throws Exception {
    for (int index = 0;
        index <= cluster.getServices().settings().getMaxConnectionCount();
        index++) {
      sockets.add(cluster.sendRaw("GET /ready HTTP/1.1\r\n\r\n"));
      assertThat(readUntil(sockets.getLast(), "}\n")).contains(" 200 ");
    }
    assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "GET /live HT",
        "POST /unknown HTTP/1.1\r\nContent-Length: 9\r\n\r\n",
        "POST /v1/commit HTTP/1.1\r\nContent-Length: 9\r\n\r\n"
      })
  void probeIsAnsweredBesideUnfinishedRequests(String requestStart) throws Exception {
    long limit = cluster.getServices().settings().getMaxConnectionCount();
    for (int index = 0; index < limit + 20; index++) {
      sockets.add(cluster.sendRaw(requestStart));
      // A probe's answer shows that the node has read the earlier connections.
      assertThat(cluster.exchangeRaw("GET /live HTTP/1.1\r\nConnection: close\r\n\r\n"))
          .contains(" 200 ");
    }
  }

  @Test
  void incompleteWebSocketMessagesShareABudget() throws Exception {
    sendFrame(openWebSocket(), 2_000_000, " ".repeat(1_900_000));
    waitUntil(() -> getUsedAmount("request_bytes") >= 1_900_000);
    Socket refused = openWebSocket();
    sendFrame(refused, 2_000_000, " ".repeat((3 << 20) - 1_900_000));
    readUntil(refused, "OVERLOADED");
  }

  @Test
  void smallIncompleteWebSocketMessageIsChargedWithItsSpareCapacity() throws Exception {
    sendFrame(openWebSocket(), 100_000, " ".repeat(60_000));
    waitUntil(() -> getUsedAmount("request_bytes") >= 120_000);
  }

  @Test
  void oversizedWebSocketFrameGetsAClosedEvent() throws Exception {
    Socket socket = openWebSocket();
    // The frame exceeds the kernel's buffers, so the write fails unless the node reads all of it.
    sendFrame(socket, 16 << 20, " ".repeat(16 << 20));
    assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
        .containsOnlyOnce("\"type\":\"closed\"")
        .contains("LIMIT_EXCEEDED", "\u0003\u00f1");
  }

  @Test
  void unreadWebSocketEventsAreCharged() throws Exception {
    String message =
        "{\"type\":\"unfollow\",\"streams\":[" + "\"abcdef\",".repeat(199_999) + "\"a\"]}";
    sendFrame(openWebSocket(), message.length(), message);
    waitUntil(
        () ->
            getUsedAmount("large_record_bytes")
                    + cluster.getMetric(
                        "tandem_http_refusals_total{resource=\"large_record_bytes\"}")
                > 0);
  }

  /** The socket of a caller with a backlog is never writable while the node polls for input. */
  @Test
  void webSocketWithUnsentRecordsStillReadsAMessage() throws Exception {
    for (int index = 0; index < 8; index++) {
      // It takes 6 MB in JSON.
      cluster.append("large", "\1".repeat(1_000_000));
    }
    Socket socket = openWebSocket();
    socket.setReceiveBufferSize(64 << 10);
    // sendFrame uses the length encoding of large frames.
    String message = "{\"type\":\"follow\",\"streams\":[\"large\"]}" + " ".repeat(1 << 16);
    sendFrame(socket, message.length(), message);
    waitUntil(() -> getUsedAmount("large_record_bytes") > 0);

    message = message.replace("follow", "unfollow");
    sendFrame(socket, message.length(), message);
    waitUntil(() -> getUsedAmount("follows") == 0);
  }

  @Test
  void headerCountIsLimited() throws Exception {
    sockets.add(cluster.sendRaw("GET /ready HTTP/1.1\r\n" + "a:\r\n".repeat(1000) + "\r\n"));
    assertThat(readUntil(sockets.getLast(), "\r\n")).contains(" 413 ");
  }

  @Test
  void waitingInputIsNotDecoded() throws Exception {
    String head = " HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
    String requests =
        "GET /ready HTTP/1.1\r\n\r\nPOST /nowhere" + head + "1\r\nx\r\n".repeat(10_000);
    for (int index = 0; index < 100; index++) {
      // A large body makes the connection's later reads large.
      sockets.add(
          cluster.sendRaw(
              "POST /nowhere" + head + "40000\r\n" + "x".repeat(0x40000) + "\r\n0\r\n\r\n"));
      readUntil(sockets.getLast(), "}\n");
    }
    long startBytes = measureLiveHeapBytes();
    var resumption = cluster.pauseLoops();
    try {
      for (Socket socket : sockets) {
        socket.getOutputStream().write(requests.getBytes(ISO_8859_1));
      }
      cluster.send("/openapi.yaml", null);
      assertThat(measureLiveHeapBytes() - startBytes).isLessThan(20 << 20);
    } finally {
      resumption.complete(null);
    }
    readUntil(sockets.getLast(), " 404 ");
    sockets
        .getLast()
        .getOutputStream()
        .write("0\r\n\r\nGET / HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
    readUntil(sockets.getLast(), "text/html");
  }

  private double getUsedAmount(String resource) throws Exception {
    return cluster.getMetric("tandem_http_used{resource=\"" + resource + "\"}");
  }

  private Socket openWebSocket() throws IOException {
    sockets.add(
        cluster.sendRaw(
            """
            GET /v1/websocket HTTP/1.1\r
            Connection: Upgrade\r
            Upgrade: websocket\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            \r
            """));
    assertThat(readUntil(sockets.getLast(), "\r\n\r\n")).contains(" 101 ");
    return sockets.getLast();
  }

  /** Sends the header of a text frame with a mask of 0, and {@code text}. */
  private static void sendFrame(Socket socket, long declaredBytes, String text) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(14 + text.length());
    frame.putShort((short) 0x81FF).putLong(declaredBytes).putInt(0).put(text.getBytes(ISO_8859_1));
    socket.getOutputStream().write(frame.array());
  }

  /** Returns the input up to {@code expectedText}, and fails if the connection ends before it. */
  private static String readUntil(Socket socket, String expectedText) throws IOException {
    StringBuilder text = new StringBuilder();
    while (text.indexOf(expectedText) < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("the byte after %s", text).isNotNegative();
      text.append((char) next);
    }
    return text.toString();
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
