package io.tandemlog.archive.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;

/** The {@link UrlClient} of a real node. It uses only the JDK, so no node loads the AWS SDK. */
public final class HttpUrlClient implements UrlClient {
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final int READ_TIMEOUT_MILLIS = 30_000;

  private interface Exchange {
    byte[] transferBytes(HttpURLConnection connection) throws IOException;
  }

  @Override
  public void uploadObject(String url, byte[] content) {
    runExchange(
        url,
        "PUT",
        connection -> {
          connection.setDoOutput(true);
          connection.setRequestProperty("Content-Type", "application/octet-stream");
          connection.setFixedLengthStreamingMode(content.length);
          try (OutputStream output = connection.getOutputStream()) {
            output.write(content);
          }
          return readBody(connection, 0);
        });
  }

  @Override
  public byte[] downloadObject(String url, int length) {
    return runExchange(url, "GET", connection -> readBody(connection, length));
  }

  private static byte[] runExchange(String url, String method, Exchange exchange) {
    String cause;
    try {
      if (!url.matches("(?s)https?://.*")) {
        throw new ObjectStoreException("expected an http or https URL");
      }
      HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
      connection.setRequestMethod(method);
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
      connection.setReadTimeout(READ_TIMEOUT_MILLIS);
      return exchange.transferBytes(connection);
    } catch (ObjectStoreException e) {
      cause = e.getMessage();
    } catch (IOException | IllegalArgumentException e) {
      cause = removeQuery(e.toString());
    }
    throw new ObjectStoreException("cannot %s %s: %s".formatted(method, removeQuery(url), cause));
  }

  /** The query has the signature, and the JDK's messages can repeat the URL. */
  private static String removeQuery(String text) {
    return text.replaceFirst("(?s)\\?.*", "");
  }

  private static byte[] readBody(HttpURLConnection connection, int length) throws IOException {
    int status = connection.getResponseCode();
    if (status / 100 != 2) {
      connection.disconnect();
      throw new ObjectStoreException("HTTP status " + status);
    }
    try (InputStream input = connection.getInputStream()) {
      byte[] body = new byte[length];
      int readCount = input.readNBytes(body, 0, length);
      if (readCount < length) {
        throw new ObjectStoreException("got %d bytes, expected %d".formatted(readCount, length));
      }
      return body;
    }
  }
}
