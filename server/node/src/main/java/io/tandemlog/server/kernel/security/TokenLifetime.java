package io.tandemlog.server.kernel.security;

/**
 * When a token was created, in cluster time, and for how long it is valid.
 *
 * @param durationMicros 0 for a token that never expires
 */
public record TokenLifetime(long createdMicros, long durationMicros) {
  public static final TokenLifetime UNLIMITED = new TokenLifetime(0, 0);

  public boolean isLimited() {
    return durationMicros > 0;
  }

  public long getExpiryMicros() {
    return isLimited() ? createdMicros + durationMicros : Long.MAX_VALUE;
  }

  public boolean isExpiredAt(long clusterMicros) {
    return clusterMicros >= getExpiryMicros();
  }
}
