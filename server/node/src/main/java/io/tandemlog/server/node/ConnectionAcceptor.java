package io.tandemlog.server.node;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ClientIds;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Authenticator;
import io.tandemlog.server.session.PeerFrames;
import io.tandemlog.server.session.PeerHandshake;
import io.tandemlog.server.session.PeerRefusal;
import io.tandemlog.server.session.ProofResponder;
import io.tandemlog.server.session.SessionLayer;
import io.tandemlog.server.session.SessionSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates the first frame of accepted connections, and passes them to a session or a gateway. */
public final class ConnectionAcceptor {
  /** A client on a busy machine may take longer to send HELLO than a peer waits for an answer. */
  private static final int FIRST_FRAME_TIMEOUT_FACTOR = 5;

  /** One loop's limit on partly received HELLO frames. Those of a normal size are never refused. */
  private static final int MAX_PARTIAL_HELLO_BYTES = 1 << 20;

  private static final int NORMAL_HELLO_BYTES = 512;

  private final List<? extends NodeLoop> loops;
  private final List<Counters> counters;
  private final SessionSettings settings;
  private final Authenticator authenticator;
  private final ClientHandler clientHandler;
  private final List<ConnectionCount> connectionCounts = new ArrayList<>();
  private final AtomicInteger clientCount = new AtomicInteger();

  /** Has a limit of its own, so that clients cannot keep a node from joining. */
  private final AtomicInteger nodeCallCount = new AtomicInteger();

  /** A connection that its client has lost must not use up the limits of the client's next one. */
  private final Map<Long, AdmittedClient> clientsById = new ConcurrentHashMap<>();

  private volatile @Nullable SessionLayer sessions;
  private volatile Consumer<String> memberListener = _ -> {};

  /** {@code counters} has one element for each loop. */
  public ConnectionAcceptor(
      List<? extends NodeLoop> loops,
      List<Counters> counters,
      SessionSettings settings,
      Authenticator authenticator,
      ClientHandler clientHandler) {
    this.loops = loops;
    this.counters = counters;
    this.settings = settings;
    this.authenticator = authenticator;
    this.clientHandler = clientHandler;
    loops.forEach(_ -> connectionCounts.add(new ConnectionCount()));
  }

  /** Starts to accept peers, and to check cluster ids. May be called on any thread. */
  public void attachSessions(SessionLayer sessions) {
    this.sessions = sessions;
  }

  /**
   * Until sessions are attached, passes the address of each member that dials this node to {@code
   * listener}, on loop 0.
   */
  public void setMemberListener(Consumer<String> listener) {
    memberListener = listener;
  }

  /** Returns the handler for one connection that is accepted on the loop {@code loopIndex}. */
  public ConnectionHandler createHandler(int loopIndex) {
    return createHandler(loopIndex, _ -> null);
  }

  /** Like {@link #createHandler(int)}, for a connection that also counts against {@code limit}. */
  public ConnectionHandler createHandler(int loopIndex, ClientLimit limit) {
    return new FirstFrameHandler(loops.get(loopIndex), /* isInProcess= */ false, limit);
  }

  /** Returns the handler for a connection that counts only against its token's limit. */
  public ConnectionHandler createInProcessHandler(int loopIndex) {
    return new FirstFrameHandler(loops.get(loopIndex), /* isInProcess= */ true, _ -> null);
  }

  /** Counts a connection against the limits of the node and the token, or returns the error. */
  private @Nullable ErrorDetail countConnection(AtomicInteger openCount, Access access) {
    ErrorDetail error =
        openCount.incrementAndGet() > settings.maxConnectionCount()
            ? ErrorDetail.of(
                ErrorCode.OVERLOADED,
                "the node is at its limit of "
                    + settings.maxConnectionCount()
                    + " client connections")
            : access.acquireConnection();
    if (error != null) {
      openCount.decrementAndGet();
    }
    return error;
  }

  /** Runs at the first frame after HELLO, because a late HELLO may be of an abandoned attempt. */
  private void replacePreviousConnection(long clientId, AdmittedClient client) {
    AdmittedClient previous = clientsById.put(clientId, client);
    if (previous != null && !previous.equals(client)) {
      previous.closeAsReplaced();
    }
  }

  /** Takes over a client's connection, on the loop that owns it. */
  public interface ClientHandler {
    void acceptClient(int loopIndex, Connection connection, Hello hello, Access access);
  }

  /** A limit of a connection's transport, which applies once the credential is accepted. */
  public interface ClientLimit {
    /** Counts the connection until it closes and returns null, or returns the refusal. */
    @Nullable ErrorDetail countClient(String credential);
  }

  /** One loop's unfinished handshakes. */
  private static final class ConnectionCount {
    int partialHelloBytes;

    /** The connections that have not sent HELLO, oldest first. */
    final Set<FirstFrameHandler> pendingHandlers = new LinkedHashSet<>();
  }

