package io.tandemlog.client;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.ZstdFrames;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.netty.Addresses;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import io.tandemlog.protocol.transport.netty.TlsContexts;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link TandemClient}. */
public final class ClientBuilder {
  public static final long DEFAULT_PAGE_BUFFER_BYTES = 32 << 20;

  List<String> servers = List.of("127.0.0.1:7400");
  String secret = "";
  Duration connectTimeout = Duration.ofSeconds(10);
  Duration commitTimeout = Duration.ofSeconds(60);
  Duration requestTimeout = Duration.ofSeconds(30);
  Duration silenceTimeout = Duration.ofSeconds(1);
  long submissionBufferBytes = 64 << 20;
  int deliveryBudgetBytes = 32 << 20;
  long pageBufferBytes = DEFAULT_PAGE_BUFFER_BYTES;
  @Nullable String placementKey;
  boolean isGatewayPinned;
  boolean restartsTimeoutOnProgress;
  boolean failsFast;
  private boolean isPlaintextCredentialAllowed;
  private @Nullable Compression compression;
  private @Nullable TlsContexts tls;
  @Nullable EventLoop eventLoop;
  @Nullable Executor handlerExecutor;
  @Nullable AtomicLong sharedTimestamp;
  LongSupplier sharedSubmissionBytes = () -> 0;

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

  /** Sets the credential of the handshake: a token, or the cluster's secret. */
  public ClientBuilder token(String token) {
    ErrorDetail error = NameChecks.checkText("token", token);
    if (error != null) {
      throw new IllegalArgumentException(error.message());
    }
    secret = token;
    return this;
  }

  /**
   * Uses TLS, verifies each node's host name, and trusts only the CA certificates in the PEM file
   * {@code caFile}. The file is read again before each connection.
   *
   * @throws IllegalArgumentException if the file is missing or has no certificate
   */
  public ClientBuilder tls(Path caFile) {
    try {
      tls = new TlsContexts(new TlsFiles(caFile, null, null));
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot load the CA file: " + e.getMessage(), e);
    }
    return this;
  }

