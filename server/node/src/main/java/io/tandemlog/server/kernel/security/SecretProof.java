package io.tandemlog.server.kernel.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The three proofs of the secret that two nodes exchange without TLS. Each is an HMAC of its own
 * name and of the nonces, so that no proof can replace another.
 */
public enum SecretProof {
  /** Covers the caller's nonce. It can be replayed, and so only entitles to {@link #ACCEPTOR}. */
  REQUEST,
  /** Covers both nonces, and shows that the acceptor has the secret. */
  ACCEPTOR,
  /** Covers both nonces, and replaces the secret in the caller's HELLO. */
  CALLER;

  private static final String ALGORITHM = "HmacSHA256";
  private static final int NONCE_BYTES = 16;

  public static String createNonce(RandomGenerator random) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return HexFormat.of().formatHex(nonce);
  }

  /** Returns the proof in hexadecimal. {@code secret} must not be empty. */
  public String computeProof(String secret, String... nonces) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM));
      String message = "tandem " + name() + " " + String.join(" ", nonces);
      return HexFormat.of().formatHex(mac.doFinal(message.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
    }
  }

  /** No proof is valid for an empty {@code secret}. */
  public boolean isValid(String proof, String secret, String... nonces) {
    return !secret.isEmpty()
        && MessageDigest.isEqual(
            computeProof(secret, nonces).getBytes(UTF_8), proof.getBytes(UTF_8));
  }
}
