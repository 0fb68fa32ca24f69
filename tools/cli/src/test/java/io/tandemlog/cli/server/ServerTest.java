package io.tandemlog.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.control.disk.DiskNotNeededException;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.node.Node;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.node.runtime.ServerSettings;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.testkit.LoopbackAddresses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** A node in this process, on a real directory and a real socket. */
@Timeout(120)
class ServerTest {
  @TempDir Path directory;

  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private String address;

  @BeforeEach
  void selectFreePort() throws IOException {
    address = LoopbackAddresses.findFreeAddress();
  }

  @Test
  void recordsSurviveAGracefulStopAndAKill() throws Exception {
    Server server = startServer();
    try (TandemClient client = TandemClient.builder().servers(address).build()) {
      initializeCluster(client);
      assertThat(appendRecord(client)).isEqualTo(0);
      assertThatThrownBy(this::startServer)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("in use");
      server.close();
      server = startServer();
      assertThat(appendRecord(client)).isEqualTo(1);
      server.kill();
      server = startServer();
      assertThat(appendRecord(client)).isEqualTo(2);
    } finally {
      server.kill();
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void onlyADiskThatIsNotNeededIsQuarantined() throws Exception {
    try (Server server = startServer();
        TandemClient client = TandemClient.builder().servers(address).build()) {
      initializeCluster(client);
      appendRecord(client);
      Node corruptNode = server.getNode();
      failInWorker(server, new DiskNotNeededException("injected"));
      while (server.getNode().equals(corruptNode)) {
        Thread.sleep(10);
      }
      assertThat(directory.resolve("tandem.quarantined")).isDirectory();
      assertThat(server.getNode().getNodeId()).isZero();
      assertThat(failures).isEmpty();

      failInWorker(server, new CorruptionException("injected"));
      assertThat(failures.take()).isInstanceOf(CorruptionException.class).hasMessage("injected");
      assertThat(directory.resolve("tandem.quarantined.2")).doesNotExist();
    }
  }

  @Test
  void nodeServesWithEveryDurationAtItsMaximum() throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("--data-dir=" + directory, "--listen=" + address, "--loops=2"));
    for (OptionSpec option : new CommandLine(new ServerCommand()).getCommandSpec().options()) {
      if (option.type() == Duration.class) {
        arguments.add(option.longestName() + "=36500d");
      }
    }
    try (Server _ = Server.start(ParsedSettings.parseArguments(arguments), failures::add);
        TandemClient client = TandemClient.builder().servers(address).build()) {
      initializeCluster(client);
      for (boolean isRepeat : List.of(false, true)) {
        Transaction keyed = Transaction.builder().append("stream", "").idempotencyKey("k").build();
        assertThat(client.commit(keyed).join().isDuplicate()).isEqualTo(isRepeat);
      }
    }
    assertThat(failures).isEmpty();
  }

  private Server startServer() throws IOException {
    return Server.start(
        ServerSettings.createEmbedded(directory, address, List.of()), failures::add);
  }

  private static void failInWorker(Server server, RuntimeException failure) {
    NodeLoop loop = server.getLoops().get(1);
    Supplier<Object> work =
        () -> {
          throw failure;
        };
    loop.execute(() -> loop.runBlocking(Priority.CATCH_UP, work, _ -> {}));
  }

  private static void initializeCluster(TandemClient client) {
    client.admin("init", "{\"partitions\":2,\"replicas\":1}").join();
  }

  private static long appendRecord(TandemClient client) {
    return client
        .commit(Transaction.builder().append("stream", new byte[1]).build())
        .join()
        .getOffset(0);
  }
}