  private final class FirstFrameHandler implements ConnectionHandler {
    private final NodeLoop loop;
    private final ConnectionCount count;
    private final boolean isInProcess;
    private final ClientLimit transportLimit;
    private final int maxCountPerLoop = Math.ceilDiv(settings.maxConnectionCount(), loops.size());
    private @Nullable Connection connection;
    private @Nullable ProofResponder proofResponder;
    private int partialHelloBytes;
    private boolean isRefusalPending;
    private boolean hasDroppedFrame;

    FirstFrameHandler(NodeLoop loop, boolean isInProcess, ClientLimit transportLimit) {
      this.transportLimit = transportLimit;
      this.isInProcess = isInProcess;
      this.loop = loop;
      this.count = connectionCounts.get(loop.getIndex());
    }

    @Override
    public void onOpen(Connection opened) {
      connection = opened;
      opened.setProbing(true);
      // Evicting the oldest keeps silent connections from locking out peers and clients.
      if (!isInProcess && count.pendingHandlers.size() >= maxCountPerLoop) {
        count
            .pendingHandlers
            .iterator()
            .next()
            .refuse(ErrorCode.OVERLOADED, "too many connections have not sent HELLO");
      }
      count.pendingHandlers.add(this);
      Duration timeout = settings.handshakeTimeout().multipliedBy(FIRST_FRAME_TIMEOUT_FACTOR);
      loop.schedule(
          TimeUnit.NANOSECONDS.convert(timeout),
          () -> {
            if (count.pendingHandlers.contains(this)) {
              refuse(ErrorCode.TIMEOUT, "no HELLO within " + timeout.toMillis() + " ms");
            }
          });
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      if (isRefusalPending) {
        hasDroppedFrame = true;
        return;
      } else if (frameType == PeerFrames.PROOF_REQUEST && proofResponder == null) {
        answerProofRequest(body);
        return;
      } else if (frameType != FrameType.HELLO) {
        throw new MalformedFrameException("first frame has type " + frameType + ", expected HELLO");
      }
      Hello hello = Hello.read(body);
      SessionLayer layer = sessions;
      String credential =
          proofResponder == null
              ? hello.credential()
              : proofResponder.resolveCredential(hello.credential());

      // Read before the access, because the token can arrive in between.
      boolean isUnknownToken = authenticator.acceptsUnknownToken(credential);
      Access access =
          authenticator.authenticate(credential, requireNonNull(connection).hasNodeCertificate());
      ErrorDetail accessError = access == null ? null : access.findConnectionError();
      ErrorDetail versionError = hello.checkVersion();
      if (versionError != null) {
        refuse(versionError);
      } else if (access == null) {
        resolveCredential(hello.credential(), this::refuse);
      } else if (accessError != null) {
        refuse(accessError);
      } else if (hello.role() == Hello.ROLE_PEER && !access.isNode()) {
        refuse(ErrorCode.UNAUTHENTICATED, "a peer needs a node's credential, not a client's");
      } else if (layer != null && isForeignCluster(hello, layer.getIdentity().cluster())) {
        refuse(
            ErrorCode.WRONG_CLUSTER,
            String.format(
                "this node belongs to cluster %s, not to %s",
                layer.getIdentity().cluster(), hello.getCluster()));
      } else if (hello.role() == Hello.ROLE_CLIENT) {
        requireNonNull(connection).setProbing(false);
        checkIdentity(hello.identity());
        if (isUnknownToken) {
          admitUnknownToken(hello, access);
        } else {
          admitClient(hello, access);
        }
      } else if (hello.role() == Hello.ROLE_NODE_CALL) {
        checkIdentity(hello.identity());
        admitClient(hello, access);
      } else if (hello.role() == Hello.ROLE_PEER) {
        admitPeer(layer, PeerHandshake.readFrom(hello));
      } else {
        throw new MalformedFrameException("HELLO has role " + hello.role() + ", expected 0 to 2");
      }
    }

    @Override
    public void onPartialFrame(int length, ByteBuf received) {
      setPartialHelloBytes(received.capacity());
      if (length > NORMAL_HELLO_BYTES && count.partialHelloBytes > MAX_PARTIAL_HELLO_BYTES) {
        refuse(ErrorCode.OVERLOADED, "too many connections have sent only a part of HELLO");
      }
    }

    @Override
    public void onMalformedFrame(String description) {
      refuse(ErrorCode.MALFORMED_FRAME, description);
    }

