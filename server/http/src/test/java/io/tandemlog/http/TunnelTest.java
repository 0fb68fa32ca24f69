package io.tandemlog.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import java.net.URI;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the tunnel refuses. The TypeScript client's tests cover its ordinary use. */
@Timeout(120)
class TunnelTest {
  private static HttpCluster cluster;

  @BeforeAll
  @Timeout(120)
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new HttpCluster(directory, 1, false, 24 << 20).initialize();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void acceptsOnlyTheRoleOfAClient() {
    assertThat(sendHello(Hello.ROLE_CLIENT).charAt(4)).isEqualTo((char) FrameType.WELCOME);
    assertThat(sendHello(Hello.ROLE_PEER)).contains("only the role of a client");
    assertThat(sendHello(Hello.ROLE_NODE_CALL)).contains("only the role of a client");
  }

  @Test
  void refusesAnotherOriginAndTextMessages() {
    URI uri = cluster.getUri("/v1/tunnel");
    assertThatThrownBy(
            () ->
                new JsonSocket(
                    cluster.http.newWebSocketBuilder().header("Origin", "https://other.example"),
                    uri))
        .hasStackTraceContaining("403");
    try (JsonSocket socket = new JsonSocket(cluster.http.newWebSocketBuilder(), uri)) {
      assertThat(socket.send("{}").closeStatus.join()).isEqualTo(1003);
    }
  }

  /** Sends HELLO in messages of one byte, and returns the first message of the answer. */
  private static String sendHello(int role) {
    CompletableFuture<String> answer = new CompletableFuture<>();
    StringBuilder parts = new StringBuilder();
    WebSocket.Listener listener =
        new WebSocket.Listener() {
          @Override
          public CompletionStage<?> onBinary(WebSocket source, ByteBuffer bytes, boolean isLast) {
            parts.append(ISO_8859_1.decode(bytes));
            if (isLast) {
              answer.complete(parts.toString());
            }
            source.request(1);
            return null;
          }
        };
    URI uri = URI.create(cluster.getUri("/v1/tunnel").toString().replaceFirst("^http", "ws"));
    WebSocket socket = cluster.http.newWebSocketBuilder().buildAsync(uri, listener).join();
    String hex =
        "0000002301544e444d020200%02x%s10%s".formatted(role, "00".repeat(9), "07".repeat(16));
    for (byte value : HexFormat.of().parseHex(hex)) {
      socket.sendBinary(ByteBuffer.wrap(new byte[] {value}), true).join();
    }
    String message = answer.join();
    socket.abort();
    return message;
  }
}
