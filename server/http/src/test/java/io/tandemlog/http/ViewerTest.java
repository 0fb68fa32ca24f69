package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.MAX_VIEWER_COUNT;
import static io.tandemlog.http.HttpCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ClientIds;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.ByteBuffer;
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
  void tunnelsOfOneTokenLeaveViewersForOthers() throws Exception {
    // Tunnels alone would reach the node's limit on client connections first.
    for (int index = 1; index < MAX_VIEWER_COUNT / 8 * 7; index++) {
      assertThat(openViewer("idle", "Authorization: Bearer tdm_first\r\n")).contains(" 200 ");
    }
    assertThat(sendHello(openTunnel(), "tdm_first")).isEqualTo(FrameType.WELCOME);
    assertThat(sendHello(openTunnel(), "tdm_first")).isEqualTo(FrameType.CONNECTION_ERROR);
    assertThat(sendHello(openTunnel(), "tdm_second")).isEqualTo(FrameType.WELCOME);
  }

  @Test
  void tunnelsWithoutHelloAreNoViewersAndGiveWayToNewConnections() throws Exception {
    for (int index = 0;
        index < 2 * cluster.getServices().settings().getMaxConnectionCount();
        index++) {
      openTunnel();
    }
    assertThat(getViewerCount()).isZero();
    assertThat(sendHello(openTunnel(), "tdm_second")).isEqualTo(FrameType.WELCOME);
  }

  @Test
  void inputThatTheGatewayDoesNotTakeSharesOneBudget() throws Exception {
    var budget = cluster.getServices().tunnelInputs().quota;
    List<Socket> tunnels = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      tunnels.add(openTunnel());
    }
    var resumption = cluster.pauseLoops();
    try {
      for (Socket tunnel : tunnels) {
        sendBinary(tunnel, new byte[60_000]);
      }
      waitUntil(() -> budget.getRefusalCount() > 0 && budget.getUsedAmount() <= budget.getLimit());
    } finally {
      resumption.complete(null);
    }
    waitUntil(() -> budget.getUsedAmount() == 0);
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

  private Socket openTunnel() throws IOException {
    String headers =
        """
        Connection: Upgrade\r
        Upgrade: websocket\r
        Sec-WebSocket-Version: 13\r
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
        """;
    assertThat(startCall("/v1/tunnel", headers)).contains(" 101 ");
    return sockets.getLast();
  }

  /** Returns the type of the answer. */
  private int sendHello(Socket tunnel, String token) throws IOException {
    ByteBuf hello = Unpooled.buffer();
    byte[] identity = ByteBuffer.allocate(ClientIds.IDENTITY_BYTES).putInt(sockets.size()).array();
    Hello.ofClient(0, token, identity).writeFrame(hello);
    sendBinary(tunnel, ByteBufUtil.getBytes(hello));
    InputStream input = tunnel.getInputStream();
    int extendedLengthBytes = input.readNBytes(2)[1] == 126 ? Short.BYTES : 0;
    input.skipNBytes(extendedLengthBytes + (long) Integer.BYTES);
    return input.read();
  }

  /** Sends a frame with a length of two bytes and a mask of 0. */
  private static void sendBinary(Socket tunnel, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(8 + payload.length);
    frame.putShort((short) 0x82FE).putShort((short) payload.length).putInt(0).put(payload);
    tunnel.getOutputStream().write(frame.array());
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
