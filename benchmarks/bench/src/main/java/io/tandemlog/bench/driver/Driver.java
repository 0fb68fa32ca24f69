package io.tandemlog.bench.driver;

import java.io.IOException;
import java.net.InetAddress;
import java.util.Map;

/** Creates the clients of one system under test. Thread-safe. */
public interface Driver extends AutoCloseable {
  /**
   * Returns a client with a connection of its own. It may connect in the background.
   *
   * @param hasSlowListeners whether listeners may block, and so need a thread of their own
   */
  DriverClient createClient(boolean hasSlowListeners);

  /** Returns a client for the agents whose stream names contain {@code placementKey}. */
  default DriverClient createKeyedClient(String placementKey) {
    return createClient(false);
  }

  /** Returns how many clients have been created and not closed. */
  int getOpenClientCount();

  /** Returns how many transmissions the cluster has refused, and the clients have retried. */
  long getRefusalCount();

  /** Returns the clients' own counts of retries and recoveries so far, by name. */
  Map<String, Long> getRetryCounts();

  /** Returns this machine's address on the route to the servers. */
  default InetAddress findLocalAddress() throws IOException {
    return InetAddress.getLoopbackAddress();
  }

  /** Closes all clients. */
  @Override
  void close();
}
