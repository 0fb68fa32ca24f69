package io.tandemlog.server.kernel.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's secret, which gives a client every right. Without TLS it also identifies nodes.
 * With TLS only a certificate does, and nodes never send the secret.
 */
public final class SharedSecret implements Authenticator {
  /** Accepts every connection, also as a node. */
  public static final SharedSecret NONE = new SharedSecret("", false);

  private final String secret;
  private final boolean usesNodeCertificates;

  /** An empty {@code secret} gives every client every right. */
  public SharedSecret(String secret, boolean usesNodeCertificates) {
    this.secret = secret;
    this.usesNodeCertificates = usesNodeCertificates;
  }

  @Override
  public @Nullable Access authenticate(String credential, boolean hasNodeCertificate) {
    if (usesNodeCertificates && hasNodeCertificate) {
      return Access.NODE;
    }
    // The running time of isEqual depends only on the length of its first argument.
    if (secret.isEmpty()
        || MessageDigest.isEqual(credential.getBytes(UTF_8), secret.getBytes(UTF_8))) {
      return usesNodeCertificates ? Access.FULL : Access.NODE;
    }
    return null;
  }

  @Override
  public String getOwnCredential() {
    return usesNodeCertificates ? "" : secret;
  }
}
