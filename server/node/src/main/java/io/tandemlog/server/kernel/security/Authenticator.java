package io.tandemlog.server.kernel.security;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks the credential of a connection. Implementations are thread-safe. */
public interface Authenticator {
  ErrorDetail WRONG_CREDENTIAL =
      ErrorDetail.of(ErrorCode.UNAUTHENTICATED, "the credential is missing or wrong");

  /**
   * Returns what the credential permits, which may be {@link Access#isRevoked revoked}, or null if
   * it is missing or wrong.
   *
   * @param hasNodeCertificate whether the remote side proved a certificate of the cluster's CA
   */
  @Nullable Access authenticate(String credential, boolean hasNodeCertificate);

  /**
   * Returns whether {@link #authenticate} accepts {@code credential} although it looks like a token
   * that this node does not know, and so may lack the salt of its client ids.
   */
  default boolean acceptsUnknownToken(String credential) {
    return false;
  }

  /**
   * Passes the error for a {@code credential} that this node does not know to {@code consumer}, now
   * or later, on any thread. It is retryable if the credential may be a new token.
   */
  default void resolveRefusal(String credential, Consumer<ErrorDetail> consumer) {
    consumer.accept(WRONG_CREDENTIAL);
  }

  /** Returns the node's token versions. An authenticator without tokens knows no revocation. */
  default TokenVersions getTokenVersions() {
    return new TokenVersions();
  }

  /** An authenticator without tokens knows no metadata, and so allows no plaintext. */
  default PlaintextPolicy getPlaintextPolicy() {
    return new PlaintextPolicy();
  }

  /**
   * Returns the secret that this node proves to other nodes, or an empty string if it needs none.
   */
  String getOwnCredential();
}
