package io.tandemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.transport.netty.Addresses;
import io.tandemlog.testkit.LoopbackAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node in a process with a low limit on open files. */
@Timeout(180)
class DescriptorLimitTest {
  private static final int DESCRIPTOR_LIMIT = 1024;

  @TempDir Path directory;

  @Test
  void idleConnectionsLeaveDescriptorsForStorage() throws Exception {
    String address = LoopbackAddresses.findFreeAddress();
    String httpAddress = LoopbackAddresses.findFreeAddress();
    Process server = startServer(DESCRIPTOR_LIMIT, address, httpAddress);
    List<Socket> sockets = new ArrayList<>();
    try (TandemClient client = TandemClient.builder().servers(address).build()) {
      while (server.isAlive()
          && !Files.readString(directory.resolve("output")).contains("HTTP connections")) {
        Thread.sleep(50);
      }
      client.admin("init", "{\"partitions\":1,\"replicas\":1}").join();
      for (InetSocketAddress target :
          List.of(Addresses.parse(address), Addresses.parse(httpAddress))) {
        for (int count = 0; count < DESCRIPTOR_LIMIT; count++) {
          sockets.add(
              new Socket(InetAddress.getAllByName(target.getHostString())[0], target.getPort()));
        }
      }
      for (int offset = 0; offset < 100; offset++) {
        Transaction transaction = Transaction.builder().append("a", new byte[200_000]).build();
        assertThat(client.commit(transaction).join().getOffset(0)).isEqualTo(offset);
      }

      try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + server.pid() + "/fd"))) {
        assertThat(descriptors.count()).isLessThan(DESCRIPTOR_LIMIT - 512 - 128);
      }
      assertThat(directory.resolve("output")).content().contains("allows 32 client connections");
    } finally {
      server.destroyForcibly().waitFor();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void limitBelowTheMinimumIsRefusedAtTheStart() throws Exception {
    Process server =
        startServer(512, LoopbackAddresses.findFreeAddress(), LoopbackAddresses.findFreeAddress());
    try {
      assertThat(server.waitFor()).isNotZero();
      assertThat(directory.resolve("output")).content().contains("the limit on open files is 512");
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private Process startServer(int descriptorLimit, String address, String httpAddress)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of("sh", "-c", "ulimit -n " + descriptorLimit + " && exec \"$@\"", "sh"));
    command.addAll(
        CommandProcess.createCommandLine(
            "server",
            "--data-dir=" + directory.resolve("data"),
            "--listen=" + address,
            "--http-listen=" + httpAddress));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_TOOL_OPTIONS", "-Xmx256m -XX:ActiveProcessorCount=2");
    return builder
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("output").toFile())
        .start();
  }
}
