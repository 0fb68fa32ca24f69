package io.tandemlog.localcluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The loopback ports of a local cluster. */
final class Ports {
  static final String HOST = "127.0.0.1";
  static final int HTTP_OFFSET = 1000;

  // Below the kernel's ephemeral range, so no outgoing connection takes a stopped node's port.
  private static final int MIN_AUTOMATIC_PORT = 24_000;
  private static final int MAX_AUTOMATIC_PORT = 27_999;
  private static final int MAX_ATTEMPTS = 100;

  private Ports() {}

  static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns a base port for which the ports of {@code nodeCount} nodes are free at the moment. */
  static int findFreeBasePort(int nodeCount) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort =
          ThreadLocalRandom.current()
              .nextInt(MIN_AUTOMATIC_PORT, MAX_AUTOMATIC_PORT - HTTP_OFFSET - nodeCount);
      if (IntStream.range(basePort, basePort + nodeCount)
          .allMatch(port -> isFree(port) && isFree(port + HTTP_OFFSET))) {
        return basePort;
      }
    }
    throw new IOException(
        "found no %d consecutive free ports from %d to %d"
            .formatted(nodeCount, MIN_AUTOMATIC_PORT, MAX_AUTOMATIC_PORT));
  }
}
