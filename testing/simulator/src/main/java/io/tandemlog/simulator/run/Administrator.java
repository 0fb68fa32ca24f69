package io.tandemlog.simulator.run;

import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs administrative commands through a client of its own. */
final class Administrator {
  private final SimulatedCluster cluster;
  private @Nullable TandemClient client;

  Administrator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  static String formatRecoveryArguments(Collection<Integer> lostNodeIds) {
    return lostNodeIds.stream()
        .map(nodeId -> "\"" + nodeId + "\"")
        .collect(Collectors.joining(",", "{\"accept_data_loss\":true,\"lost\":[", "]}"));
  }

  /** Passes the result to {@code callback}, or an object with the field {@code error}. */
  void execute(String command, String arguments, Consumer<JsonNode> callback) {
    CompletableFuture<String> future = send(command, arguments);
    var _ =
        future.whenComplete(
            (_, _) ->
                cluster
                    .getScheduler()
                    .schedule(0, () -> callback.accept(traceResult(parseResultOrError(future)))));
  }

  /** Runs the simulation until {@code status} answers, and returns its problems or null. */
  @Nullable String findStatusProblem() {
    JsonNode status = parseResult(send("status", "{}"));
    return status.path("healthy").asBoolean(false)
            && status
                    .path("nodes")
                    .valueStream()
                    .filter(node -> node.path("state").asString().equals("up"))
                    .count()
                == cluster.getNodes().size()
        ? null
        : "a healthy status: " + status;
  }

  /** Runs the simulation until the command answers, with the result of {@link #execute}. */
  JsonNode executeAndWait(String command, String arguments) {
    CompletableFuture<JsonNode> result = new CompletableFuture<>();
    execute(command, arguments, result::complete);
    return cluster.waitFor(result);
  }

  private CompletableFuture<String> send(String command, String arguments) {
    if (client == null) {
      client = cluster.addClient(builder -> builder.requestTimeout(Duration.ofHours(1))).client();
    }
    cluster.getScheduler().trace(() -> "ADMIN " + command + " " + arguments);
    return client.admin(command, arguments);
  }

  private JsonNode traceResult(JsonNode result) {
    cluster.getScheduler().trace(() -> "ADMIN result " + result);
    return result;
  }

  private JsonNode parseResultOrError(CompletableFuture<String> future) {
    return future.isCompletedExceptionally()
        ? JsonMapper.shared().createObjectNode().put("error", future.exceptionNow().toString())
        : parseResult(future);
  }

  private JsonNode parseResult(CompletableFuture<String> future) {
    return JsonMapper.shared().readTree(cluster.waitFor(future));
  }
}
