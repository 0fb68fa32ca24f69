package io.tandemlog.bench.driver;

import java.net.InetSocketAddress;

/** Parses the node addresses of a cluster. */
public final class Addresses {
  private Addresses() {}

  /** Parses and resolves {@code HOST:PORT}. */
  public static InetSocketAddress parseAddress(String address) {
    int colonIndex = address.lastIndexOf(':');
    return new InetSocketAddress(
        address.substring(0, colonIndex), Integer.parseInt(address.substring(colonIndex + 1)));
  }
}
