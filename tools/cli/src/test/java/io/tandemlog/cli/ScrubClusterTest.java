package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.localcluster.LocalCluster;
import io.tandemlog.localcluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Damage to real files that neither a start nor a client reads. */
@Timeout(300)
class ScrubClusterTest {
  private static final List<String> TEXTS =
      IntStream.range(0, 200).mapToObj(index -> "text " + index + ".".repeat(10_000)).toList();

  @TempDir Path directory;

  @Test
  void recordAndTableAreRepairedAndAMissingStoreIsRebuilt() throws Exception {
    LocalClusterOptions options =
        new LocalClusterOptions(directory, 3)
            .partitionCount(3)
            .serverArguments(List.of("--scrub-interval=500ms"))
            .jvmOptions(
                List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1", "-Xmx512m"));
    try (LocalCluster cluster = new LocalCluster(options)) {
      cluster.start();
      try (TandemClient client = TandemClient.builder().servers(cluster.getAddress(1)).connect()) {
        TEXTS.forEach(
            text -> client.commit(Transaction.builder().append("a", text).build()).join());
        int nodeId = awaitNode(client, cluster).path("id").asInt();
        Path data = cluster.getDataDirectory(0).resolve("tandem");

        cluster.stopNode(0);
        LocalCluster.deleteRecursively(data.resolve("store"));
        cluster.restartNode(0);
        awaitNode(client, cluster);

        cluster.stopNode(0);
        flipBits(findFile(data.resolve("log"), ".segment"), "text 7.", 0b11);
        cluster.restartNode(0);
        JsonNode repaired = awaitNode(client, cluster);
        assertThat(repaired.path("id").asInt()).isEqualTo(nodeId);
        assertThat(repaired.path("counters").path("record.repaired").asInt(0)).isPositive();

        cluster.stopNode(0);
        flipBits(findFile(data.resolve("store"), ".sst"), "", 0b1);
        cluster.restartNode(0);
        awaitNode(client, cluster);
        assertThat(data.resolve("store.damaged.2")).doesNotExist();
        assertThat(awaitNode(client, cluster).path("id").asInt()).isEqualTo(nodeId);
        assertThat(data.resolveSibling("tandem.quarantined")).doesNotExist();
        assertThat(client.readAll(List.of("a"), Position.earliest()).join())
            .map(StreamRecord::getText)
            .isEqualTo(TEXTS);
      }
    }
  }

  /** Returns node 0 once the cluster is healthy and verified. */
  private static JsonNode awaitNode(TandemClient client, LocalCluster cluster)
      throws InterruptedException {
    while (true) {
      JsonNode status =
          JsonMapper.shared().readTree(client.admin("status", "{\"counters\":true}").join());
      for (JsonNode node : status.path("nodes")) {
        if (status.path("healthy").asBoolean()
            && status.path("verified").asBoolean()
            && node.path("address").asString().equals(cluster.getAdvertisedAddress(0))) {
          return node;
        }
      }
      Thread.sleep(100);
    }
  }

  private static Path findFile(Path parent, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .sorted()
          .findFirst()
          .orElseThrow();
    }
  }

  /** Damages the first occurrence of {@code text}. */
  private static void flipBits(Path file, String text, int mask) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[new String(bytes, ISO_8859_1).indexOf(text)] ^= (byte) mask;
    Files.write(file, bytes);
  }
}
