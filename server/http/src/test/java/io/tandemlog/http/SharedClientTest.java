package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.formatAppend;
import static io.tandemlog.http.HttpCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.http.bridge.Quota;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SharedClientTest {
  @Test
  void onlyQueriesAreRefusedForTheNumberOfCredentials(@TempDir Path directory) throws Exception {
    try (HttpCluster cluster = new HttpCluster(directory, 3, false, 24 << 20).initialize(1)) {
      String healthyStream = cluster.findStreamLedBy(0);
      String unavailableStream = cluster.findStreamLedBy(1);
      cluster.servers.get(1).kill();
      int maxClientCount = cluster.getServices().settings().maxClientCount();
      Quota sharedClients = cluster.getServices().sharedClients();
      Quota requests = cluster.getServices().requests().quota;
      List<Socket> sockets = new ArrayList<>();
      for (int index = 0; index < maxClientCount; index++) {
        String body = formatAppend(unavailableStream, "");
        sockets.add(
            cluster.sendRaw(
                "POST /v1/commit?timeout_ms=600000 HTTP/1.1\r\nAuthorization: Bearer agent-"
                    + (index + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)));
      }
      waitUntil(() -> requests.getUsedAmount() == maxClientCount);

      assertThat(cluster.send("/v1/commit", formatAppend(healthyStream, "")).body())
          .contains("committed");

      String statPath = "/v1/stat?stream=" + healthyStream;
      assertThat(cluster.send(statPath, null).statusCode()).isEqualTo(200);
      waitUntil(() -> requests.getUsedAmount() == maxClientCount);

      // These stats wait for their bodies. The second of each credential takes no further client.
      for (int index = 0; index < 2 * maxClientCount; index++) {
        sockets.add(
            cluster.sendRaw(
                "POST /v1/stat HTTP/1.1\r\nContent-Length: 2\r\nAuthorization: Bearer reader-"
                    + (index / 2 + "\r\n\r\n")));
      }
      waitUntil(() -> requests.getUsedAmount() == 3L * maxClientCount);
      assertThat(cluster.send(statPath, null).body()).contains("OVERLOADED", "query clients");
      assertThat(cluster.send("/v1/commit", formatAppend(healthyStream, "")).body())
          .contains("committed");

      for (Socket socket : sockets) {
        socket.close();
      }
      waitUntil(() -> cluster.getServices().queryClients().getUsedAmount() == 0);
      waitUntil(() -> sharedClients.getUsedAmount() <= maxClientCount);
    }
  }
}
