package io.tandemlog.http;

import java.net.URI;
import java.net.http.WebSocket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import tools.jackson.databind.JsonNode;

/** A WebSocket whose messages are JSON. The elements of an array are queued one by one. */
final class JsonSocket implements WebSocket.Listener, AutoCloseable {
  final CompletableFuture<Integer> closeStatus = new CompletableFuture<>();
  private final BlockingQueue<JsonNode> events = new LinkedBlockingQueue<>();
  private final StringBuilder partialMessage = new StringBuilder();
  private final WebSocket socket;

  JsonSocket(WebSocket.Builder builder, URI uri) {
    socket =
        builder.buildAsync(URI.create(uri.toString().replaceFirst("^http", "ws")), this).join();
  }

  /** Sends {@code message}, with single quotes for double ones. */
  JsonSocket send(String message) {
    return sendExactly(message.replace('\'', '"'));
  }

  JsonSocket sendExactly(String message) {
    socket.sendText(message, true).join();
    return this;
  }

  JsonNode takeEvent() throws InterruptedException {
    return events.take();
  }

  /** Returns the next event, other than caught_up, as its type and its offset or error. */
  String takeSummary() throws InterruptedException {
    JsonNode event = events.take();
    String type = event.path("type").asString();
    return type.equals("caught_up")
        ? takeSummary()
        : (type + " " + event.path("offset").asString() + event.path("error").asString()).strip();
  }

  @Override
  public CompletionStage<?> onText(WebSocket source, CharSequence text, boolean isLast) {
    partialMessage.append(text);
    if (isLast) {
      JsonNode message = HttpCluster.JSON.readTree(partialMessage.toString());
      events.addAll(message.isArray() ? message.values() : List.of(message));
      partialMessage.setLength(0);
    }
    source.request(1);
    return null;
  }

  @Override
  public CompletionStage<?> onClose(WebSocket source, int statusCode, String reason) {
    closeStatus.complete(statusCode);
    return null;
  }

  @Override
  public void onError(WebSocket source, Throwable error) {
    closeStatus.completeExceptionally(error);
  }

  @Override
  public void close() {
    socket.abort();
  }
}
