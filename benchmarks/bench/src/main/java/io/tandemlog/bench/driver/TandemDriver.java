package io.tandemlog.bench.driver;

import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.TandemClient;
import io.tandemlog.localcluster.ClientCredentials;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Drives Tandem through its public client. The clients share a few event loops. */
public final class TandemDriver implements Driver {
  // The run decides when to give up. A shorter timeout would turn a long outage into failures.
  private static final Duration COMMIT_TIMEOUT = Duration.ofDays(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
  private static final long MIN_BUFFER_BYTES = 1 << 20;
  private static final long MAX_BUFFER_BYTES = 64 << 20;
  private static final int BUFFERS_HEAP_DIVISOR = 16;

  /**
   * How to reach a cluster.
   *
   * @param isPinned whether to use only {@code addresses}, and not those that the nodes advertise
   */
  public record Endpoints(
      List<String> addresses, ClientCredentials credentials, boolean isPinned) {}

  private final Endpoints endpoints;
  private final UnaryOperator<ClientBuilder> clientConfigurer;
  private final long submissionBufferBytes;
  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final Set<TandemDriverClient> openClients = ConcurrentHashMap.newKeySet();
  private final List<ClientStatistics> statistics = new CopyOnWriteArrayList<>();

  /** {@code failureHandler} gets exceptions that escape a client or a listener. */
  public TandemDriver(
      Endpoints endpoints,
      UnaryOperator<ClientBuilder> clientConfigurer,
      int expectedClientCount,
      Consumer<Throwable> failureHandler) {
    this.clientConfigurer = clientConfigurer;
    this.endpoints = endpoints;
    submissionBufferBytes =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / BUFFERS_HEAP_DIVISOR / expectedClientCount,
            MIN_BUFFER_BYTES,
            MAX_BUFFER_BYTES);
    // The other cores are left to the generator threads and the collector.
    int loopCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() * 2L / 3, 1, expectedClientCount);
    for (int index = 0; index < loopCount; index++) {
      loops.add(NettyEventLoop.start("bench-client-" + index, failureHandler));
    }
  }

  @Override
  public TandemDriverClient createClient(boolean hasSlowListeners) {
    return createClient(hasSlowListeners, null);
  }

  @Override
  public TandemDriverClient createKeyedClient(String placementKey) {
    return createClient(false, placementKey);
  }

  private synchronized TandemDriverClient createClient(
      boolean hasSlowListeners, @Nullable String placementKey) {
    int clientNumber = statistics.size();
    List<String> addresses = new ArrayList<>(endpoints.addresses());
    Collections.rotate(addresses, -clientNumber);
    ClientBuilder builder =
        endpoints
            .credentials()
            .configureBuilder(clientConfigurer.apply(TandemClient.builder()))
            .servers(addresses)
            .placementKey(placementKey)
            .pinGateway(endpoints.isPinned())
            .connectTimeout(CONNECT_TIMEOUT)
            .commitTimeout(COMMIT_TIMEOUT)
            .requestTimeout(REQUEST_TIMEOUT);
    TandemDriverClient client =
        new TandemDriverClient(
            builder,
            loops.get(clientNumber % loops.size()),
            submissionBufferBytes,
            hasSlowListeners,
            openClients::remove);
    openClients.add(client);
    statistics.add(client.getStatistics());
    return client;
  }

  @Override
  public InetAddress findLocalAddress() throws IOException {
    // Connecting a datagram socket selects a route, and sends nothing.
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(Addresses.parseAddress(endpoints.addresses().getFirst()));
      return socket.getLocalAddress();
    }
  }

  @Override
  public int getOpenClientCount() {
    return openClients.size();
  }

  @Override
  public long getRefusalCount() {
    return sumCounter(ClientStatistics.Counter.REFUSALS);
  }

  @Override
  public Map<String, Long> getRetryCounts() {
    Map<String, Long> counts = new TreeMap<>();
    for (ClientStatistics.Counter counter : ClientStatistics.Counter.values()) {
      counts.put(counter.name().toLowerCase(Locale.ROOT), sumCounter(counter));
    }
    return counts;
  }

  private long sumCounter(ClientStatistics.Counter counter) {
    return statistics.stream().mapToLong(each -> each.getCount(counter)).sum();
  }

  @Override
  public void close() {
    List.copyOf(openClients).forEach(TandemDriverClient::close);
    loops.forEach(NettyEventLoop::close);
  }
}
