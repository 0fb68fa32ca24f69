package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.SecretProof;
import org.jspecify.annotations.Nullable;

/** The acceptor's side of the proofs that a {@link NodeConnector} requests on one connection. */
public final class ProofResponder {
  private final String secret;
  private final String[] nonces;

  private ProofResponder(String secret, String... nonces) {
    this.secret = secret;
    this.nonces = nonces;
  }

  /**
   * Answers the body of a PROOF_REQUEST frame. It sends nothing and returns null if the request's
   * proof is wrong, because an answer would let a stranger test guesses of the secret offline.
   */
  public static @Nullable ProofResponder answerRequest(
      NodeLoop loop, Connection connection, String secret, ByteBuf body) {
    String callerNonce = Wire.readString(body);
    if (!SecretProof.REQUEST.isValid(Wire.readString(body), secret, callerNonce)) {
      return null;
    }
    String ownNonce = SecretProof.createNonce(loop.getRandom());
    PeerFrames.sendProof(
        connection,
        loop.getAllocator(),
        PeerFrames.PROOF,
        ownNonce,
        SecretProof.ACCEPTOR.computeProof(secret, callerNonce, ownNonce));
    return new ProofResponder(secret, callerNonce, ownNonce);
  }

  /**
   * Returns the secret if {@code credential} is the caller's proof, and else {@code credential}.
   */
  public String resolveCredential(String credential) {
    return SecretProof.CALLER.isValid(credential, secret, nonces) ? secret : credential;
  }
}
