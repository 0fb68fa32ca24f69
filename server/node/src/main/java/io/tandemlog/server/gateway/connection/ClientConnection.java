package io.tandemlog.server.gateway.connection;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.NodeAddresses;
import io.tandemlog.protocol.Welcome;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.gateway.commit.ConnectionCommits;
import io.tandemlog.server.gateway.follow.ConnectionFollows;
import io.tandemlog.server.gateway.follow.ConnectionWatches;
import io.tandemlog.server.gateway.output.ClientOutput;
import io.tandemlog.server.gateway.request.ConnectionRequests;
import io.tandemlog.server.kernel.security.Access;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client's connection: dispatches its frames to its commits, follows and requests. */
final class ClientConnection implements ConnectionHandler {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A reader gets this long on a node that is cut off, in case every node is. */
  private static final long MOVE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A short-lived client is not worth a move, and one that has just moved should stay a while. */
  private static final long MIN_MOVABLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  final long clientId;
  final ClientOutput output;
  final TrafficMeter traffic;
  private final Gateway gateway;
  private final Access access;
  private final Connection connection;
  private final ConnectionRequests requests;
  private final PartialFrames.Account input;

  // These are null if the node belonged to no cluster when the client connected.
  final @Nullable ConnectionCommits commits;
  final @Nullable ConnectionFollows follows;
  private final @Nullable ConnectionWatches watches;

  /** Null unless the client has a placement key, and takes MOVE frames. */
  final @Nullable KeyPlacement placement;

  /** Whether the client takes a MOVE frame from the balancer. It gets at most one. */
  private boolean acceptsMove;

  private final boolean acceptsAddresses;
  private NodeAddresses sentAddresses = NodeAddresses.NONE;

  private final boolean isNew;
  private boolean hasSentWelcome;

  private final long startNanos;
  private long receivedBytes;
  private long lastHeardNanos;
  private long moveNanos;
  private long writtenBytesAtLastTick;
  private boolean hasReceivedPartialFrame;
  private boolean usesStreams;
  private boolean isClosed;

  ClientConnection(Gateway gateway, Connection connection, Hello hello, Access access) {
    this.access = access;
    this.gateway = gateway;
    this.connection = connection;
    clientId = access.deriveClientId(hello.identity());
    acceptsMove = hello.hasFeature(Hello.ACCEPTS_MOVE);
    acceptsAddresses = hello.hasFeature(Hello.ACCEPTS_ADDRESSES);
    GatewayServices services = gateway.services;
    output =
        new ClientOutput(
            gateway.loop,
            connection,
            access,
            gateway.coalescer,
            gateway.outputMonitor,
            () -> evict("output_stalled"));
    input = gateway.partialFrames.createAccount(this);
    requests =
        new ConnectionRequests(
            gateway.loop,
            gateway.admin,
            gateway.requestBudget,
            services == null ? null : services.requests(),
            output,
            access);
    commits =
        services == null
            ? null
            : new ConnectionCommits(services.commits(), output, clientId, access);
    follows =
        services == null
            ? null
            : services
                .follows()
                .createConnectionFollows(output, access, hello.hasFeature(Hello.ACCEPTS_ZSTD));
    watches = services == null ? null : new ConnectionWatches(services.follows(), output, access);
    lastHeardNanos = gateway.loop.getNanos();
    startNanos = lastHeardNanos;
    isNew = hello.clusterId() == 0;
    byte[] placementKey = hello.findPlacementKey();
    placement =
        placementKey == null || services == null || !acceptsMove
            ? null
            : new KeyPlacement(services.context().cluster(), placementKey, startNanos);
    traffic = new TrafficMeter(startNanos);
    moveNanos = lastHeardNanos + MOVE_DELAY_NANOS;
  }

