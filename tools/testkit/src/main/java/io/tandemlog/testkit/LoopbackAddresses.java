package io.tandemlog.testkit;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Finds addresses for nodes, which must know their port before they listen on it. */
public final class LoopbackAddresses {
  /** Below the ephemeral range, so that no outgoing connection takes a stopped node's port. */
  private static final int FIRST_PORT = 18_000;

  private static final int PORT_COUNT = 2000;

  private LoopbackAddresses() {}

  /** Returns a {@code HOST:PORT} that is free at the moment. */
  public static String findFreeAddress() throws IOException {
    return findFreeAddresses(1).getFirst();
  }

  /** Returns {@code count} different addresses that are free at the moment. */
  public static List<String> findFreeAddresses(int count) throws IOException {
    List<String> addresses = new ArrayList<>();
    int startIndex = ThreadLocalRandom.current().nextInt(PORT_COUNT);
    IOException lastError = null;
    for (int index = 0; index < PORT_COUNT; index++) {
      int port = FIRST_PORT + (startIndex + index) % PORT_COUNT;
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.1"))) {
        addresses.add("127.0.0.1:" + socket.getLocalPort());
      } catch (IOException e) {
        lastError = e;
      }
      if (addresses.size() == count) {
        return List.copyOf(addresses);
      }
    }
    throw new IOException("found no " + count + " free ports from " + FIRST_PORT, lastError);
  }
}
