package io.tandemlog.server.kernel.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Creates and hashes tokens. A token has 256 random bits, so a fast, unsalted hash is enough. */
public final class Tokens {
  /** Lets scanners for leaked credentials recognize a token. */
  public static final String PREFIX = "tdm_";

  private static final int RANDOM_BYTES = 32;

  private Tokens() {}

  /** {@code random} must be cryptographically secure. */
  public static String createToken(RandomGenerator random) {
    byte[] bytes = new byte[RANDOM_BYTES];
    random.nextBytes(bytes);
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Returns the SHA-256 of the token's text, in lowercase hexadecimal. */
  public static String hashToken(String token) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK is required to provide SHA-256", e);
    }
  }
}
