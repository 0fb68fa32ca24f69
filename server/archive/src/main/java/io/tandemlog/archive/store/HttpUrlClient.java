package io.tandemlog.archive.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Function;

/** The {@link UrlClient} of a real node. It uses only the JDK, so no node loads the AWS SDK. */
public final class HttpUrlClient implements UrlClient {
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

  private final RequestRunner runner;

  public HttpUrlClient() {
    this(RequestRunner.BASE_TIMEOUT);
  }

  HttpUrlClient(Duration baseTimeout) {
    runner = RequestRunner.createForSockets(baseTimeout);
  }

  private interface Exchange {
    byte[] transferBytes(HttpURLConnection connection, RequestProgress progress) throws IOException;
  }

  @Override
  public void uploadObject(String url, byte[] content) {
    String digest = ContentDigest.computeValue(ByteBuffer.wrap(content));
    runExchange(
        url,
        "PUT",
        content.length,
        (connection, progress) -> {
          connection.setDoOutput(true);
          connection.setRequestProperty("Content-Type", "application/octet-stream");
          connection.setRequestProperty(ContentDigest.HEADER, digest);
          connection.setFixedLengthStreamingMode(content.length);
          try (OutputStream output = connection.getOutputStream()) {
            progress.trackInput(new ByteArrayInputStream(content)).transferTo(output);
          }
          return readBody(connection, 0, progress);
        });
  }

  @Override
  public byte[] downloadObject(String url, int length) {
    return runExchange(
        url, "GET", length, (connection, progress) -> readBody(connection, length, progress));
  }

  private byte[] runExchange(String url, String method, int byteCount, Exchange exchange) {
    Function<String, ObjectStoreException> failureFactory =
        cause ->
            new ObjectStoreException(
                "cannot %s %s: %s".formatted(method, removeQuery(url), removeQuery(cause)));
    if (!url.matches("(?s)https?://.*")) {
      throw failureFactory.apply("expected an http or https URL");
    }
    RequestProgress progress = new RequestProgress();
    return runner.runRequest(
        byteCount,
        () -> {
          try {
            HttpURLConnection connection =
                (HttpURLConnection) URI.create(url).toURL().openConnection();
            connection.setRequestMethod(method);
            connection.setInstanceFollowRedirects(false);
            connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
            return exchange.transferBytes(connection, progress);
          } catch (ObjectStoreException e) {
            throw failureFactory.apply(String.valueOf(e.getMessage()));
          } catch (IOException e) {
            throw failureFactory.apply(e.toString());
          }
        },
        progress,
        failureFactory);
  }

  /** The query has the signature, and the JDK's messages can repeat the URL. */
  private static String removeQuery(String text) {
    return text.replaceFirst("(?s)\\?.*", "");
  }

  private static byte[] readBody(HttpURLConnection connection, int length, RequestProgress progress)
      throws IOException {
    int status = connection.getResponseCode();
    if (status / 100 != 2) {
      connection.disconnect();
      throw new ObjectStoreException("HTTP status " + status);
    }
    try (InputStream input = progress.trackInput(connection.getInputStream())) {
      byte[] body = new byte[length];
      int readCount = input.readNBytes(body, 0, length);
      if (readCount < length) {
        throw new ObjectStoreException("got %d bytes, expected %d".formatted(readCount, length));
      }
      return body;
    }
  }
}
