package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A read and an event stream over TLS, whose callers have stopped reading large records. */
@Timeout(120)
class StalledCallerTest {
  /** Six times as much in JSON, which exceeds the kernel's socket buffers. */
  private static final String DATA = "\1".repeat(4_000_000);

  private static final String SERIES = "tandem_http_used{resource=\"large_record_bytes\"}";

  private HttpCluster cluster;
  private InputStream read;
  private InputStream events;

  @BeforeEach
  @Timeout(120)
  void stallCallers(@TempDir Path directory) throws Exception {
    cluster = new HttpCluster(directory, 1, true, 1 << 30).initialize();
    for (int index = 0; index < 3; index++) {
      cluster.append("large", DATA);
    }
    String token = cluster.createToken("reader", "read:");
    read = openResponse("/v1/read?stream=large", token);
    events = openResponse("/v1/follow?stream=large", token);
    waitUntil(() -> cluster.getMetric(SERIES) > 2 * 6 * DATA.length());
  }

  @AfterEach
  void stopCluster() throws Exception {
    read.close();
    events.close();
    cluster.close();
  }

  @Test
  void revocationEndsTheResponses() throws Exception {
    cluster.client.admin("token.revoke", "{\"name\":\"reader\"}").join();
    waitUntil(() -> cluster.getExclusiveClientCount() + cluster.getMetric("tandem_follows") == 0);
    assertEndings("revoked");
  }

  @Test
  void stopWaitsUntilTheErrorsHaveLeft() throws Exception {
    Thread stop = Thread.ofPlatform().start(() -> cluster.stopNode(0, Duration.ofMinutes(4)));
    waitUntil(() -> cluster.getExclusiveClientCount() == 0);
    assertThat(stop.join(Duration.ofSeconds(3))).isFalse();
    assertEndings("stopping");
    stop.join();
  }

  /** The node sees a caller's progress only when the kernel accepts more bytes. */
  @Test
  void kernelQueuesLittleOfAResponse() throws Exception {
    String portSuffix = ":%04X".formatted(cluster.getPort(0));
    List<Long> queuedBytes = new ArrayList<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        String[] fields = line.trim().split(" +", -1);
        if (fields[1].endsWith(portSuffix)) {
          queuedBytes.add(Long.parseLong(fields[4].substring(0, 8), 16));
        }
      }
    }

    assertThat(Collections.max(queuedBytes)).isBetween(1L, 1L << 20);
  }

  /** Uses a socket, because the JDK's HTTP client drops the last data of an aborted response. */
  private InputStream openResponse(String path, String token) throws Exception {
    Socket socket =
        cluster.http.sslContext().getSocketFactory().createSocket("127.0.0.1", cluster.getPort(0));
    String request = "GET " + path + " HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket.getInputStream();
  }

  /** Asserts that each response has the one record that had left the gateway, and then an error. */
  private void assertEndings(String expectedText) throws Exception {
    for (InputStream response : List.of(read, events)) {
      var lines = new BufferedReader(new InputStreamReader(response, UTF_8));
      int recordCount = 0;
      String line = lines.readLine();
      for (; !line.contains("\"error\""); line = lines.readLine()) {
        recordCount += line.length() > DATA.length() ? 1 : 0;
      }
      assertThat(line).contains(expectedText);
      assertThat(recordCount).isEqualTo(1);
    }
  }
}
