package io.tandemlog.server.session;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.Authenticator;
import io.tandemlog.server.kernel.security.SecretProof;
import org.jspecify.annotations.Nullable;

/**
 * Opens a connection to another node, and obtains the credential for its HELLO. If nodes are
 * identified by the secret, the acceptor must first prove that it has it. {@link ProofResponder} is
 * the other side. See {@code docs/internals/sessions.md}.
 */
public final class NodeConnector implements ConnectionHandler {
  private static final ErrorDetail WRONG_PROOF =
      ErrorDetail.of(ErrorCode.UNAUTHENTICATED, "its proof of the secret is wrong");
  private static final ErrorDetail EARLIER_RELEASE =
      ErrorDetail.of(
          ErrorCode.UNSUPPORTED_VERSION,
          "it cannot prove that it has the secret, which needs release 0.3.1 or later; upgrade that node");

  private final NodeLoop loop;
  private final String address;
  private final Authenticator authenticator;
  private final Caller caller;

  /** Null if the credential is sent without a proof. */
  private final @Nullable String nonce;

  private @Nullable Connection connection;
  private boolean isReplaced;

  /**
   * Gets the events of the connection, and sends nothing before {@link #sendHello}. Until then, a
   * further {@code onConnecting} replaces the connection.
   */
  public interface Caller extends ConnectionHandler {
    /** Follows {@code onOpen}. */
    void sendHello(String credential);

    /** Reports that the handshake has failed before HELLO. The caller closes the connection. */
    void onRefused(ErrorDetail error);
  }

  private NodeConnector(
      NodeLoop loop,
      String address,
      Authenticator authenticator,
      Caller caller,
      boolean usesProof) {
    this.loop = loop;
    this.address = address;
    this.authenticator = authenticator;
    this.caller = caller;
    nonce = usesProof ? SecretProof.createNonce(loop.getRandom()) : null;
  }

  /** Called on {@code loop}. The caller owns the timeout. */
  public static void connect(
      NodeLoop loop, String address, Authenticator authenticator, Caller caller) {
    boolean usesProof = !authenticator.getOwnCredential().isEmpty();
    loop.connect(address, new NodeConnector(loop, address, authenticator, caller, usesProof));
  }

  @Override
  public void onConnecting(Runnable cancel) {
    caller.onConnecting(cancel);
  }

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
    caller.onOpen(opened);
    String secret = authenticator.getOwnCredential();
    if (nonce == null) {
      completeHandshake(secret);
    } else {
      PeerFrames.sendProof(
          opened,
          loop.getAllocator(),
          PeerFrames.PROOF_REQUEST,
          nonce,
          SecretProof.REQUEST.computeProof(secret, nonce));
    }
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    if (frameType == PeerFrames.PROOF) {
      String secret = authenticator.getOwnCredential();
      String[] nonces = {requireNonNull(nonce), Wire.readString(body)};
      if (SecretProof.ACCEPTOR.isValid(Wire.readString(body), secret, nonces)) {
        completeHandshake(SecretProof.CALLER.computeProof(secret, nonces));
      } else {
        caller.onRefused(WRONG_PROOF);
      }
    } else if (frameType == FrameType.CONNECTION_ERROR) {
      onError(ErrorDetail.read(body));
    } else {
      throw new MalformedFrameException(
          "frame type " + frameType + " does not answer PROOF_REQUEST");
    }
  }

  @Override
  public void onMalformedFrame(String description) {
    caller.onMalformedFrame(description);
  }

  @Override
  public void onTlsFailure(String description) {
    caller.onTlsFailure(description);
  }

  @Override
  public void onWritable() {}

  @Override
  public void onClosed(String reason) {
    if (!isReplaced) {
      caller.onClosed(reason);
    }
  }

  /** Release 0.3.0 answers every first frame but HELLO with {@code MALFORMED_FRAME}. */
  private void onError(ErrorDetail error) {
    if (error.code() != ErrorCode.MALFORMED_FRAME) {
      caller.onRefused(error);
    } else if (authenticator.getPlaintextPolicy().allowsPlaintext(address)) {
      isReplaced = true;
      requireNonNull(connection).close();
      loop.connect(
          address, new NodeConnector(loop, address, authenticator, caller, /* usesProof= */ false));
    } else {
      caller.onRefused(EARLIER_RELEASE);
    }
  }

  private void completeHandshake(String credential) {
    requireNonNull(connection).setHandler(caller);
    caller.sendHello(credential);
  }
}
