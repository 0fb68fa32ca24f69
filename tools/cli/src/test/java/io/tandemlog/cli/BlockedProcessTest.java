package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.testkit.LoopbackAddresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node's process, in which a system call never returns. */
@Timeout(120)
class BlockedProcessTest {
  @TempDir Path directory;

  @Test
  void nodeServesAndStopsWhileStandardErrorIsBlocked() throws Exception {
    String address = LoopbackAddresses.findFreeAddress();
    // Nothing reads the pipe, whose capacity is 64 KiB.
    Process server = startServer("head -c 65536 /dev/zero >&2", address);
    try {
      commitRecord(address);
      assertExitsAfterSigterm(server);
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void stopTimeoutEndsANodeWhoseDiskHangs() throws Exception {
    String address = LoopbackAddresses.findFreeAddress();
    Process server = startServer("true", address);
    try {
      commitRecord(address);
      // The final checkpoint creates a table, and a FIFO without a reader blocks its open call.
      List<String> command = new ArrayList<>(List.of("mkfifo"));
      for (int number = 1; number < 200; number++) {
        Path table = directory.resolve("data/tandem/store/%06d.sst".formatted(number));
        if (Files.notExists(table)) {
          command.add(table.toString());
        }
      }
      new ProcessBuilder(command).start().waitFor();

      assertExitsAfterSigterm(server);
      assertThat(server.getErrorStream())
          .asString(UTF_8)
          .containsSubsequence("has received SIGTERM", "stop-timeout has expired");
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private static void commitRecord(String address) throws Exception {
    try (TandemClient client = TandemClient.builder().servers(address).build()) {
      while (client
          .admin("init", "{\"partitions\":1,\"replicas\":1}")
          .handle((_, failure) -> failure != null)
          .get()) {
        Thread.sleep(50);
      }
      client.commit(Transaction.builder().append("a", new byte[1]).build()).get();
    }
  }

  private static void assertExitsAfterSigterm(Process server) throws InterruptedException {
    // Process.destroy would also close the pipes.
    server.toHandle().destroy();
    assertThat(server.waitFor(60, TimeUnit.SECONDS)).isTrue();
    assertThat(server.exitValue()).isZero();
  }

  private Process startServer(String setupCommand, String address) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", setupCommand + " && exec \"$@\"", "sh"));
    List<String> javaCommand =
        CommandProcess.createCommandLine(
            "server",
            "--data-dir=" + directory.resolve("data"),
            "--listen=" + address,
            "--http-listen=" + LoopbackAddresses.findFreeAddress(),
            "--stop-timeout=2s");
    // The last option of a name wins, and the launcher reports JAVA_TOOL_OPTIONS on standard error.
    javaCommand.addAll(
        2,
        List.of(
            "-Xmx256m",
            "-XX:ActiveProcessorCount=2",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=info"));
    command.addAll(javaCommand);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    return builder.start();
  }
}
