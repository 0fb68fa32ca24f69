package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.formatAppend;
import static io.tandemlog.http.HttpCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.server.kernel.security.Tokens;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Credentials on every endpoint, over HTTPS. */
@Timeout(120)
class CredentialTest {
  private static final String[] ALL_GRANTS = {"append,read,sender:a/", "monitor"};

  private static HttpCluster cluster;
  private static String validToken;
  private static String foreignToken;
  private static String revokedToken;

  @BeforeAll
  @Timeout(120)
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new HttpCluster(directory, 1, true, 64 << 20).initialize();
    validToken = createToken("valid", ALL_GRANTS);
    foreignToken = createToken("foreign", "append,read,sender:b/");
    revokedToken = createToken("revoked", ALL_GRANTS);
    revokeToken("revoked", revokedToken);
    cluster.append("a/1", "confidential");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      /v1/commit | {"appends":[{"stream":"a/2","data":"x"}],"idempotency_key":"k"} | 403
      /v1/read?stream=a/1    |                                           | 403
      /v1/read               | {"streams":["a/1"]}                       | 403
      /v1/stat?stream=a/1    |                                           | 403
      /v1/stat               | {"streams":["a/1"]}                       | 403
      /v1/explain?stream=a/1 |                                           | 403
      /v1/follow?stream=a/1  |                                           | 403
      /v1/streams            |                                           | 200
      /v1/status             |                                           | 403
      /v1/node               |                                           | 403
      /metrics               |                                           | 403
      """)
  void endpointRefusesBadCredentials(String path, String body, int expectedForeignStatus)
      throws Exception {
    assertThat(cluster.send(path, body).statusCode()).isEqualTo(401);
    for (String token : List.of("wrong", validToken + "x", revokedToken)) {
      HttpResponse<String> response = cluster.send(path, body, "Authorization", "Bearer " + token);
      assertThat(response.statusCode()).isEqualTo(401);
      assertThat(response.body())
          .contains("UNAUTHENTICATED")
          .doesNotContain(validToken, revokedToken);
    }
    assertThat(getStatusCode(path, body, foreignToken)).isEqualTo(expectedForeignStatus);
    assertThat(getStatusCode(path, body, validToken)).isEqualTo(200);
  }

  @Test
  void nodeReportHidesUnreadableNames() throws Exception {
    String monitorToken = createToken("scraper", "monitor");
    cluster.append("a/stalled", "0", "1");
    try (JsonSocket socket = openSocket(validToken)) {
      socket.send("{'type':'follow','streams':['a/stalled'],'credit':1}");
      waitUntil(
          () ->
              cluster
                  .send("/v1/node", null, "Authorization", "Bearer " + validToken)
                  .body()
                  .contains("{\"stream\":\"a/stalled\",\"lag\":1,"));

      assertThat(cluster.send("/v1/node", null, "Authorization", "Bearer " + monitorToken).body())
          .contains("{\"stream\":null,\"lag\":1,")
          .doesNotContain("a/stalled");
    }
  }

  @Test
  void listingOmitsUnreadableStreams() throws Exception {
    assertThat(cluster.send("/v1/streams", null, "Authorization", "Bearer " + validToken).body())
        .contains("a/1");
    assertThat(cluster.send("/v1/streams", null, "Authorization", "Bearer " + foreignToken).body())
        .doesNotContain("a/1");
  }

  @Test
  void webSocketRefusesBadCredentials() throws Exception {
    assertThatThrownBy(
            () ->
                new JsonSocket(cluster.http.newWebSocketBuilder(), cluster.getUri("/v1/websocket")))
        .hasStackTraceContaining("401");
    for (String token : List.of("wrong", revokedToken)) {
      assertThatThrownBy(() -> openSocket(token)).hasStackTraceContaining("401");
    }
    try (JsonSocket socket = openSocket(foreignToken)) {
      assertThat(socket.send("{'type':'follow','streams':['a/1']}").takeSummary())
          .isEqualTo("ended PERMISSION_DENIED");
    }
  }

  @Test
  void webSocketOpensNoFollowOfAMessageWithARefusedStream() throws Exception {
    String token = Tokens.createToken(new SecureRandom());
    String arguments =
        "{\"name\":\"limited\",\"sha256\":\"%s\",\"grants\":[\"read:a/\"],\"max_follows\":2}"
            .formatted(Tokens.hashToken(token));
    cluster.client.admin("token.create", arguments).join();
    try (JsonSocket socket = openSocket(token);
        JsonSocket other = openSocket(token)) {
      assertAllEnded(socket, "PERMISSION_DENIED", "a/5", "b/5");
      assertAllEnded(socket, "INVALID_REQUEST", "a/5", "$reserved");
      assertAllEnded(socket, "LIMIT_EXCEEDED", "a/5", "a/6", "a/7");
      String message = "{'type':'follow','streams':['a/5']}";
      assertThat(other.send(message).takeSummary()).isEqualTo("opened 0");
      assertAllEnded(socket, "LIMIT_EXCEEDED", "a/5", "a/6");
      assertThat(socket.send(message).takeSummary()).isEqualTo("opened 0");
    }
  }

  private static void assertAllEnded(JsonSocket socket, String code, String... streams)
      throws InterruptedException {
    socket.send("{'type':'follow','streams':['" + String.join("','", streams) + "']}");
    for (int i = 0; i < streams.length; i++) {
      assertThat(socket.takeSummary()).isEqualTo("ended " + code);
    }
  }

  @Test
  void revocationEndsRunningFollowsAndPooledClients() throws Exception {
    String token = createToken("temporary", ALL_GRANTS);
    assertThat(getStatusCode("/v1/commit", formatAppend("a/3", "x"), token)).isEqualTo(200);
    try (JsonSocket socket = openSocket(token);
        InputStream events = open("/v1/follow?stream=a/4", null, token).body()) {
      assertThat(socket.send("{'type':'follow','streams':['a/4']}").takeSummary())
          .isEqualTo("opened 0");
      revokeToken("temporary", token);
      assertThat(socket.takeSummary()).isEqualTo("closed UNAUTHENTICATED");
      assertThat(socket.closeStatus.join()).isEqualTo(1008);
      assertThat(new String(events.readAllBytes(), UTF_8)).contains("event: closed", "revoked");
    }
    assertThat(getStatusCode("/v1/commit", formatAppend("a/3", "x"), token)).isEqualTo(401);
    assertThat(cluster.client.stat("a/3").join().nextOffset()).isEqualTo(1);
  }

  @Test
  void removalOfTheNodeEndsFollowsOfTokens(@TempDir Path directory) throws Exception {
    try (HttpCluster shrinking = new HttpCluster(directory, 4, true, 64 << 20).initialize(3)) {
      String authorization = "Bearer " + shrinking.createToken("reader", ALL_GRANTS);
      try (JsonSocket socket =
          new JsonSocket(
              shrinking.http.newWebSocketBuilder().header("Authorization", authorization),
              shrinking.getUri("/v1/websocket"))) {
        assertThat(socket.send("{'type':'follow','streams':['a/1']}").takeSummary())
            .isEqualTo("opened 0");
        String node = shrinking.send("/v1/node", null, "Authorization", authorization).body();
        int nodeId = HttpCluster.JSON.readTree(node).path("node_id").asInt();

        shrinking.client.admin("remove", "{\"node\":" + nodeId + "}").join();

        assertThat(socket.closeStatus).succeedsWithin(Duration.ofSeconds(60));
        assertThat(socket.takeSummary()).isEqualTo("closed UNAVAILABLE");
      }
    }
  }

  @Test
  void readinessAndThePageNeedNoCredential() throws Exception {
    assertThat(cluster.send("/live", null).statusCode()).isEqualTo(200);
    assertThat(cluster.send("/ready", null).statusCode()).isEqualTo(200);
    assertThat(cluster.send("/rejoined", null).statusCode()).isEqualTo(200);
    assertThat(
            cluster.send("/", null).headers().firstValue("Content-Security-Policy").orElseThrow())
        .startsWith("default-src 'none'");
  }

  @Test
  void lateRevocationSparesANewerTokenOfTheSameName() throws Exception {
    String token = createToken("reissued", ALL_GRANTS);
    String lateArguments = "{\"name\":\"reissued\",\"base_version\":1}";

    assertThat(cluster.client.admin("token.revoke", lateArguments))
        .failsWithin(Duration.ofSeconds(10))
        .withThrowableThat()
        .withMessageContaining("replaced meanwhile");
    assertThat(getStatusCode("/v1/node", null, token)).isEqualTo(200);
  }

  @Test
  void statusPageAsksForAToken(@TempDir Path profileDirectory) throws Exception {
    try (Browser browser = new Browser(profileDirectory, cluster.getUri("/"))) {
      browser.waitForText("#health", "token required");
      browser.saveScreenshot("token");
      browser.submitForm("#token", validToken);
      browser.waitForText("#nodes-up", "1 of 1");
      browser.submitForm("#stream", "a/1");
      browser.waitForText("#records", "confidential");
      browser.submitForm("#stream", "b/1");
      browser.waitForText("#follow-state", "has no read right");
    }
  }

  private static String createToken(String name, String... grants) throws Exception {
    String token = cluster.createToken(name, grants);
    waitUntil(() -> getStatusCode("/v1/node", null, token) != 401);
    return token;
  }

  private static void revokeToken(String name, String token) throws Exception {
    cluster.client.admin("token.revoke", "{\"name\":\"" + name + "\"}").join();
    waitUntil(() -> getStatusCode("/v1/node", null, token) == 401);
  }

  private static HttpResponse<InputStream> open(String path, String body, String token)
      throws Exception {
    return cluster.http.send(
        cluster.createRequest(path, body, "Authorization", "Bearer " + token),
        HttpResponse.BodyHandlers.ofInputStream());
  }

  private static int getStatusCode(String path, String body, String token) throws Exception {
    HttpResponse<InputStream> response = open(path, body, token);
    response.body().close();
    return response.statusCode();
  }

  private static JsonSocket openSocket(String token) {
    String protocol =
        "tandem.token."
            + Base64.getUrlEncoder().withoutPadding().encodeToString(token.getBytes(UTF_8));
    return new JsonSocket(
        cluster.http.newWebSocketBuilder().subprotocols("tandem.v1", protocol),
        cluster.getUri("/v1/websocket"));
  }
}
