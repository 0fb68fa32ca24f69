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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Erasure in the files of a real node. */
@Timeout(120)
class ErasureClusterTest {
  private static final String SECRET = "confidential";

  @TempDir Path directory;

  @Test
  void deletedRecordLeavesTheFilesAndStatusNamesACopy() throws Exception {
    LocalClusterOptions options =
        new LocalClusterOptions(directory, 1)
            .partitionCount(2)
            .serverArguments(List.of("--erase-deadline=4s", "--segment-size=1MiB"))
            .jvmOptions(
                List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1", "-Xmx256m"));
    try (LocalCluster cluster = new LocalCluster(options)) {
      cluster.start();
      Path data = cluster.getDataDirectory(0);
      Files.createDirectory(data.resolve("tandem.quarantined.2"));
      try (TandemClient client = TandemClient.builder().servers(cluster.getAddress(0)).connect()) {
        client
            .commit(Transaction.builder().append("kept", "text").append("deleted", SECRET).build())
            .join();
        assertThat(hasSecret(data)).isTrue();

        client.delete("deleted").join();
        awaitErasureStatus(client, erasure -> erasure.path("pending_ms").asLong() > 0);
        JsonNode status =
            awaitErasureStatus(client, erasure -> erasure.path("pending_ms").asLong() == 0);

        assertThat(status.at("/nodes/0/erasure/retained_copies").toString())
            .isEqualTo("[\"tandem.quarantined.2\"]");
        assertThat(status.path("warnings").toString())
            .contains("copies of earlier data are never erased");
        assertThat(client.readAll(List.of("kept"), Position.earliest()).join())
            .map(StreamRecord::getText)
            .containsExactly("text");
      }
      cluster.stopNode(0);
      assertThat(hasSecret(data)).isFalse();
    }
  }

  private static JsonNode awaitErasureStatus(TandemClient client, Predicate<JsonNode> condition)
      throws InterruptedException {
    while (true) {
      JsonNode status = JsonMapper.shared().readTree(client.admin("status", "{}").join());
      if (condition.test(status.at("/nodes/0/erasure"))) {
        return status;
      }
      Thread.sleep(50);
    }
  }

  private static boolean hasSecret(Path data) throws IOException {
    try (Stream<Path> files = Files.list(data.resolve("tandem/log"))) {
      for (Path file : files.toList()) {
        if (Files.readString(file, ISO_8859_1).contains(SECRET)) {
          return true;
        }
      }
    }
    return false;
  }
}
