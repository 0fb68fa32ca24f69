package io.tandemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.Limits;
import io.tandemlog.testkit.EmbeddedCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupCommandTest {
  @TempDir Path target;
  @TempDir Path clustersDirectory;

  @Test
  void backupsInADirectoryAreListedVerifiedRestoredAndPruned() throws Exception {
    String firstRecords;
    try (EmbeddedCluster source = startCluster()) {
      runOn(source, "append", "a", "first");
      firstRecords = readRecords(source);
      assertThat(runOn(source, "backup", "create", target.toString())).contains("Created backup 1");
      runOn(source, "append", "a", "x".repeat(Limits.MAX_RECORD_DATA_BYTES));
      assertThat(runOn(source, "backup", "create", target.toString(), "--json"))
          .contains("\"backup\":2", "\"records\":2");
      assertRestores(readRecords(source), "--json");
    }
    assertRestores(firstRecords, "--backup=1");
    assertThat(runOffline(0, "list").output().lines()).hasSize(2);
    runOffline(0, "prune", "--keep=1");
    assertThat(runOffline(0, "verify").output()).contains("Verified backup 2");
    assertThat(runOffline(1, "verify", "--backup=1").error()).contains("has no backup 1");

    Path object = findFile("-records-");
    byte[] content = Files.readAllBytes(object);
    content[10] ^= 1;
    Files.write(object, content);
    assertThat(runOffline(1, "verify").error()).contains(target.relativize(object) + " is damaged");
    Files.delete(findFile("manifests/"));
    assertThat(runOffline(1, "verify").error()).contains("is incomplete");
  }

  /** The second of two backups has ten keyed exchanges between "inbox" and four agents. */
  @Test
  void backupOfRelease030IsRestored() throws Exception {
    extractReleaseBackups("intact");
    assertThat(runOffline(0, "verify").output()).contains("Verified backup 2");
    try (EmbeddedCluster restored = startCluster();
        TandemClient client =
            TandemClient.builder().servers(restored.getAddresses().getFirst()).build()) {
      runOn(restored, "backup", "restore", target.toString());
      for (int index = 0; index < 10; index++) {
        Transaction exchange =
            Transaction.builder()
                .append("agent-" + index % 4, "receipt " + index)
                .append("inbox", "result " + index)
                .idempotencyKey("call-" + index)
                .build();
        assertThat(client.commit(exchange).join().isDuplicate()).isTrue();
      }
      assertThat(runOn(restored, "read", "inbox").lines())
          .hasSize(10)
          .contains("inbox\t9\tresult 9");
      assertThat(runOn(restored, "retention", "list")).contains("agent-");
    }
  }

  /** That release has backed up an empty cluster, restored into it, and backed it up again. */
  @Test
  void backupOfRelease030WithoutItsRestoredKeysIsReported() throws Exception {
    extractReleaseBackups("without-keys");

    assertThat(runOffline(1, "verify").error()).contains("lacks any idempotency keys");
    runOffline(0, "verify", "--backup=1");

    for (int count = 0; count < 2; count++) {
      runOffline(0, "prune", "--keep=1");
      assertThat(runOffline(0, "list").output().lines()).hasSize(1);
      assertThat(runOffline(1, "verify").error()).contains("lacks any idempotency keys");
    }
  }

  private void extractReleaseBackups(String directory) throws Exception {
    DataArchives.extractArchive(Path.of("src/test/resources/release-0.3.0-backups.zip"), target);
    target = target.resolve(directory);
  }

  @Test
  void wrongArgumentsAreNamed() {
    assertThat(runOffline(1, "verify").error()).contains("has no backup");
    assertThat(runOffline(2, "prune", "--keep=0").error()).contains("--keep is 0");
    assertThat(CommandResult.runCommand("backup", "list", "gs://bucket").assertExitCode(2).error())
        .contains("s3://BUCKET/PATH");
  }

  private void assertRestores(String expectedRecords, String option) throws Exception {
    try (EmbeddedCluster restored = startCluster()) {
      runOn(restored, "backup", "restore", target.toString(), option);
      assertThat(readRecords(restored).equals(expectedRecords)).isTrue();
    }
  }

  private EmbeddedCluster startCluster() throws Exception {
    return EmbeddedCluster.start(Files.createTempDirectory(clustersDirectory, "cluster"), 1);
  }

  /** A position names its cluster. */
  private static String readRecords(EmbeddedCluster cluster) {
    return runOn(cluster, "read", "a", "--json").replaceAll("@\\w+", "");
  }

  private Path findFile(String namePart) throws Exception {
    try (var paths = Files.walk(target)) {
      return paths.filter(path -> path.toString().contains(namePart)).findFirst().orElseThrow();
    }
  }

  private CommandResult runOffline(int exitCode, String command, String... options) {
    List<String> arguments = new ArrayList<>(List.of("backup", command, target.toString()));
    arguments.addAll(List.of(options));
    return CommandResult.runCommand(arguments.toArray(String[]::new)).assertExitCode(exitCode);
  }

  private static String runOn(EmbeddedCluster cluster, String... command) {
    List<String> arguments = new ArrayList<>(List.of(command));
    arguments.add("--servers=" + cluster.getAddresses().getFirst());
    return CommandResult.runCommand(arguments.toArray(String[]::new)).assertExitCode(0).output();
  }
}
