package io.tandemlog.server.kernel.security;

import io.tandemlog.server.kernel.FormatLevel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides whether a node may send its secret to an address that refuses a {@link SecretProof}, as
 * release 0.3.0 does. Anyone can imitate that refusal. Thread-safe.
 */
public final class PlaintextPolicy {
  private static final int UNKNOWN_LEVEL = 0;

  private final Set<String> plaintextPeerAddresses = ConcurrentHashMap.newKeySet();
  private volatile int formatLevel = UNKNOWN_LEVEL;

  /** Sets the level of the node's metadata. */
  public void setFormatLevel(int formatLevel) {
    this.formatLevel = formatLevel;
  }

  /** Records that a peer which advertises {@code address} has presented the secret itself. */
  public void addPlaintextPeer(String address) {
    if (formatLevel == UNKNOWN_LEVEL) {
      plaintextPeerAddresses.add(address);
    }
  }

  public boolean allowsPlaintext(String address) {
    int level = formatLevel;
    return level == UNKNOWN_LEVEL
        ? plaintextPeerAddresses.contains(address)
        : level == FormatLevel.RELEASE_0_3_0;
  }
}