    @Override
    public void onTlsFailure(String description) {
      counters.get(loop.getIndex()).increment("security.tls_failed");
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClosed(String reason) {
      count.pendingHandlers.remove(this);
      setPartialHelloBytes(0);
      connection = null;
    }

    private void answerProofRequest(ByteBuf body) {
      proofResponder =
          ProofResponder.answerRequest(
              loop, requireNonNull(connection), authenticator.getOwnCredential(), body);
      if (proofResponder == null) {
        refuse(ErrorCode.UNAUTHENTICATED, "the credential is wrong: the nodes' secrets differ");
      }
    }

    private void setPartialHelloBytes(int bytes) {
      count.partialHelloBytes += bytes - partialHelloBytes;
      partialHelloBytes = bytes;
    }

    private static boolean isForeignCluster(Hello hello, ClusterIdentity cluster) {
      return !hello.getCluster().equals(cluster)
          && (hello.clusterId() != 0 || hello.role() == Hello.ROLE_PEER);
    }

    private static void checkIdentity(byte[] identity) {
      if (identity.length != ClientIds.IDENTITY_BYTES) {
        throw new MalformedFrameException(
            "client identity has "
                + identity.length
                + " bytes, expected "
                + ClientIds.IDENTITY_BYTES);
      }
    }

    /** A client whose id lacked its token's salt would store its pending commits twice. */
    private void admitUnknownToken(Hello hello, Access access) {
      resolveCredential(
          hello.credential(),
          error -> {
            if (error.code().isRetryable()) {
              refuse(error);
            } else if (hasDroppedFrame) {
              refuse(ErrorCode.UNAVAILABLE, "a client with an unknown token must wait for WELCOME");
            } else {
              admitClient(hello, access);
            }
          });
    }

    private void admitClient(Hello hello, Access access) {
      ErrorDetail transportError = transportLimit.countClient(hello.credential());
      if (transportError != null) {
        refuse(transportError);
        return;
      }
      AtomicInteger socketCount =
          hello.role() == Hello.ROLE_NODE_CALL && access.isNode() ? nodeCallCount : clientCount;
      AtomicInteger openCount = isInProcess ? new AtomicInteger() : socketCount;
      long clientId = access.deriveClientId(hello.identity());
      ErrorDetail limitError = countConnection(openCount, access);
      AdmittedClient previous = limitError == null ? null : clientsById.remove(clientId);
      if (previous != null) {
        previous.closeAsReplaced();
        limitError = countConnection(openCount, access);
      }
      if (limitError != null) {
        refuse(limitError);
        return;
      }
      Connection accepted = takeConnection();
      AdmittedClient admitted = new AdmittedClient(loop, accepted, openCount, access);
      clientsById.putIfAbsent(clientId, admitted);
      Connection client =
          new ObservedConnection(
              accepted,
              () -> replacePreviousConnection(clientId, admitted),
              () -> {
                clientsById.remove(clientId, admitted);
                admitted.onClosed();
              });
      client.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
      clientHandler.acceptClient(loop.getIndex(), client, hello, access);
    }

    private void admitPeer(@Nullable SessionLayer layer, PeerHandshake handshake) {
      if (layer == null) {
        if (proofResponder == null && !authenticator.getOwnCredential().isEmpty()) {
          authenticator.getPlaintextPolicy().addPlaintextPeer(handshake.advertisedAddress());
        }
        loops.getFirst().execute(() -> memberListener.accept(handshake.advertisedAddress()));
        refuse(ErrorCode.NOT_INITIALIZED, "the node does not accept peers yet");
      } else if (handshake.targetNodeId() == layer.getIdentity().nodeId()) {
        layer.acceptPeer(takeConnection(), handshake);
      } else if (layer.isFormerMember(handshake)) {
        // Only this refusal makes the caller fetch the metadata that has retired it.
        PeerFrames.refuse(takeConnection(), loop.getAllocator(), PeerRefusal.NOT_MEMBER);
      } else {
        layer.reportMisdirectedDial(handshake);
        refuse(
            ErrorCode.INVALID_REQUEST,
            "this address belongs to node "
                + layer.getIdentity().nodeId()
                + ", not to node "
                + handshake.targetNodeId());
      }
    }

    private void resolveCredential(String credential, Consumer<ErrorDetail> consumer) {
      isRefusalPending = true;
      authenticator.resolveRefusal(
          credential,
          error ->
              loop.execute(
                  () -> {
                    if (connection != null) {
                      consumer.accept(error);
                    }
                  }));
    }

    private void refuse(ErrorCode code, String message) {
      refuse(ErrorDetail.of(code, message));
    }

    private void refuse(ErrorDetail error) {
      counters.get(loop.getIndex()).increment("connection.refused");
      if (error.code() == ErrorCode.UNAUTHENTICATED) {
        counters.get(loop.getIndex()).increment("security.credential_refused");
      }
      PeerFrames.refuse(takeConnection(), loop.getAllocator(), error);
    }

    /** Ends the handshake. The timeout keeps this handler alive, so it drops the connection. */
    private Connection takeConnection() {
      Connection taken = requireNonNull(connection);
      connection = null;
      count.pendingHandlers.remove(this);
      setPartialHelloBytes(0);
      return taken;
    }
  }
}
