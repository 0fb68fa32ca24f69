package io.tandemlog.server.kernel.security;

import org.jspecify.annotations.Nullable;

/** Checks the credential of a connection. Implementations are thread-safe. */
public interface Authenticator {
  /**
   * Returns what the credential permits, which may be {@link Access#isRevoked revoked}, or null if
   * it is missing or wrong.
   *
   * @param hasNodeCertificate whether the remote side proved a certificate of the cluster's CA
   */
  @Nullable Access authenticate(String credential, boolean hasNodeCertificate);

  /** Returns whether {@code credential} may be a token that this node cannot check yet. */
  default boolean isAwaitingTokens(String credential) {
    return false;
  }

  /** Returns the credential that this node sends to other nodes. */
  String getOwnCredential();
}
