package io.tandemlog.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.protocol.Hello;
import java.security.MessageDigest;

/** One secret that every client and peer of a cluster presents. */
public final class SharedSecret implements Authenticator {
  /** Accepts every credential. */
  public static final SharedSecret NONE = new SharedSecret("");

  private final String secret;

  public SharedSecret(String secret) {
    this.secret = secret;
  }

  @Override
  public boolean isAuthorized(Hello hello) {
    // The running time of isEqual depends only on the length of its first argument.
    return secret.isEmpty()
        || MessageDigest.isEqual(hello.credential().getBytes(UTF_8), secret.getBytes(UTF_8));
  }

  @Override
  public String getOwnCredential() {
    return secret;
  }
}
