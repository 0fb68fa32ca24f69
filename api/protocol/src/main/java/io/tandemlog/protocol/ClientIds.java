package io.tandemlog.protocol;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Derives client ids. Records show the id to readers, but only its owner knows the identity. */
public final class ClientIds {
  public static final int IDENTITY_BYTES = 16;

  private ClientIds() {}

  public static long deriveClientId(byte[] identity) {
    return deriveClientId(new byte[0], identity);
  }

  /** A client that does not know {@code salt} cannot search offline for an id's identity. */
  public static long deriveClientId(byte[] salt, byte[] identity) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(salt);
      return ByteBuffer.wrap(digest.digest(identity)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK is required to provide SHA-256", e);
    }
  }
}
