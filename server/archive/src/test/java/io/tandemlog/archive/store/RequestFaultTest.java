package io.tandemlog.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.regions.Region;

/** Every failure of a request is an {@link ObjectStoreException}, which comes by the deadline. */
class RequestFaultTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final AwsCredentialsProvider CREDENTIALS =
      () -> AwsBasicCredentials.create("key", "secret");

  @Test
  void uploadsHaveADigest() throws IOException {
    List<String> digests = new CopyOnWriteArrayList<>();
    HttpServer server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          digests.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    try (S3Store store = openStore("s3://bucket", server.getAddress().getPort(), CREDENTIALS)) {
      store.putObject("a/1", "abc".getBytes(UTF_8));
      new HttpUrlClient().uploadObject(store.signUpload("a/1"), "abc".getBytes(UTF_8));
    } finally {
      server.stop(0);
    }

    assertThat(digests).hasSize(2).containsOnly("kAFQmDzST7DWlj99KOF/cg==");
  }

  @Test
  void failedRefreshOfTheCredentialsIsAFailureOfTheStore() {
    AwsCredentialsProvider failingProvider =
        () -> {
          throw new IllegalStateException("Failed to refresh process-based credentials.");
        };
    try (S3Store store = openStore("s3://bucket", 1, failingProvider)) {
      assertThatThrownBy(() -> store.listObjects("a"))
          .isExactlyInstanceOf(ObjectStoreException.class)
          .hasMessageContaining("Failed to refresh");
    }
  }

  @Test
  void uploadWhoseBodyIsNeverReadTimesOut() throws IOException {
    byte[] content = new byte[32 << 20];
    // The base cancels the allowance for the size, so that 100 ms remain.
    Duration baseTimeout = Duration.ofMillis(100).minusNanos(4_000L * content.length);
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
      String url = "http://127.0.0.1:" + server.getLocalPort() + "/a";

      assertThatThrownBy(() -> new HttpUrlClient(baseTimeout).uploadObject(url, content))
          .hasMessageContaining("timed out after 100 ms");
    }
  }

  @Test
  void deadlineClosesTheSocketOfABlockedWrite() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK);
        Socket sender = new Socket(LOOPBACK, server.getLocalPort());
        Socket receiver = server.accept()) {
      Runnable request =
          () ->
              RequestRunner.createForSockets(Duration.ofMillis(500))
                  .runRequest(0, () -> writeUntilFailure(sender), ObjectStoreException::new);

      assertThatThrownBy(request::run).hasMessageContaining("timed out");

      // This ends only once the sender's socket is closed.
      receiver.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }

  @Test
  void timeoutCountsFromTheLastStep() throws IOException {
    AtomicLong clock = new AtomicLong();
    RequestProgress progress = new RequestProgress(clock::get);
    InputStream body = progress.trackInput(new ByteArrayInputStream(new byte[1 << 20]));
    clock.set(Duration.ofHours(1).toNanos());

    assertThat(body.readNBytes(RequestProgress.STEP_BYTES - 1)).isNotEmpty();
    assertThat(progress.getIdleNanos()).isEqualTo(clock.get());
    assertThat(body.readNBytes(1)).isNotEmpty();
    assertThat(progress.getIdleNanos()).isZero();

    // The clock stands still, so the request is never idle although it outlasts its timeout.
    String result =
        RequestRunner.createForSockets(Duration.ofMillis(1))
            .runRequest(
                0,
                () ->
                    new CompletableFuture<String>()
                        .completeOnTimeout("complete", 50, TimeUnit.MILLISECONDS)
                        .join(),
                progress,
                ObjectStoreException::new);
    assertThat(result).isEqualTo("complete");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a//b", "a/./b", "a/../b", "..", "a/."})
  void pathThatAServerMayNormalizeIsRefused(String path) {
    assertThatThrownBy(() -> openStore("s3://bucket/" + path, 1, CREDENTIALS))
        .hasMessageContaining("segment");
  }

  @Test
  void moduleForWebIdentitiesIsPresent() throws ClassNotFoundException {
    assertThat(Class.forName("software.amazon.awssdk.services.sts.StsClient")).isInterface();
  }

  private static IOException writeUntilFailure(Socket socket) {
    try {
      while (true) {
        socket.getOutputStream().write(new byte[1 << 20]);
      }
    } catch (IOException e) {
      return e;
    }
  }

  private static S3Store openStore(String url, int port, AwsCredentialsProvider credentials) {
    return new S3Store(url, URI.create("http://127.0.0.1:" + port), Region.US_EAST_1, credentials);
  }
}
