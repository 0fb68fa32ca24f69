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
   * Passes the error for a {@code credential} that {@link #authenticate} did not accept to {@code
   * consumer}, now or later, on any thread. It is retryable if the credential may be a new token.
   */
  default void resolveRefusal(String credential, Consumer<ErrorDetail> consumer) {
    consumer.accept(WRONG_CREDENTIAL);
  }

  /** Returns the node's token versions. An authenticator without tokens knows no revocation. */
  default TokenVersions getTokenVersions() {
    return new TokenVersions();
  }

  /** Returns the credential that this node sends to other nodes. */
  String getOwnCredential();
}
