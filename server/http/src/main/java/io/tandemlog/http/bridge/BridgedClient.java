package io.tandemlog.http.bridge;

import io.netty.buffer.ByteBuf;
import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.Compression;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Welcome;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.node.runtime.Server;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A Java client with one caller's credential. It observes the frames that concern the connection,
 * because an HTTP caller must learn at once what a library would handle by moving to another node.
 * Owned by one HTTP thread, which also runs the client's handlers.
 */
public final class BridgedClient {
  /** The most record bytes in transit, and so about what a caller that does not read holds. */
  private static final int DELIVERY_BUDGET_BYTES = 1 << 20;

  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);

  /** Never dialed; it names the gateway in error messages. */
  private static final String NOMINAL_ADDRESS = "this-node:1";

  private final Server server;
  private final ScheduledExecutorService executor;
  private final BridgeLoop loop;
  private final TandemClient client;
  private final CompletableFuture<@Nullable ErrorDetail> handshake = new CompletableFuture<>();
  private final CompletableFuture<ErrorDetail> closeReason = new CompletableFuture<>();
  private final AtomicLong pendingCommitCount = new AtomicLong();
  private final Quota recordQuota;
  private final boolean isExclusive;
  private final long pageBufferBytes;
  private IntConsumer responseListener = _ -> {};
  private int queryCount;
  boolean isClusterInitialized;

  /** Set while a refusal, or the lack of a WELCOME, closes the client. */
  private @Nullable Future<?> welcomeTimeout;

  // Owned by ClientPool.
  int userCount;
  long lastUseNanos;

  BridgedClient(
      Server server,
      ScheduledExecutorService executor,
      ClientPool.Caller caller,
      AtomicLong seenTimestamp,
      Quota commitQuota,
      Quota recordQuota,
      Compression compression,
      boolean isExclusive) {
    this.recordQuota = recordQuota;
    this.server = server;
    this.isExclusive = isExclusive;
    this.executor = executor;
    pageBufferBytes =
        Math.clamp(commitQuota.getLimit() / 4, 1, ClientBuilder.DEFAULT_PAGE_BUFFER_BYTES);
    loop = new BridgeLoop(executor, this::connect);
    client =
        TandemClient.builder()
            .servers(NOMINAL_ADDRESS)
            .allowPlaintextCredential(true)
            .pinGateway(true)
            .token(caller.credential())
            .failFast(caller.failsFast())
            .sharedTimestamp(seenTimestamp)
            .silenceTimeout(SILENCE_TIMEOUT)
            .deliveryBudgetBytes(DELIVERY_BUDGET_BYTES)
            .pageBufferBytes(pageBufferBytes)
            .submissionBufferBytes(commitQuota.getLimit())
            .sharedSubmissionBytes(commitQuota::getUsedAmount)
            // The quotas count received bytes, so the gateway decompresses for reads and follows.
            .compression(isExclusive ? Compression.NONE : compression)
            .eventLoop(loop)
            .handlerExecutor(Runnable::run)
            .build();
    scheduleWelcomeTimeout();
  }

  public TandemClient getClient() {
    return client;
  }

  /** Counts the transactions that the client still tries, even if their requests have ended. */
  public AtomicLong getPendingCommitCount() {
    return pendingCommitCount;
  }

  /** This client takes one unit of {@code quota} from its first running query until its last. */
  public boolean tryBeginQuery(Quota quota) {
    if (queryCount == 0 && !quota.tryAcquire(1)) {
      return false;
    }
    queryCount++;
    return true;
  }

  public void endQuery(Quota quota) {
    if (--queryCount == 0) {
      quota.release(1);
    }
  }

  public boolean isClusterInitialized() {
    return isClusterInitialized;
  }

  /** Passes null to {@code consumer} once the gateway has accepted the credential, or the error. */
  public void whenAdmitted(Consumer<@Nullable ErrorDetail> consumer) {
    var _ = handshake.thenAccept(consumer);
  }

  public void whenClosed(Consumer<ErrorDetail> consumer) {
    var _ = closeReason.thenAccept(consumer);
  }

  /**
   * Passes the size in bytes of each response to {@code listener}, before the client decodes it.
   */
  public void setResponseListener(IntConsumer listener) {
    responseListener = listener;
  }

  /** Returns the limit for the pages that a read by prefix requests ahead. */
  public long getPageBufferBytes() {
    return pageBufferBytes;
  }

  public boolean isExclusive() {
    return isExclusive;
  }

  void close(ErrorDetail reason) {
    cancelWelcomeTimeout();
    closeReason.complete(reason);
    handshake.complete(reason);
    client.abort();
  }

  /** A client closes itself if WELCOME changes its id while commits are unresolved. */
  private void closeIfClientIsClosed() {
    CompletableFuture<Void> connected = client.whenConnected();
    if (connected.isCompletedExceptionally()) {
      TandemException error = TandemException.unwrap(connected.exceptionNow());
      close(ErrorDetail.of(error.getCode(), error.getMessage()));
    }
  }

  private void scheduleWelcomeTimeout() {
    if (welcomeTimeout == null) {
      welcomeTimeout =
          executor.schedule(
              () ->
                  close(
                      ErrorDetail.of(ErrorCode.UNAVAILABLE, "the node's gateway does not answer")),
              SILENCE_TIMEOUT.toNanos(),
              TimeUnit.NANOSECONDS);
    }
  }

  private void cancelWelcomeTimeout() {
    if (welcomeTimeout != null) {
      welcomeTimeout.cancel(false);
      welcomeTimeout = null;
    }
  }

  private void connect(ConnectionHandler clientHandler) {
    // A follow has no deadline, so a reconnect that fails must end it.
    if (isExclusive) {
      scheduleWelcomeTimeout();
    }
    List<NodeLoop> loops = server.getLoops();
    NodeLoop nodeLoop = loops.get(loop.getRandom().nextInt(loops.size()));
    // A node is replaced only after its loops have stopped, so a running loop gets its own node.
    InProcessConnection.connect(
        loop,
        new FrameObserver(clientHandler),
        isExclusive ? recordQuota : null,
        nodeLoop,
        () -> server.getNode().createInProcessHandler(nodeLoop.getIndex()));
  }

  private final class FrameObserver implements ConnectionHandler {
    private final ConnectionHandler delegate;

    FrameObserver(ConnectionHandler delegate) {
      this.delegate = delegate;
    }

    @Override
    public void onOpen(Connection connection) {
      delegate.onOpen(connection);
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      if (frameType == FrameType.RESPONSE) {
        responseListener.accept(body.readableBytes());
      }
      int bodyIndex = body.readerIndex();
      delegate.onFrame(frameType, body);
      body.readerIndex(bodyIndex);
      if (frameType == FrameType.WELCOME) {
        isClusterInitialized = Welcome.read(body).clusterId() != 0;
        cancelWelcomeTimeout();
        handshake.complete(null);
        if (client.getGatewayAddress() == null) {
          closeIfClientIsClosed();
        }
      } else if (frameType == FrameType.GOAWAY && isExclusive) {
        close(ErrorDetail.of(ErrorCode.UNAVAILABLE, Wire.readString(body)));
      } else if (frameType == FrameType.CONNECTION_ERROR) {
        ErrorDetail error = ErrorDetail.read(body);
        if (welcomeTimeout != null || !error.code().isRetryable()) {
          close(error);
        }
      }
    }

    @Override
    public void onMalformedFrame(String description) {
      delegate.onMalformedFrame(description);
    }

    @Override
    public void onWritable() {
      delegate.onWritable();
    }

    @Override
    public void onClosed(String reason) {
      delegate.onClosed(reason);
    }
  }
}
