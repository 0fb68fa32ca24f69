package io.tandemlog.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;

/** No error has a credential, even if the server's answer repeats one. */
class S3ErrorTest {
  private static final String CREDENTIAL = "private-value";

  @Test
  void refusalsNameTheStatusAndNoCredential() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body =
              "<Error><Code>AccessDenied</Code><Message>%s</Message></Error>"
                  .formatted(CREDENTIAL)
                  .getBytes(UTF_8);
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(403, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try (S3Store store = openStore("s3://bucket/path", server.getAddress().getPort())) {
      UrlClient client = new HttpUrlClient();
      assertFailsWith(
          () -> store.putObject("a/1", new byte[1]),
          "s3://bucket/path/a/1: HTTP status 403, AccessDenied");
      assertFailsWith(
          () -> client.uploadObject(store.signUpload("a/1"), new byte[1]),
          "/bucket/path/a/1: HTTP status 403");
      assertFailsWith(() -> client.downloadObject(store.signDownload("a/1"), 1), "HTTP status 403");
      assertFailsWith(
          () -> client.downloadObject(store.signDownload("a/1") + " ", 1), "Illegal character");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void credentialInTheTargetIsNotRepeated() {
    assertFailsWith(
        () -> openStore("s3://key:" + CREDENTIAL + "@bucket/path", 1), "s3://BUCKET/PATH");
  }

  @Test
  void urlOfAFileIsRefused(@TempDir Path directory) throws IOException {
    String url = Files.writeString(directory.resolve("file"), CREDENTIAL).toUri().toString();

    assertFailsWith(
        () -> new HttpUrlClient().downloadObject(url, 1), "expected an http or https URL");
  }

  private static S3Store openStore(String url, int port) {
    return new S3Store(
        url,
        URI.create("http://127.0.0.1:" + port),
        Region.US_EAST_1,
        StaticCredentialsProvider.create(
            AwsSessionCredentials.create(CREDENTIAL, CREDENTIAL, CREDENTIAL)));
  }

  private static void assertFailsWith(ThrowingCallable call, String expectedText) {
    assertThatThrownBy(call)
        .hasMessageContaining(expectedText)
        .hasMessageNotContaining(CREDENTIAL)
        .hasNoCause();
  }
}