  /**
   * Allows a credential without TLS for servers other than loopback. It is off by default because
   * the network can then read the credential; turn it on if a tunnel encrypts the traffic (see
   * journal/decisions/security.md).
   */
  public ClientBuilder allowPlaintextCredential(boolean isAllowed) {
    isPlaintextCredentialAllowed = isAllowed;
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

  /**
   * Sets whether the client compresses records. The default is {@link Compression#ZSTD} if the
   * runtime can load zstd-jni. A {@link Transaction} keeps the encoding of its first commit call.
   *
   * @throws IllegalArgumentException for {@code ZSTD} if the runtime cannot load zstd-jni
   */
  public ClientBuilder compression(Compression compression) {
    String error = compression == Compression.ZSTD ? ZstdFrames.findLoadError() : null;
    if (error != null) {
      throw new IllegalArgumentException(
          "compression is ZSTD, but com.github.luben:zstd-jni cannot be loaded: " + error);
    }
    this.compression = compression;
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

  /** Sets the limit for the pages that one call on a prefix requests ahead. Default 32 MiB. */
  public ClientBuilder pageBufferBytes(long byteCount) {
    checkAtLeast("pageBufferBytes", byteCount, 1);
    pageBufferBytes = byteCount;
    return this;
  }

  /**
   * Makes the client use only the given servers, and not the other nodes that they name. It is off
   * by default because it limits failover; turn it on to address one node, or behind a proxy (see
   * journal/decisions/client-connection.md).
   */
  public ClientBuilder pinGateway(boolean isGatewayPinned) {
    this.isGatewayPinned = isGatewayPinned;
    return this;
  }

  /**
   * Keeps the client's connection at the node that leads the streams with <code>{key}</code> in
   * their names, which saves their commits and follows a network hop each way. The client can use
   * any other stream too. A {@linkplain #pinGateway pinned} client does not move.
   *
   * @param key without its braces, or null for none, which is the default
   */
  public ClientBuilder placementKey(@Nullable String key) {
    ErrorDetail error = key == null ? null : NameChecks.checkPlacementKey(key);
    if (error != null) {
      throw new IllegalArgumentException(error.message());
    }
    placementKey = key;
    return this;
  }

  /**
   * With true, a commit's timeout restarts whenever another transaction of its sender gets its
   * result. It is off by default because a call can then outlast its timeout; turn it on for a long
   * batch (see journal/bugs/http/batch-times-out-during-progress.md).
   */
  public ClientBuilder restartCommitTimeoutOnProgress(boolean restartsTimeoutOnProgress) {
    this.restartsTimeoutOnProgress = restartsTimeoutOnProgress;
    return this;
  }

  /**
   * With true, a commit that a quota refuses, or whose partition is known to accept no writes,
   * fails at once, retryably, and its sender's later commits go on. It is off by default because a
   * retry is then stored after those; turn it on if a sender must not wait for one receiver (see
   * journal/decisions/outage-containment.md).
   */
  public ClientBuilder failFast(boolean failsFast) {
    this.failsFast = failsFast;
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
   *
   * <p>A completion or a read's consumer that {@code executor} leaves waiting for a few
   * milliseconds runs on the shared pool instead, so that a handler can wait for a future.
   */
  public ClientBuilder handlerExecutor(Executor executor) {
    handlerExecutor = executor;
    return this;
  }

  /**
   * Keeps the client's highest seen timestamp in {@code timestamp}, which must never decrease. The
   * clients of one cluster that share it order their writes after all that any of them has seen.
   */
  public ClientBuilder sharedTimestamp(AtomicLong timestamp) {
    sharedTimestamp = timestamp;
    return this;
  }

  /**
   * For clients whose caller limits them to {@link #submissionBufferBytes} in total. While {@code
   * usedBytes} exceeds half of that, the newest unsent transactions that wait for an unavailable
   * partition fail with {@code UNAVAILABLE}. {@code usedBytes} is called on the event loop.
   */
  public ClientBuilder sharedSubmissionBytes(LongSupplier usedBytes) {
    sharedSubmissionBytes = usedBytes;
    return this;
  }

  /** Returns a client that connects in the background. It accepts calls at once. */
  public TandemClient build() {
    return new DefaultClient(validateSettings());
  }

  /** Throws {@link IllegalArgumentException} for settings that are unsafe together. */
  public ClientBuilder validateSettings() {
    if (tls != null && !hasRealNetwork()) {
      throw new IllegalArgumentException("tls needs an eventLoop that is a NettyEventLoop");
    }
    for (String address : servers) {
      if (isLimitedToLoopback() && !Addresses.isLoopback(address)) {
        throw new IllegalArgumentException(describeCredentialExposure(address));
      }
    }
    return this;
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

  Compression getCompression() {
    if (compression != null) {
      return compression;
    }
    return ZstdFrames.findLoadError() == null ? Compression.ZSTD : Compression.NONE;
  }

  /** Returns what opens the connections of a client that runs on {@code loop}. */
  BiConsumer<String, ConnectionHandler> createConnector(EventLoop loop) {
    TlsContexts contexts = tls;
    if (isLimitedToLoopback()) {
      // A server behind a tunnel on loopback names the other nodes by their real addresses.
      return (address, handler) -> {
        if (Addresses.isLoopback(address)) {
          loop.connect(address, handler);
        } else {
          loop.execute(() -> handler.onClosed(describeCredentialExposure(address)));
        }
      };
    } else if (contexts == null) {
      return loop::connect;
    }
    return (address, handler) -> {
      contexts.reloadFiles();
      ((NettyEventLoop) loop).connect(address, contexts, handler);
    };
  }

  private boolean hasRealNetwork() {
    return eventLoop == null || eventLoop instanceof NettyEventLoop;
  }

  private boolean isLimitedToLoopback() {
    return hasRealNetwork() && !secret.isEmpty() && tls == null && !isPlaintextCredentialAllowed;
  }

  private static String describeCredentialExposure(String address) {
    return "the credential would cross the network to "
        + address
        + " unencrypted: use TLS (--tls-ca), or allowPlaintextCredential (--insecure)";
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
