package io.tandemlog.server.kernel.security;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The metadata version of a node's tokens, and that of the latest revocation that it has heard of.
 * Sessions carry the second ahead of every message, so whatever follows from a revocation reaches a
 * node only after its version. Thread-safe. See {@code docs/operations/security.md}.
 */
public final class TokenVersions {
  /** The token version of a request whose credential is no token, and cannot be revoked. */
  public static final long IRREVOCABLE = 0;

  /** The token version of a request whose token is revoked. Every revocation has a higher one. */
  static final long REVOKED = 1;

  public static final long UNKNOWN_TIME = 0;

  /** Covers the error of the clock samples, so that an ordinary expiry gets its final error. */
  private static final long WALL_CLOCK_TOLERANCE_MICROS = 1_000_000;

  private final AtomicLong revocationVersion = new AtomicLong();
  private volatile long loadedVersion;
  private volatile boolean isFrozen;
  private volatile boolean isCutOff;
  private volatile boolean isUnverified;
  private volatile LongSupplier confirmedTime = () -> UNKNOWN_TIME;
  private volatile LongSupplier latestPossibleTime = () -> Long.MAX_VALUE;

  public long getRevocationVersion() {
    return revocationVersion.get();
  }

  public void raiseRevocationVersion(long version) {
    revocationVersion.accumulateAndGet(version, Math::max);
  }

  /**
   * Returns whether the tokens of {@code tokenVersion} lack a known revocation, or are unverified.
   */
  public boolean isOutdated(long tokenVersion) {
    return tokenVersion != IRREVOCABLE && (tokenVersion < revocationVersion.get() || isUnverified);
  }

  /** Notes whether this node's disk was restored, and so may lack revocations of any version. */
  public void setUnverified(boolean isUnverified) {
    this.isUnverified = isUnverified;
  }

  public boolean isUnverified() {
    return isUnverified;
  }

  /** Notes that this node has left its cluster, and so will hear of no further revocation. */
  public void markFrozen() {
    isFrozen = true;
  }

  boolean isFrozen() {
    return isFrozen;
  }

  /** Notes whether this node reaches under half of its cluster, and so may miss a revocation. */
  public void setCutOff(boolean isCutOff) {
    this.isCutOff = isCutOff;
  }

  boolean isCutOff() {
    return isCutOff;
  }

  /** Supplies the time by which tokens expire, once it cannot be behind the cluster's. */
  public void setConfirmedTime(LongSupplier time) {
    confirmedTime = time;
  }

  /** Returns {@link #UNKNOWN_TIME} before {@link #setConfirmedTime}. */
  public long readClusterMicros() {
    return confirmedTime.getAsLong();
  }

  /** Supplies a time that the wall clocks of a majority of the members have not passed. */
  public void setLatestPossibleTime(LongSupplier time) {
    latestPossibleTime = time;
  }

  /**
   * Returns whether the wall clocks may have passed the end of {@code lifetime}, which cluster time
   * reaches later if it is behind them.
   */
  public boolean mayHaveEnded(TokenLifetime lifetime) {
    return lifetime.isExpiredAt(latestPossibleTime.getAsLong() - WALL_CLOCK_TOLERANCE_MICROS);
  }

  long getLoadedVersion() {
    return loadedVersion;
  }

  /** Every {@link Access} that {@code version} revokes must be revoked already. */
  void setLoadedVersion(long version) {
    loadedVersion = version;
  }
}
