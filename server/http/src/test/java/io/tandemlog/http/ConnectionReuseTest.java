package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.formatAppend;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit without a key never runs on a reused connection, from which a library may resend it. */
@Timeout(120)
class ConnectionReuseTest {
  private static final String KEYLESS = formatAppend("s", "x");
  private static final String KEEP_ALIVE = "Tandem-Keep-Alive: true\r\n";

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/ready",
        "/v1/commit -d {\"appends\":[{\"stream\":\"t\",\"data\":\"x\"}]}",
        "/v1/commit -d {\"appends\":[{\"stream\":\"t\",\"data\":\"x\"}]} -H Idempotency-Key:k"
      })
  void curlDoesNotResendACommitWhoseResponseIsLost(String earlierRequest) throws Exception {
    List<String> command = new ArrayList<>(List.of(HttpCluster.findProgram("curl"), "-q", "-s"));
    try (ServerSocket proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> runProxy(proxy, "\"offsets\":[1]"));
      String target = "--noproxy * http://127.0.0.1:" + proxy.getLocalPort();
      String arguments = target + earlierRequest + " --next " + target + "/v1/commit -d " + KEYLESS;
      command.addAll(List.of(arguments.split(" ", -1)));

      int exitCode = new ProcessBuilder(command).start().waitFor();

      assertThat(countRecords()).isEqualTo(2);
      assertThat(exitCode).as("curl's exit code for an empty reply").isEqualTo(52);
    }
  }

  @Test
  void keptConnectionRefusesCommitsWithoutAKey() throws Exception {
    String requests =
        formatCommit(KEEP_ALIVE)
            + formatCommit(KEEP_ALIVE + "Idempotency-Key: k\r\n")
            + formatCommit(KEEP_ALIVE + "Content-Type: application/x-ndjson\r\n")
            + formatCommit("");
    try (Socket socket = cluster.sendRaw(requests)) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence(
              " 400 ", " 200 ", "\"offsets\":[1]", " 200 ", "INVALID_REQUEST", " 400 ");
    }
    assertThat(countRecords()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1.1 | User-Agent: Wget/1.21.3                        | true
          1.1 | User-Agent: application Java/17.0.2            | true
          1.1 | User-Agent: Python-httplib2/0.22.0 (gzip)      | true
          1.1 | User-Agent: okhttp/4.12.0                      | true
          1.1 | Origin: https://dashboard.example              | true
          1.1 | X-Forwarded-For: 127.0.0.1                     | true
          1.0 | User-Agent: curl/7.88.1                        | true
          1.1 | User-Agent: curl/7.88.1                        | false
          1.1 | User-Agent: Java-http-client/17.0.2            | false
          1.1 | User-Agent: Apache-HttpClient/5.3 (Java/17.0.2) | false
          """)
  void callerThatResendsOnANewConnectionNeedsAKey(String version, String header, boolean needsKey)
      throws Exception {
    for (String key : List.of("", "Idempotency-Key: k\r\n")) {
      String request = formatCommit(header + "\r\n" + key).replace("HTTP/1.1", "HTTP/" + version);
      try (Socket socket = cluster.sendRaw(request)) {
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .contains(needsKey && key.isEmpty() ? "needs an idempotency key" : "committed");
      }
    }
    assertThat(countRecords()).isEqualTo(needsKey ? 2 : 3);
  }

  @Test
  void keyedCommitThatWaitedThroughASuspendIsRefused() throws Exception {
    String request = formatCommit("Idempotency-Key: k\r\nExpect: 100-continue\r\n");
    try (Socket socket = cluster.sendRaw(request.replace(KEYLESS, ""))) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("100");
      cluster.simulateSuspend();
      socket.getOutputStream().write(KEYLESS.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(" 503 ", "\"unknown\"", "\"retryable\":true");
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
