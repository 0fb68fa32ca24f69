package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.protocol.ClientIds;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.NodeAddresses;
import io.tandemlog.protocol.Welcome;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one connection to some node: handshake, liveness, failover and output batching. */
final class GatewayConnection {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayConnection.class);

  /** Silence is counted in timer ticks, so a pause of this process counts as one tick at most. */
  private static final int TICKS_PER_TIMEOUT = 10;

  private static final int SILENT_TICKS_BEFORE_PING = 2;

  /** The limit for a gateway that has been punctual: it has not been silent for LATE_TICKS. */
  private static final int MIN_TIMEOUT_TICKS = 5;

  /** This many timeouts, or those of half of the known nodes, may be the outage of a zone. */
  private static final int MAX_OUTAGE_TIMEOUTS = 8;

  private static final int LATE_TICKS = 3;
  private static final long EXTENDED_TIMEOUT_PERIOD_NANOS = 30_000_000_000L;

  private static final long KEEPALIVE_NANOS = 5_000_000_000L;
  private static final long STABLE_NANOS = 5_000_000_000L;
  private static final long CLOSE_TIMEOUT_NANOS = 50_000_000;

  private static final int FAILURES_WITHOUT_BACKOFF = 2;
  private static final int OUTPUT_CHUNK_BYTES = 60 << 10;

  /** A packet costs both ends more than a transaction does. See journal/decisions/coalescing.md. */
  private static final long PIPELINED_FLUSH_INTERVAL_NANOS = 2_000_000;

  /** Receives the events of the connection that is in use, on the loop. */
  interface Listener {
    void onConnected(Welcome welcome);

    void onDisconnected();

    void onFrame(int frameType, ByteBuf body);

    /** Reports the start of a frame, from its type on. The indexes must stay unchanged. */
    void onPartialFrame(ByteBuf received);

    void onWritable();

    /**
     * Reports a revoked token, a client id that changed with commits unresolved, or that every
     * server refused the first connection for good.
     */
    void onRejected(ErrorDetail error);

    /**
     * Reports that a node refuses a reconnect for good, and no other accepts it. Attempts go on.
     */
    void onReconnectRefused(ErrorDetail error);

    boolean hasAdminRequests();

    boolean hasUnansweredRequests();

    /** Returns whether a transaction has been sent, and may have committed or may still commit. */
    boolean hasUnresolvedCommits();

    /** Returns whether so many senders have transactions in flight that more will follow soon. */
    boolean isPipelining();
  }

  private final ClientContext context;
  private final EventLoop loop;
  private final Listener listener;
  private final GatewayAddresses addresses;
  private final BiConsumer<String, ConnectionHandler> connector;
  private final GatewayMoves moves;
  private final String secret;
  private final @Nullable String placementKey;
  private final long features;
  private final byte[] identity;
  private final long tickNanos;
  private final ClusterClock clock;
  private final Runnable deferredFlushTask = this::runDeferredFlush;

  private @Nullable ConnectionAttempt attempt;
  private @Nullable ByteBuf output;
  private volatile @Nullable String gatewayAddress;
  private ErrorDetail lastError;

  /** The latest final refusal before any WELCOME. It explains more than a server that is down. */
  private @Nullable ErrorDetail handshakeRefusal;

  private volatile ClusterIdentity cluster = ClusterIdentity.NONE;
  private volatile long clientId;
  private long lastFlushNanos;
  private int failureCount;
  private int timeoutCount;
  private boolean isReady;
  private boolean isReading = true;
  private boolean isFlushDeferred;
  private boolean isClosed;

  GatewayConnection(
      ClientContext context, ClientBuilder settings, byte[] identity, Listener listener) {
    this.context = context;
    this.loop = context.loop;
    this.listener = listener;
    this.clock = new ClusterClock(loop);
    this.lastFlushNanos = loop.getNanos();
    this.addresses = new GatewayAddresses(settings.servers, settings.isGatewayPinned);
    this.connector = settings.createConnector(loop);
    this.secret = settings.secret;
    this.features =
        (settings.isGatewayPinned ? 0 : Hello.ACCEPTS_MOVE | Hello.ACCEPTS_ADDRESSES)
            | (settings.getCompression() == Compression.ZSTD ? Hello.ACCEPTS_ZSTD : 0);
    this.identity = identity;
    this.clientId = ClientIds.deriveClientId(identity);
    this.placementKey = settings.placementKey;
    this.moves = new GatewayMoves(loop, placementKey != null);
    this.tickNanos = ClientContext.toNanos(settings.silenceTimeout) / TICKS_PER_TIMEOUT;
    this.lastError =
        ErrorDetail.of(ErrorCode.UNAVAILABLE, "no answer from " + settings.servers + " yet");
  }

  void start() {
    connect(addresses.selectAddress(loop.getRandom()));
    loop.schedule(tickNanos, this::onTick);
  }

  /** Returns whether the handshake is done, perhaps with a node that serves only ADMIN. */
  boolean isConnected() {
    return gatewayAddress != null;
  }

  /** Returns whether the client is connected to a node of an initialized cluster. */
  boolean isReady() {
    return isReady;
  }

  boolean isReconnecting() {
    return !isReady && !isClosed;
  }

  boolean isReading() {
    return isReading;
  }

  boolean isWritable() {
    return isReady && getTransport().isWritable();
  }

  /** Returns why the connection is not ready. */
  ErrorDetail getLastError() {
    return handshakeRefusal != null ? handshakeRefusal : lastError;
  }

  /** May be called from any thread. */
  @Nullable String getGatewayAddress() {
    return gatewayAddress;
  }

  /** Returns 0 before the first WELCOME. May be called from any thread. */
  long getClusterId() {
    return cluster.clusterId();
  }

  /** May be called from any thread. */
  long getClientId() {
    return clientId;
  }

  long getClusterMicros() {
    return clock.getMicros();
  }

  /** Returns whether commits may be sent now. Otherwise {@link Listener#onWritable} follows. */
  boolean confirmClusterTime() {
    return !isReading || clock.confirmTime(this::sendPing);
  }

  /** Asks for a sign of life, and for the cluster time. */
  void sendPing() {
    clock.onRequestSent();
    sendVarints(FrameType.PING);
  }

  /** Returns the buffer for the next frame, which leaves after this iteration or a short hold. */
  ByteBuf getOutput() {
    if (output != null && output.readableBytes() >= OUTPUT_CHUNK_BYTES) {
      flush();
    }
    if (output == null) {
      output = loop.getAllocator().ioBuffer(4096);
    }
    if (!isFlushDeferred) {
      isFlushDeferred = true;
      long holdNanos = lastFlushNanos + PIPELINED_FLUSH_INTERVAL_NANOS - loop.getNanos();
      if (holdNanos > 0 && listener.isPipelining()) {
        loop.schedule(holdNanos, deferredFlushTask);
      } else {
        loop.deferFlush(deferredFlushTask);
      }
    }
    return output;
  }

  /** Sends a frame whose fields are all varints. */
  void sendVarints(int frameType, long... values) {
    ByteBuf buffer = getOutput();
    int startIndex = Wire.beginFrame(buffer, frameType);
    for (long value : values) {
      Wire.writeVarint(buffer, value);
    }
    Wire.endFrame(buffer, startIndex);
  }

  void setReading(boolean isReading) {
    this.isReading = isReading;
    if (isConnected()) {
      getTransport().setReading(isReading);
    }
  }

  void reconnect() {
    if (attempt != null && isConnected()) {
      failureCount = 0;
      addresses.clearFailures();
      attempt.fail(ErrorCode.UNAVAILABLE, "the application requested a reconnect");
    }
  }

  /** Moves to another node, if one is known, because this one cannot serve the client. */
  private void leaveRefusingGateway(String reason) {
    if (attempt != null && addresses.hasAlternativeTo(attempt.address)) {
      attempt.fail(ErrorCode.UNAVAILABLE, reason);
    }
  }

  /**
   * Leaves a node that refuses all writes. The only address may be a proxy, which can choose
   * another node.
   */
  void leaveCutOffGateway(String reason) {
    if (attempt != null
        && !listener.hasUnansweredRequests()
        && loop.getNanos() - attempt.startNanos > TICKS_PER_TIMEOUT * tickNanos) {
      attempt.fail(ErrorCode.UNAVAILABLE, reason);
    } else {
      leaveRefusingGateway(reason);
    }
  }

  /** Leaves a gateway that has no room for the client's follows, for {@code target} or any node. */
  void leaveFullGateway(String reason, @Nullable String target) {
    // The balancer, or the placement key, would send the client back.
    moves.suspendMoves();
    if (target == null || attempt == null || addresses.isPinned()) {
      leaveRefusingGateway(reason);
    } else {
      attempt.detach(() -> connect(target));
    }
  }

  int getAddressCount() {
    return addresses.getAddressCount();
  }

  /** Closes for good. Output of this loop iteration is dropped unless {@code isGraceful}. */
  void close(boolean isGraceful) {
    isClosed = true;
    if (attempt != null) {
      if (isGraceful) {
        flush();
      }
      attempt.detach(() -> {});
    }
  }

  private Connection getTransport() {
    return requireNonNull(requireNonNull(attempt).transport);
  }

  private void runDeferredFlush() {
    isFlushDeferred = false;
    lastFlushNanos = loop.getNanos();
    flush();
  }

  private void flush() {
    ByteBuf buffer = output;
    if (buffer != null) {
      output = null;
      getTransport().write(buffer);
    }
  }

  private void connect(String address) {
    if (!isClosed) {
      attempt = new ConnectionAttempt(address);
      connector.accept(address, attempt);
    }
  }

  /** Leaves a node that is in no cluster. Returns false, and stays, if all others were tried. */
  boolean leaveForUntriedNode() {
    ConnectionAttempt current = requireNonNull(attempt);
    addresses.markFailed(current.address);
    if (!addresses.hasCandidates()) {
      addresses.clearFailures();
      return false;
    }
    current.detach(this::connectAfterFailure);
    return true;
  }

  private void connectAfterFailure() {
    int backoffLevel = ++failureCount - FAILURES_WITHOUT_BACKOFF;
    Runnable task = () -> connect(addresses.selectAddress(loop.getRandom()));
    if (backoffLevel <= 0) {
      task.run();
    } else {
      loop.schedule(context.getBackoffNanos(backoffLevel + 2), task);
    }
  }

  private void onTick() {
    if (!isClosed) {
      loop.schedule(tickNanos, this::onTick);
      if (attempt != null) {
        attempt.checkLiveness();
      }
    }
  }

  /** One transport connection. It ignores all events once it is no longer the current attempt. */
  private final class ConnectionAttempt implements ConnectionHandler {
    private final String address;
    private final long startNanos = loop.getNanos();
    private @Nullable Connection transport;
    private Runnable cancelConnect = () -> {};
    private @Nullable Runnable afterClose;
    private long lastPingNanos = startNanos;
    private long extendedTimeoutEndNanos = startNanos + 2 * TICKS_PER_TIMEOUT * tickNanos;
    private int silentTickCount;

    ConnectionAttempt(String address) {
      this.address = address;
    }

    @Override
    public void onConnecting(Runnable cancel) {
      cancelConnect = cancel;
    }

    @Override
    public void onOpen(Connection connection) {
      if (attempt != this) {
        connection.close();
        return;
      }
      transport = connection;
      silentTickCount = 0;
      clock.onHelloSent();
      Hello.ofClient(cluster.clusterId(), secret, identity)
          .withIncarnation(cluster.incarnationId())
          .withPlacementKey(placementKey)
          .withFeatures(features)
          .writeFrame(getOutput());
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      if (attempt != this) {
        return;
      }
      endSilence();
      if (frameType == FrameType.CONNECTION_ERROR) {
        onConnectionError(ErrorDetail.read(body));
      } else if (frameType == FrameType.GOAWAY) {
        String reason = Wire.readString(body);
        addresses.updateAddresses(Welcome.readAddresses(body));
        fail(ErrorCode.UNAVAILABLE, reason);
      } else if ((frameType == FrameType.WELCOME) == isConnected()) {
        throw new MalformedFrameException("frame type " + frameType + " violates the handshake");
      } else if (frameType == FrameType.WELCOME) {
        onWelcome(Welcome.read(body));
      } else if (frameType == FrameType.MOVE) {
        tryMove(Wire.readString(body));
      } else if (frameType == FrameType.ADDRESSES && !addresses.isPinned()) {
        addresses.updateMembers(NodeAddresses.read(body));
      } else if (frameType == FrameType.TIMESTAMP) {
        context.observeTimestamp(Wire.readLong(body));
      } else if (frameType == FrameType.PONG) {
        clock.onReport(Wire.readLong(body));
        if (isReady) {
          listener.onWritable();
        }
      } else {
        listener.onFrame(frameType, body);
      }
    }

    @Override
    public void onPartialFrame(int length, ByteBuf received) {
      if (attempt == this && isReady) {
        endSilence();
        listener.onPartialFrame(received);
      }
    }

    private void endSilence() {
      if (silentTickCount >= LATE_TICKS) {
        extendedTimeoutEndNanos = loop.getNanos() + EXTENDED_TIMEOUT_PERIOD_NANOS;
      }
      silentTickCount = 0;
    }

    @Override
    public void onMalformedFrame(String description) {
      if (attempt == this) {
        LOG.warn("{} sent a malformed frame: {}", address, description);
        fail(ErrorCode.UNAVAILABLE, "malformed frame: " + description);
      }
    }

    @Override
    public void onTlsFailure(String description) {
      if (attempt == this && !isConnected()) {
        onConnectionError(ErrorDetail.of(ErrorCode.UNAUTHENTICATED, description));
      }
    }

    @Override
    public void onWritable() {
      if (attempt == this && isReady) {
        // The gateway is reading, so a PING may only be waiting behind earlier output.
        silentTickCount = Math.min(silentTickCount, SILENT_TICKS_BEFORE_PING);
        listener.onWritable();
      }
    }

    @Override
    public void onClosed(String reason) {
      transport = null;
      if (attempt == this) {
        fail(ErrorCode.UNAVAILABLE, reason);
      } else {
        runAfterClose();
      }
    }

    private boolean tryMove(String newAddress) {
      boolean isMoving = !addresses.isPinned() && moves.tryStartMove(newAddress);
      if (isMoving) {
        detach(() -> connect(newAddress));
      }
      return isMoving;
    }

    private void onConnectionError(ErrorDetail error) {
      boolean isRefusal = !cluster.isKnown() && !error.code().isRetryable();
      addresses.setRefusing(address, isRefusal);
      boolean isFinal = isRefusal && addresses.areAllSeedsRefusing();
      fail(error.code(), error.message());
      if (isRefusal) {
        handshakeRefusal = lastError;
      }
      if (isFinal || error.condition().equals(ErrorDetail.REVOKED_CONDITION)) {
        listener.onRejected(lastError);
      }
    }

    private void onWelcome(Welcome welcome) {
      if (welcome.version() != Hello.VERSION) {
        onConnectionError(
            ErrorDetail.of(
                ErrorCode.UNSUPPORTED_VERSION,
                "it chose protocol version " + welcome.version() + ", expected " + Hello.VERSION));
        return;
      } else if (cluster.isKnown() && !welcome.getCluster().equals(cluster)) {
        fail(
            welcome.clusterId() == 0 ? ErrorCode.UNAVAILABLE : ErrorCode.WRONG_CLUSTER,
            "its cluster id is %s, expected %s".formatted(welcome.getCluster(), cluster));
        return;
      }
      long newClientId = welcome.clientId();
      if (newClientId != clientId && listener.hasUnresolvedCommits()) {
        // Under newClientId, a retransmission would be stored again, and a later transaction could
        // overtake a delayed transmission.
        fail(
            ErrorCode.UNAUTHENTICATED,
            "the client id changed while commits were unanswered, because a node without a secret"
                + " did not know the token; create a new client");
        listener.onRejected(lastError);
        return;
      }
      clientId = newClientId;
      addresses.setRefusing(address, false);
      addresses.clearReconnectRefusal();
      handshakeRefusal = null;
      boolean isFirstWelcome = !cluster.isKnown() && welcome.clusterId() != 0;
      cluster = welcome.getCluster();
      addresses.updateAddresses(welcome.addresses());
      if (placementKey != null) {
        String leaderAddress = addresses.findAssignedGateway(welcome);
        if (leaderAddress != null && !leaderAddress.equals(address) && tryMove(leaderAddress)) {
          return;
        }
      } else if (isFirstWelcome) {
        // Clients that were all given the same address would otherwise share one gateway.
        String chosenAddress = addresses.chooseFirstGateway(welcome, loop.getRandom());
        if (chosenAddress != null && !chosenAddress.equals(address)) {
          detach(() -> connect(chosenAddress));
          return;
        }
      }
      getTransport().setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
      getTransport().setReading(isReading);
      clock.onReport(welcome.clusterMicros());
      gatewayAddress = address;
      moves.onConnected();
      isReady = cluster.isKnown();
      if (!isReady) {
        lastError =
            ErrorDetail.of(
                ErrorCode.NOT_INITIALIZED,
                address + " is starting, or belongs to no cluster; \"tandem status\" says which");
      }
      listener.onConnected(welcome);
    }

    void checkLiveness() {
      long now = loop.getNanos();
      silentTickCount = isConnected() && !isReading ? 0 : silentTickCount + 1;
      int tickLimit = getTickLimit(now);
      if (silentTickCount >= tickLimit) {
        timeoutCount++;
        fail(ErrorCode.UNAVAILABLE, "no answer for " + tickLimit * tickNanos / 1_000_000 + " ms");
      } else if (isConnected()) {
        if (silentTickCount == SILENT_TICKS_BEFORE_PING || now - lastPingNanos > KEEPALIVE_NANOS) {
          lastPingNanos = now;
          sendPing();
        }
        if (!isReady) {
          leaveUninitializedNode(now);
        } else if (silentTickCount == 1 && now - startNanos > STABLE_NANOS) {
          failureCount = 0;
          timeoutCount = 0;
          addresses.clearFailures();
        }
      }
    }

    private int getTickLimit(long now) {
      if (timeoutCount == 0) {
        return now - extendedTimeoutEndNanos >= 0 ? MIN_TIMEOUT_TICKS : TICKS_PER_TIMEOUT;
      }
      int excessCount =
          timeoutCount - Math.min(addresses.getAddressCount() / 2, MAX_OUTAGE_TIMEOUTS);
      if (excessCount <= 0) {
        // TCP repeats a lost connection request only after a second.
        return transport == null ? MIN_TIMEOUT_TICKS : TICKS_PER_TIMEOUT;
      }
      // When node after node times out, the cause is more likely a slow network or a slow client.
      return TICKS_PER_TIMEOUT << Math.min(excessCount / 2, 3);
    }

    /** Another of the given servers may belong to a cluster. */
    private void leaveUninitializedNode(long now) {
      if (now - startNanos > TICKS_PER_TIMEOUT * tickNanos && !listener.hasAdminRequests()) {
        leaveForUntriedNode();
      }
    }

    void fail(ErrorCode code, String reason) {
      LOG.debug("leaving {}: {}", address, reason);
      lastError = ErrorDetail.of(code, "connection to " + address + " failed: " + reason);
      if (cluster.isKnown() && !isConnected()) {
        ErrorDetail refusal = addresses.recordFailedReconnect(address, lastError);
        if (refusal != null) {
          listener.onReconnectRefused(refusal);
        }
      }
      addresses.markFailed(address);
      moves.onConnectionFailed();
      detach(GatewayConnection.this::connectAfterFailure);
    }

    /** Stops using this connection, and runs {@code next} once it is closed. */
    void detach(Runnable next) {
      boolean wasConnected = isConnected();
      attempt = null;
      gatewayAddress = null;
      isReady = false;
      if (output != null) {
        output.release();
        output = null;
      }
      if (wasConnected) {
        if (!isClosed) {
          context.statistics.increment(Counter.RECONNECTS);
        }
        listener.onDisconnected();
      }
      afterClose = next;
      if (transport == null) {
        cancelConnect.run();
        runAfterClose();
      } else {
        transport.close();
        loop.schedule(CLOSE_TIMEOUT_NANOS, this::runAfterClose);
      }
    }

    private void runAfterClose() {
      Runnable task = afterClose;
      afterClose = null;
      if (task != null) {
        task.run();
      }
    }
  }
}
