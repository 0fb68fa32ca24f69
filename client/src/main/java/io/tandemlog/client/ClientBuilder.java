package io.tandemlog.client;

import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.netty.Addresses;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link TandemClient}. */
public final class ClientBuilder {
  List<String> servers = List.of("127.0.0.1:7400");
  String secret = "";
  Duration connectTimeout = Duration.ofSeconds(10);
  Duration commitTimeout = Duration.ofSeconds(60);
  Duration requestTimeout = Duration.ofSeconds(30);
  Duration silenceTimeout = Duration.ofSeconds(1);
  long submissionBufferBytes = 64 << 20;
  int deliveryBudgetBytes = 32 << 20;
  boolean isGatewayPinned;
  @Nullable EventLoop eventLoop;
  @Nullable Executor handlerExecutor;

  ClientBuilder() {}

  /** Sets the first addresses to try, as {@code HOST:PORT[,HOST:PORT...]}. */
  public ClientBuilder servers(String commaSeparatedAddresses) {
    return servers(List.of(commaSeparatedAddresses.split(",", -1)));
  }

  public ClientBuilder servers(List<String> addresses) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("servers is empty; expected at least one HOST:PORT");
    }
    servers = addresses.stream().map(ClientBuilder::checkAddress).distinct().toList();
    return this;
  }

  /** Sets the credential of the handshake. */
  public ClientBuilder secret(String secret) {
    this.secret = secret;
    return this;
  }

  /** Sets how long {@link #connect} and {@link TandemClient#whenConnected} wait. Default 10 s. */
  public ClientBuilder connectTimeout(Duration timeout) {
    connectTimeout = checkPositive("connectTimeout", timeout);
    return this;
  }

  /** Sets how long a commit is retried before its future fails. Default 60 s. */
  public ClientBuilder commitTimeout(Duration timeout) {
    commitTimeout = checkPositive("commitTimeout", timeout);
    return this;
  }

  /** Sets how long any other request is retried before its future fails. Default 30 s. */
  public ClientBuilder requestTimeout(Duration timeout) {
    requestTimeout = checkPositive("requestTimeout", timeout);
    return this;
  }

  /** Sets how long a gateway may be silent before the client moves to another. Default 1 s. */
  public ClientBuilder silenceTimeout(Duration timeout) {
    silenceTimeout = checkPositive("silenceTimeout", timeout);
    return this;
  }

  /** Sets the limit for unfinished transactions, each its size plus 512 bytes. Default 64 MiB. */
  public ClientBuilder submissionBufferBytes(long byteCount) {
    checkAtLeast("submissionBufferBytes", byteCount, 1);
    submissionBufferBytes = byteCount;
    return this;
  }

  /** Sets the limit for records in transit or waiting for a handler. Default 32 MiB. */
  public ClientBuilder deliveryBudgetBytes(int byteCount) {
    checkAtLeast("deliveryBudgetBytes", byteCount, 1024);
    deliveryBudgetBytes = byteCount;
    return this;
  }

  /**
   * Makes the client use only the given servers, and not the other nodes that they name. It is off
   * by default because it limits failover; turn it on to address one node, or behind a proxy (see
   * journal/client-connection.md).
   */
  public ClientBuilder pinGateway(boolean isGatewayPinned) {
    this.isGatewayPinned = isGatewayPinned;
    return this;
  }

  /** Runs the client on {@code loop}, which the caller closes. By default it starts its own. */
  public ClientBuilder eventLoop(EventLoop loop) {
    eventLoop = loop;
    return this;
  }

  /**
   * Runs handlers and completions on {@code executor}, in batches. Blocked handlers are isolated
   * only as far as the executor has threads for them. By default all clients share an unbounded
   * pool. {@code Runnable::run} runs them on the event loop, where they must not block.
   */
  public ClientBuilder handlerExecutor(Executor executor) {
    handlerExecutor = executor;
    return this;
  }

  /** Returns a client that connects in the background. It accepts calls at once. */
  public TandemClient build() {
    return new DefaultClient(this);
  }

  /**
   * Builds a client, and blocks until it is connected to an initialized cluster.
   *
   * @throws TandemException if that takes longer than the connect timeout, or is refused
   */
  public TandemClient connect() {
    TandemClient client = build();
    try {
      client.whenConnected().join();
      return client;
    } catch (RuntimeException e) {
      client.close();
      throw TandemException.unwrap(e);
    }
  }

  private static String checkAddress(String text) {
    String address = text.strip();
    if (Addresses.parse(address).getPort() == 0) {
      throw new IllegalArgumentException("server address \"" + address + "\" has port 0");
    }
    return address;
  }

  static Duration checkPositive(String name, Duration value) {
    if (value.isNegative() || value.isZero()) {
      throw new IllegalArgumentException(name + " is " + value + "; expected a positive duration");
    }
    return value;
  }

  static void checkAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(name + " is " + value + "; expected at least " + minimum);
    }
  }
}
