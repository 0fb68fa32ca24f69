package io.tandemlog.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.protocol.Names;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class PlacementKeyOrderTest {
  /** Node 2 leads nothing, and the last quarter of the hashes has no leader. */
  private static final JsonNode STATUS =
      new JsonMapper()
          .readTree(
              """
              {"nodes": [{"id": 1}, {"id": 2}, {"id": 3}, {"id": 7}],
               "partitions": [{"hash_start": 0, "leader": 1},
                              {"hash_start": 1073741824, "leader": 3},
                              {"hash_start": 2147483648, "leader": 7},
                              {"hash_start": 3221225472, "leader": null}]}""");

  @Test
  void nodeWithoutLeadershipDoesNotShiftLaterKeys() {
    assertThat(
            PlacementKeyOrder.sortByLeader(
                List.of(findKey(0), findKey(1), findKey(2), findKey(3)), STATUS))
        .containsExactly(findKey(0), findKey(3), findKey(1), findKey(2));
  }

  @Test
  void keysOfLaterNodesAreKeptIfThereAreFewClients() {
    assertThat(PlacementKeyOrder.sortByLeader(List.of(findKey(2), findKey(0)), STATUS))
        .containsExactly(findKey(0), findKey(2));
  }

  private static String findKey(int quarterIndex) {
    return IntStream.range(0, 1000)
        .mapToObj(number -> "k" + number)
        .filter(
            key ->
                Names.getRoutingHash(Names.hashPlacement(("agent{" + key + "}").getBytes(UTF_8)))
                        >>> 30
                    == quarterIndex)
        .findFirst()
        .orElseThrow();
  }
}
