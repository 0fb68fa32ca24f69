package io.tandemlog.cli.server;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.client.Compression;
import io.tandemlog.http.HttpSettings;
import io.tandemlog.protocol.transport.netty.Addresses;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a node's HTTP interface. */
final class HttpOptions {
  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description =
          "The address for HTTP, or off. Default: the host of --listen, and its port plus 1000.")
  @Nullable String listenAddress;

  @Option(
      names = "--http-allowed-hosts",
      paramLabel = "NAME",
      split = ",",
      description = "Host names by which HTTP callers reach this node, besides its own.")
  List<String> allowedHosts = new ArrayList<>();

  @Option(
      names = "--http-allowed-origins",
      paramLabel = "ORIGIN",
      split = ",",
      description = "Origins whose pages may call the HTTP API, such as https://example.com.")
  List<String> allowedOrigins = new ArrayList<>();

  @Option(
      names = "--http-threads",
      paramLabel = "N",
      description = "HTTP threads. Default: one for every four processors, at most 4.")
  @Nullable Long threadCount;

  @Option(
      names = "--http-max-clients",
      paramLabel = "N",
      description = "Concurrent HTTP reads. Default: one per 4 MiB of heap.")
  @Nullable Long maxClientCount;

  @Option(
      names = "--http-max-viewers",
      paramLabel = "N",
      description = "Open event streams and WebSockets. Default: one per 128 KiB of heap.")
  @Nullable Long maxViewerCount;

  @Option(
      names = "--http-compression",
      paramLabel = "zstd|none",
      description = "How the records of HTTP commits are stored. Default: zstd.")
  Compression compression = Compression.ZSTD;

  /** Returns the address for HTTP, or null if HTTP is off. */
  @Nullable String selectAddress(String nodeAddress) {
    if (listenAddress != null) {
      return listenAddress.equals("off") ? null : listenAddress;
    }
    InetSocketAddress node = Addresses.parse(nodeAddress);
    int port = node.getPort() + HttpSettings.PORT_OFFSET;
    if (port > 65535) {
      throw new BadInputException(
          "the default HTTP port " + port + " exceeds 65535; give --http-listen");
    }
    return Addresses.format(node.getHostString(), port);
  }

  HttpSettings toSettings(String address, String advertisedAddress, long heapBytes) {
    Set<String> hosts = new HashSet<>();
    hosts.add(Addresses.parse(address).getHostString().toLowerCase(Locale.ROOT));
    hosts.add(Addresses.parse(advertisedAddress).getHostString().toLowerCase(Locale.ROOT));
    hosts.addAll(
        normalize(
            "--http-allowed-hosts", allowedHosts, "[a-z0-9._-]+", "a host name without a port"));
    Set<String> origins =
        normalize(
            "--http-allowed-origins",
            allowedOrigins,
            "[a-z][a-z0-9+.-]*://[^/*]+",
            "SCHEME://HOST[:PORT]");
    HttpSettings defaults = HttpSettings.createDefault(address, heapBytes);
    return new HttpSettings(
        address,
        hosts,
        origins,
        (int) Ranges.selectLong("--http-threads", threadCount, defaults.threadCount(), 1, 64),
        Ranges.selectInt("--http-max-clients", maxClientCount, defaults.maxClientCount(), 1),
        Ranges.selectInt("--http-max-viewers", maxViewerCount, defaults.maxViewerCount(), 1),
        compression,
        heapBytes);
  }

  private static Set<String> normalize(
      String option, List<String> values, String pattern, String expectation) {
    Set<String> normalized = new HashSet<>();
    for (String value : values) {
      String text = value.strip().toLowerCase(Locale.ROOT);
      if (!text.matches(pattern)) {
        throw new BadInputException(option + " has \"" + value + "\"; expected " + expectation);
      }
      normalized.add(text);
    }
    return normalized;
  }
}
