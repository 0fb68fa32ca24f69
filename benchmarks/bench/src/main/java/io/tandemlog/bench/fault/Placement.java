package io.tandemlog.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.Names;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** The replicas of each partition, by advertised address, as one {@code status} has shown them. */
public record Placement(
    Set<String> nodeAddresses, NavigableMap<Long, List<String>> replicasByHashStart) {
  static Placement parseStatus(JsonNode status) {
    Map<JsonNode, String> addressesById = getAddressesById(status);
    NavigableMap<Long, List<String>> replicas = new TreeMap<>();
    for (JsonNode partition : status.path("partitions")) {
      replicas.put(
          partition.required("hash_start").asLong(),
          partition
              .path("replicas")
              .valueStream()
              .map(id -> addressesById.getOrDefault(id, ""))
              .toList());
    }
    return new Placement(Set.copyOf(addressesById.values()), replicas);
  }

  static Map<JsonNode, String> getAddressesById(JsonNode status) {
    Map<JsonNode, String> addressesById = new HashMap<>();
    for (JsonNode node : status.path("nodes")) {
      addressesById.put(node.path("id"), node.path("address").asString());
    }
    return addressesById;
  }

  List<String> selectReplicaSet(RandomGenerator random) {
    return List.copyOf(replicasByHashStart.values())
        .get(random.nextInt(replicasByHashStart.size()));
  }

  /** Selects the names of the streams that have no majority without {@code stoppedAddresses}. */
  public Predicate<String> selectUnavailableStreams(Set<String> stoppedAddresses)
      throws IOException {
    for (String address : stoppedAddresses) {
      if (!nodeAddresses.contains(address)) {
        throw new IOException("no node of the cluster advertises " + address);
      }
    }
    NavigableMap<Long, Boolean> isUnavailableByHashStart = new TreeMap<>();
    replicasByHashStart.forEach(
        (hashStart, replicas) ->
            isUnavailableByHashStart.put(
                hashStart,
                2 * replicas.stream().filter(stoppedAddresses::contains).count()
                    >= replicas.size()));
    return name -> {
      int hash = Names.getRoutingHash(Names.hashPlacement(name.getBytes(UTF_8)));
      return requireNonNull(isUnavailableByHashStart.floorEntry(Integer.toUnsignedLong(hash)))
          .getValue();
    };
  }
}
