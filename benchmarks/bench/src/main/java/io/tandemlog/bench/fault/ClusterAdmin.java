package io.tandemlog.bench.fault;

import static java.util.Objects.requireNonNull;

import io.tandemlog.bench.driver.TandemDriverClient;
import io.tandemlog.bench.report.Json;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.client.TandemException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The administrative requests of a run. Thread-safe. */
public final class ClusterAdmin {
  private final TandemDriverClient client;

  public ClusterAdmin(TandemDriverClient client) {
    this.client = client;
  }

  /** Limits the bytes of one replica of all streams together. */
  public void setSizeRetention(long maxBytes, Duration timeout)
      throws IOException, InterruptedException {
    runCommand("retention", "{\"prefix\":\"\",\"max_bytes\":" + maxBytes + "}", timeout);
  }

  public boolean isHealthy(Duration timeout) throws IOException, InterruptedException {
    return runCommand("status", "{}", timeout).path("healthy").asBoolean(false);
  }

  public PartialReport.ClusterState getState(Duration timeout)
      throws IOException, InterruptedException {
    JsonNode status = runCommand("status", "{\"counters\":true}", timeout);
    Map<String, Long> counters = new TreeMap<>();
    for (JsonNode node : status.path("nodes")) {
      node.path("counters")
          .forEachEntry((name, count) -> counters.merge(name, count.asLong(0), Long::sum));
    }
    return new PartialReport.ClusterState(
        status.path("healthy").asBoolean(false),
        status.path("in_doubt").asLong(0),
        status.path("problems").valueStream().map(JsonNode::asString).toList(),
        counters);
  }

  public List<String> getNodeAddresses(Duration timeout) throws IOException, InterruptedException {
    return runCommand("status", "{}", timeout)
        .path("nodes")
        .valueStream()
        .map(node -> node.path("address").asString())
        .toList();
  }

  public List<String> choosePlacementKeys(int count, Duration timeout)
      throws IOException, InterruptedException {
    List<String> keys =
        runCommand("placement-keys", "{\"count\":" + count + "}", timeout)
            .path("keys")
            .valueStream()
            .map(JsonNode::asString)
            .toList();
    return PlacementKeyOrder.sortByLeader(keys, runCommand("status", "{}", timeout));
  }

  /** Completes once every partition of {@code streams} has a leader, or the request times out. */
  CompletableFuture<?> waitUntilServed(List<String> streams) {
    return client.stat(streams);
  }

  public Placement getPlacement(Duration timeout) throws IOException, InterruptedException {
    return Placement.parseStatus(runCommand("status", "{}", timeout));
  }

  /** Returns the addresses of the controller's members, its leader first. */
  List<String> getControllerAddresses(Duration timeout) throws IOException, InterruptedException {
    JsonNode status = runCommand("status", "{}", timeout);
    JsonNode controller = status.path("controller");
    Map<JsonNode, String> addressesById = Placement.getAddressesById(status);
    return Stream.concat(
            Stream.of(controller.path("leader")), controller.path("members").valueStream())
        .distinct()
        .filter(addressesById::containsKey)
        .map(id -> requireNonNull(addressesById.get(id)))
        .toList();
  }

  private JsonNode runCommand(String command, String argumentsJson, Duration timeout)
      throws IOException, InterruptedException {
    try {
      return Json.MAPPER.readTree(
          client
              .runAdminCommand(command, argumentsJson)
              .get(timeout.toMillis(), TimeUnit.MILLISECONDS));
    } catch (ExecutionException e) {
      throw new IOException(command + " failed: " + TandemException.unwrap(e).getMessage(), e);
    } catch (TimeoutException e) {
      throw new IOException(command + " got no answer in " + timeout.toMillis() + " ms", e);
    }
  }
}
