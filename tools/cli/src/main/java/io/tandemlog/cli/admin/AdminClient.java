package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.TandemClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Sends administrative commands, also to a node that belongs to no cluster yet. */
final class AdminClient implements AutoCloseable {
  static final long POLL_MILLIS = 250;

  private final TandemClient client;

  AdminClient(ClientOptions options) {
    this(options.createBuilder());
  }

  AdminClient(ClientBuilder builder) {
    client = builder.build();
  }

  /**
   * Returns the status. A removed node reaches no member, so the other addresses are asked instead.
   */
  static JsonNode fetchStatus(ClientOptions options, ObjectNode arguments) {
    List<String> addresses = new ArrayList<>(options.getServers());
    ClientBuilder builder = options.createBuilder();
    while (true) {
      try (AdminClient admin = new AdminClient(builder)) {
        JsonNode status = admin.execute("status", arguments);
        if (!status.path("removed").asBoolean(false)
            || !addresses.removeAll(Collections.singleton(admin.client.getGatewayAddress()))
            || addresses.isEmpty()) {
          return status;
        }
      }
      builder = options.createBuilder().servers(addresses);
    }
  }

  static ObjectNode createArguments() {
    return JsonMapper.shared().createObjectNode();
  }

  /** Returns the result of one command, sent on a connection of its own. */
  static JsonNode executeOnce(ClientOptions options, String command, ObjectNode arguments) {
    try (AdminClient admin = new AdminClient(options)) {
      return admin.execute(command, arguments);
    }
  }

  JsonNode execute(String command, ObjectNode arguments) {
    CompletableFuture<String> response = client.admin(command, arguments.toString());
    try {
      CompletableFuture.anyOf(response, client.whenConnected()).join();
    } catch (CompletionException e) {
      // Without any connection, the shorter connect timeout applies instead of the request's.
      if (!response.isDone() && client.getGatewayAddress() == null) {
        throw e;
      }
    }
    return JsonMapper.shared().readTree(response.join());
  }

  /** Repeats an idempotent command until its result has {@code done}, and returns that result. */
  JsonNode pollUntilDone(String command, ObjectNode arguments) throws InterruptedException {
    JsonNode result = execute(command, arguments);
    while (!result.path("done").asBoolean(false)) {
      Thread.sleep(POLL_MILLIS);
      result = execute(command, arguments);
    }
    return result;
  }

  /** Like {@link #pollUntilDone}, but returns the last result once {@code timeout} has passed. */
  JsonNode pollUntilTimeout(String command, ObjectNode arguments, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    JsonNode result = execute(command, arguments);
    while (!result.path("done").asBoolean(false) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_MILLIS);
      result = execute(command, arguments);
    }
    return result;
  }

  @Override
  public void close() {
    client.close();
  }
}
