package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.formatKeylessAppend;
import static io.tandemlog.http.HttpCluster.parseLines;
import static io.tandemlog.http.HttpCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A library or a proxy may resend any request, so every commit needs an idempotency key. */
@Timeout(120)
class ResentCommitTest {
  private static final String KEYLESS = formatKeylessAppend("s", "x");

  @TempDir Path directory;
  private HttpCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new HttpCluster(directory, 1, false, 24 << 20).initialize();
    waitUntil(
        () -> cluster.send("/v1/commit", KEYLESS, "Idempotency-Key", "0").statusCode() == 200);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void commitThatCurlResendsIsStoredOnce() throws Exception {
    List<String> command = new ArrayList<>(List.of(HttpCluster.findProgram("curl"), "-q", "-s"));
    try (ServerSocket proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> runProxy(proxy, "\"duplicate\":false"));
      String target = "--noproxy * http://127.0.0.1:" + proxy.getLocalPort();
      String arguments =
          target + "/ready --next " + target + "/v1/commit -H Idempotency-Key:k -d " + KEYLESS;
      command.addAll(List.of(arguments.split(" ", -1)));

      byte[] output = new ProcessBuilder(command).start().getInputStream().readAllBytes();

      assertThat(new String(output, UTF_8)).contains("\"duplicate\":true");
      assertThat(countRecords()).isEqualTo(2);
    }
  }

  @Test
  void connectionStaysOpenAndRefusesCommitsWithoutAKey() throws Exception {
    String requests =
        formatCommit("")
            + formatCommit("Idempotency-Key: k\r\n")
            + formatCommit("Content-Type: application/x-ndjson\r\nConnection: close\r\n");
    assertThat(cluster.exchangeRaw(requests))
        .containsSubsequence(
            " 400 ", " 200 ", "\"offsets\":[1]", " 200 ", "needs an idempotency key");
    assertThat(countRecords()).isEqualTo(2);
  }

  @Test
  void keyedCommitThatWaitedThroughASuspendIsRefusedAndEndsItsConnection() throws Exception {
    String request = formatCommit("Idempotency-Key: k\r\nExpect: 100-continue\r\n");
    try (Socket socket = cluster.sendRaw(request.replace(KEYLESS, ""))) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("100");
      cluster.simulateSuspend();
      socket.getOutputStream().write(KEYLESS.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(" 503 ", "connection: close", "\"unknown\"", "\"retryable\":true");
    }
    assertThat(countRecords()).isEqualTo(1);
  }

  private static String formatCommit(String headers) {
    return "POST /v1/commit HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(headers, KEYLESS.length(), KEYLESS);
  }

  private int countRecords() throws Exception {
    return parseLines(cluster.send("/v1/read?stream=s", null).body()).size();
  }

  /** Forwards connections to the node, and closes one in place of forwarding {@code lostText}. */
  private void runProxy(ServerSocket proxy, String lostText) {
    try {
      while (true) {
        Socket caller = proxy.accept();
        Socket node = cluster.sendRaw("");
        Thread.startVirtualThread(() -> forwardBytes(caller, node, lostText));
        Thread.startVirtualThread(() -> forwardBytes(node, caller, lostText));
      }
    } catch (IOException _) {
      // The test has closed the proxy.
    }
  }

  private static void forwardBytes(Socket source, Socket destination, String lostText) {
    try (source;
        destination) {
      byte[] buffer = new byte[4096];
      int length = source.getInputStream().read(buffer);
      while (length > 0 && !new String(buffer, 0, length, UTF_8).contains(lostText)) {
        destination.getOutputStream().write(buffer, 0, length);
        length = source.getInputStream().read(buffer);
      }
    } catch (IOException _) {
      // The thread of the other direction has closed the sockets.
    }
  }
}