  @Override
  public void onOpen(Connection opened) {}

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    lastHeardNanos = gateway.loop.getNanos();
    receivedBytes += body.readableBytes();
    sendWelcome();
    input.releaseFrame();
    usesStreams |=
        frameType == FrameType.FOLLOW_OPEN
            || frameType == FrameType.WATCH_OPEN
            || (frameType >= FrameType.STAT && frameType != FrameType.ADMIN);
    ErrorDetail error = access.findConnectionError();
    if (error != null) {
      closeWithError(error);
    } else if (output.isHardLimitExceeded()) {
      evict("output_limit");
    } else if (frameType == FrameType.PING) {
      output.beginFrame(FrameType.PONG).writeLong(gateway.getClusterMicros());
      output.endFrame();
    } else if (frameType >= FrameType.STAT) {
      requests.onRequest(frameType, body);
    } else if (commits == null || follows == null || watches == null) {
      onFrameWithoutCluster(frameType);
    } else {
      switch (frameType) {
        case FrameType.COMMIT -> commits.onCommit(body);
        case FrameType.FINISHED -> commits.onFinished(body);
        case FrameType.FOLLOW_OPEN -> follows.onOpen(body);
        case FrameType.FOLLOW_CREDIT -> follows.onCredit(body);
        case FrameType.FOLLOW_CLOSE -> follows.onClose(body);
        case FrameType.DELIVERY_CREDIT -> follows.onDeliveryCredit(body);
        case FrameType.WATCH_OPEN -> watches.onOpen(body);
        case FrameType.WATCH_CLOSE -> watches.onClose(body);
        default -> throw new MalformedFrameException("unknown frame type " + frameType);
      }
    }
  }

  @Override
  public void onPartialFrame(int length, ByteBuf received) {
    lastHeardNanos = gateway.loop.getNanos();
    hasReceivedPartialFrame = true;
    input.recordPartialFrame(length, received);
  }

  @Override
  public void onMalformedFrame(String description) {
    closeWithError(ErrorDetail.of(ErrorCode.MALFORMED_FRAME, description));
  }

  @Override
  public void onWritable() {
    output.onWritable();
  }

  @Override
  public void onClosed(String reason) {
    releaseState();
  }

  void onTick(long nowNanos) {
    ErrorDetail error = access.findConnectionError();
    if (error != null) {
      closeWithError(error);
      return;
    }
    if (nowNanos - lastHeardNanos > IDLE_TIMEOUT_NANOS) {
      close();
      return;
    }
    // A replay ends soon, so it does not count as load.
    long fetchedBytes = follows == null ? 0 : follows.getFetchedBytes();
    traffic.recordTotal(receivedBytes + output.getWrittenBytes() - fetchedBytes, nowNanos);
    sendChangedAddresses();
    moveToKeyLeader(nowNanos);
    requests.onTick(nowNanos);
    if (watches != null) {
      watches.sendRequests();
    }
    if (commits != null) {
      commits.onTick(nowNanos);
      // The client's PING waits behind its large frame, and it would take the silence for a
      // failure.
      if (hasReceivedPartialFrame && output.getWrittenBytes() == writtenBytesAtLastTick) {
        commits.sendWindow();
      }
    }
    hasReceivedPartialFrame = false;
    writtenBytesAtLastTick = output.getWrittenBytes();
  }

  /** Returns whether a node that is cut off should send this client away now. */
  boolean shouldMove(long nowNanos) {
    return (usesStreams || requests.isLastCommandUnavailable())
        && !isClosed
        && nowNanos - moveNanos >= 0;
  }

  /** Returns whether the client counts when gateways are balanced. */
  boolean isCountedForBalancing() {
    return commits != null && (usesStreams || commits.hasCommitted());
  }

  /** Returns whether the balancer may move the client. */
  boolean isMovable() {
    return acceptsMove
        && (placement == null || !placement.isEnabled())
        && !hasLimitedFollows()
        && isCountedForBalancing()
        && gateway.loop.getNanos() - startNanos >= MIN_MOVABLE_AGE_NANOS;
  }

  /** Returns whether the client has yet to get a MOVE to the leader of its key. */
  boolean awaitsMoveToKey() {
    return acceptsMove
        && placement != null
        && !hasLimitedFollows()
        && placement.findLeaderAddress() != null;
  }

  /** Only the destination knows whether a token's limit leaves room for the client's follows. */
  private boolean hasLimitedFollows() {
    return access.hasFollowLimit() && follows != null && follows.getFollowCount() > 0;
  }

  private void moveToKeyLeader(long nowNanos) {
    String address =
        placement == null || !hasSentWelcome || hasLimitedFollows()
            ? null
            : placement.pollMoveAddress(requireNonNull(follows).getFollowCount(), nowNanos);
    if (address != null) {
      requireNonNull(gateway.services).context().counters().increment("connection.moved_to_key");
      sendMove(address);
    }
  }

  void sendWelcome() {
    if (!hasSentWelcome && !isClosed) {
      hasSentWelcome = true;
      gateway.createWelcome(this, isNew).writeFrame(output.getBuffer());
      sendChangedAddresses();
    }
  }

  private void sendChangedAddresses() {
    if (acceptsAddresses && hasSentWelcome && gateway.services != null) {
      NodeAddresses addresses = gateway.services.context().cluster().getNodeAddresses();
      if (!addresses.equals(sentAddresses)) {
        sentAddresses = addresses;
        addresses.write(output.beginFrame(FrameType.ADDRESSES));
        output.endFrame();
      }
    }
  }

  void sendMove(String address) {
    acceptsMove = false;
    Wire.writeString(output.beginFrame(FrameType.MOVE), address);
    output.endFrame();
  }

  /** Runs {@code callback} once the current requests are answered, unless the connection closes. */
  void whenRequestsAnswered(Runnable callback) {
    requests.whenCurrentRequestsEnd(
        () -> {
          if (!isClosed) {
            callback.run();
          }
        });
  }

  void sendGoAway(String reason, List<String> addresses) {
    moveNanos = gateway.loop.getNanos() + MOVE_DELAY_NANOS;
    ByteBuf frame = output.beginFrame(FrameType.GOAWAY);
    Wire.writeString(frame, reason);
    Welcome.writeAddresses(frame, addresses);
    output.endFrame();
  }

  /** Closes the connection to free its buffers. The client loses nothing, because it resumes. */
  void evict(String cause) {
    if (gateway.services != null) {
      gateway.services.context().counters().increment("connection.evicted." + cause);
    }
    // Appending to a large batch would copy it.
    output.flush();
    closeWithError(
        ErrorDetail.of(
            ErrorCode.OVERLOADED, "the node is short of memory for client buffers: " + cause));
  }

  void closeWithError(ErrorDetail error) {
    output.sendConnectionError(error);
    close();
  }

  private void onFrameWithoutCluster(int frameType) {
    if (frameType != FrameType.DELIVERY_CREDIT && frameType != FrameType.FINISHED) {
      closeWithError(ConnectionRequests.NOT_INITIALIZED);
    }
  }

  private void close() {
    output.flush();
    connection.close();
    releaseState();
  }

  private void releaseState() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    gateway.remove(this);
    output.close();
    input.releaseFrame();
    requests.close();
    if (commits != null && follows != null && watches != null) {
      commits.close();
      follows.closeAll();
      watches.closeAll();
    }
  }
}
