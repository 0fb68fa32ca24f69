package io.tandemlog.protocol.transport.netty;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Parses and formats HOST:PORT addresses. An IPv6 host is written in brackets. */
public final class Addresses {
  private static final int MAX_PORT = 65535;

  private Addresses() {}

  /**
   * Returns {@code address} without resolving its host.
   *
   * @throws IllegalArgumentException if it is not HOST:PORT
   */
  public static InetSocketAddress parse(String address) {
    int separatorIndex = address.lastIndexOf(':');
    String host = address.substring(0, Math.max(separatorIndex, 0));
    String port = address.substring(separatorIndex + 1);
    boolean isBracketed = host.startsWith("[") && host.endsWith("]");
    if (isBracketed) {
      host = host.substring(1, host.length() - 1);
    }
    if (host.isBlank()
        || (!isBracketed && host.contains(":"))
        || !port.matches("[0-9]{1,5}")
        || Integer.parseInt(port) > MAX_PORT) {
      throw new IllegalArgumentException(
          "address \"" + address + "\" is not HOST:PORT with a port from 0 to " + MAX_PORT);
    }
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(port));
  }

  /** Returns whether the host of {@code address} is localhost or a loopback literal. */
  public static boolean isLoopback(String address) {
    String host = parse(address).getHostString();
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
  }

  public static String format(String host, int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
