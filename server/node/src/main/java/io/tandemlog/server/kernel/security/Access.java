package io.tandemlog.server.kernel.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ClientIds;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What a credential permits. All connections of a token share one instance. Thread-safe. */
public final class Access {
  /** Another node of the cluster. */
  public static final Access NODE = new Access(true, new byte[0]);

  /** A client with every right. */
  public static final Access FULL = new Access(false, new byte[0]);

  /** The error that ends a connection of a revoked token. Clients recognize its condition. */
  private static final ErrorDetail REVOKED =
      new ErrorDetail(
          ErrorCode.UNAUTHENTICATED, "the token was revoked", "", ErrorDetail.REVOKED_CONDITION, 0);

  private static final ErrorDetail EXPIRED =
      new ErrorDetail(
          ErrorCode.UNAUTHENTICATED, "the token has expired", "", ErrorDetail.REVOKED_CONDITION, 0);

  private static final ErrorDetail TIME_UNCONFIRMED =
      ErrorDetail.of(
          ErrorCode.UNAVAILABLE,
          "this node cannot tell whether the token has expired, because it has just started, or"
              + " cluster time may be behind the wall clocks");

  private static final ErrorDetail TOKENS_FROZEN =
      ErrorDetail.of(
          ErrorCode.UNAVAILABLE,
          "this node was removed or has left its cluster, so it accepts only the secret, and no token");

  private static final ErrorDetail TOKENS_UNCONFIRMED =
      ErrorDetail.of(
          ErrorCode.UNAVAILABLE,
          "this node is cut off from most of its cluster, so it cannot tell whether the token is"
              + " revoked; use --secret-file");

  /** Retryable, so that running clients continue after the confirmation. */
  private static final ErrorDetail SUSPENDED =
      ErrorDetail.of(
          ErrorCode.UNAVAILABLE,
          "the token is suspended, because a restore or a recovery may have lost revocations;"
              + " an administrator must run \"tandem token confirm\" with --secret-file");

  private static final ErrorDetail TOKENS_UNVERIFIED =
      ErrorDetail.of(
          ErrorCode.UNAVAILABLE,
          "this node was restored, and accepts no token until the controller's members have"
              + " answered; start them, and see \"tandem status\" with --secret-file");

  private static final String NODE_COMMAND_PREFIX = "join.";

  private final boolean isNode;
  private final byte[] clientIdSalt;
  private final @Nullable TokenRecord token;
  private final @Nullable TokenVersions versions;

  /** By right: ascending, and none starts with another. */
  private final Map<Right, byte[][]> prefixes = new EnumMap<>(Right.class);

  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger followCount = new AtomicInteger();
  private final AtomicInteger replacedConnectionCount = new AtomicInteger();
  private volatile boolean isRevoked;
  private volatile boolean isSuspended;

  private Access(boolean isNode, byte[] clientIdSalt) {
    this.clientIdSalt = clientIdSalt;
    this.isNode = isNode;
    token = null;
    versions = null;
    indexGrants(List.of(new Grant(EnumSet.allOf(Right.class), "")));
  }

  Access(TokenRecord token, TokenVersions versions) {
    this.versions = versions;
    isNode = false;
    this.token = token;
    clientIdSalt = token.decodeSalt();
    isRevoked = token.isRevoked();
    isSuspended = token.isSuspended();
    indexGrants(token.grants());
  }

  /** Returns whether the holder may open a node-pair session, and join the cluster. */
  public boolean isNode() {
    return isNode;
  }

  public boolean isRevoked() {
    return isRevoked;
  }

  public boolean isToken() {
    return token != null;
  }

  /** Returns the id of the holder's client with {@code identity}. It is the same on every node. */
  public long deriveClientId(byte[] identity) {
    return ClientIds.deriveClientId(clientIdSalt, identity);
  }

  /** Returns this unrestricted access with the client ids of {@code tokenAccess}. */
  Access withClientIdsOf(Access tokenAccess) {
    return new Access(isNode, tokenAccess.clientIdSalt);
  }

  /** Returns the version of the tokens that authorize a request now, for its executor to check. */
  public long getTokenVersion() {
    if (versions == null) {
      return TokenVersions.IRREVOCABLE;
    }
    // Read before isRevoked and isSuspended, which an update sets first.
    long loadedVersion = versions.getLoadedVersion();
    return isRevoked || isSuspended ? TokenVersions.REVOKED : loadedVersion;
  }

  /** Returns whether the token is revoked or expired, or this node lacks a known revocation. */
  public boolean mayBeRevoked() {
    return versions != null
        && (findConnectionError() != null || versions.isOutdated(getTokenVersion()));
  }

  /** Returns the error that refuses or ends the holder's connections, or null. */
  public @Nullable ErrorDetail findConnectionError() {
    ErrorDetail expiryError = findExpiryError();
    if (isRevoked && !EXPIRED.equals(expiryError)) {
      return REVOKED;
    } else if (expiryError != null) {
      return expiryError;
    }
    // Read before isSuspended, which is set before the verification ends.
    boolean isUnverified = versions != null && versions.isUnverified();
    if (isSuspended) {
      return SUSPENDED;
    } else if (isUnverified) {
      return TOKENS_UNVERIFIED;
    }
    return versions != null && versions.isFrozen() ? TOKENS_FROZEN : null;
  }

  /** Returns whether the holder has {@code right}, one that applies to the whole cluster. */
  public boolean permits(Right right) {
    return getPrefixes(right).length > 0 || (right == Right.MONITOR && permits(Right.ADMIN));
  }

  public boolean permits(Right right, byte[] name) {
    byte[][] candidates = getPrefixes(right);
    // Only the greatest prefix that is at most the name can match, because none contains another.
    int index =
        candidates.length == 1 ? 0 : Arrays.binarySearch(candidates, name, Arrays::compareUnsigned);
    index = index >= 0 ? index : -index - 2;
    return index >= 0 && startsWith(name, candidates[index]);
  }

  /**
   * Returns whether a report may name the stream {@code name}. The admin right permits a backup,
   * which has every name.
   */
  public boolean isNameVisible(byte[] name) {
    return permits(Right.ADMIN) || permits(Right.READ, name);
  }

  /** Returns the error for a missing {@code right} on the stream {@code name}, or null. */
  public @Nullable ErrorDetail checkStream(Right right, byte[] name) {
    if (token == null || permits(right, name)) {
      return null;
    }
    String stream = new String(name, UTF_8);
    String message = describeMissingRight(right) + " on \"" + stream + "\"";
    return new ErrorDetail(ErrorCode.PERMISSION_DENIED, message, stream, "", 0);
  }

  /** Returns {@code abortReason} without the values of a stream that the holder may not read. */
  public ErrorDetail hideUnreadableValues(ErrorDetail abortReason) {
    ErrorCode code = abortReason.code();
    String stream = abortReason.stream();
    boolean hasValue = code == ErrorCode.CONDITION_FAILED || code == ErrorCode.LIMIT_EXCEEDED;
    if (!hasValue || stream.isEmpty() || permits(Right.READ, stream.getBytes(UTF_8))) {
      return abortReason;
    }
    String problem =
        code == ErrorCode.CONDITION_FAILED
            ? "does not meet the condition " + abortReason.condition()
            : "would exceed the limit of " + Limits.MAX_CURSORS_PER_STREAM + " cursors";
    String message =
        "stream \"%s\" %s; the actual value is hidden, because %s"
            .formatted(stream, problem, describeMissingRight(Right.READ));
    return new ErrorDetail(
        code, message, stream, abortReason.condition(), ErrorDetail.HIDDEN_VALUE);
  }

  /** Returns the error for an administrative command that the holder may not run, or null. */
  public @Nullable ErrorDetail checkCommand(String command) {
    if (command.startsWith(NODE_COMMAND_PREFIX)) {
      return isNode
          ? null
          : ErrorDetail.of(ErrorCode.PERMISSION_DENIED, "only a node may run the join commands");
    }
    Right right =
        command.equals("status") || command.equals("placement-keys") ? Right.MONITOR : Right.ADMIN;
    if (!permits(right)) {
      return ErrorDetail.of(ErrorCode.PERMISSION_DENIED, describeMissingRight(right));
    }
    return versions != null && versions.isCutOff() ? TOKENS_UNCONFIRMED : null;
  }

  /** Returns disjoint, ascending prefixes that cover the readable names with {@code prefix}. */
  public List<byte[]> listReadablePrefixes(byte[] prefix) {
    return permits(Right.READ, prefix)
        ? List.of(prefix)
        : Arrays.stream(getPrefixes(Right.READ))
            .filter(readable -> startsWith(readable, prefix))
            .toList();
  }

  /**
   * Counts a follow until {@link #releaseFollows}, or returns the error for the limit. That is
   * retryable if the follow has been open before, or a replaced connection still counts.
   */
  public @Nullable ErrorDetail acquireFollow(boolean isReopened) {
    boolean isRetryable = isReopened || replacedConnectionCount.get() > 0;
    if (token == null || followCount.incrementAndGet() <= token.maxFollowCount()) {
      return null;
    }
    releaseFollows(1);
    return isRetryable
        ? ErrorDetail.of(
            ErrorCode.OVERLOADED,
            "token \"%s\" is at its limit of %d follows on this node"
                .formatted(token.name(), token.maxFollowCount()))
        : checkFollowCount(token.maxFollowCount() + 1L);
  }

  /** Returns the error for a follow that a read opens ahead, once half of the limit is in use. */
  public @Nullable ErrorDetail checkPrefetch() {
    if (token == null || !hasFollowLimit() || followCount.get() < token.maxFollowCount() / 2) {
      return null;
    }
    return ErrorDetail.ofLimit(
        "the token's follow count with this prefetch",
        followCount.get() + 1L,
        token.maxFollowCount() / 2);
  }

  /** Returns whether the token was given a lower limit on follows than a connection has. */
  public boolean hasFollowLimit() {
    return token != null && token.maxFollowCount() < Limits.MAX_FOLLOWS_PER_CONNECTION;
  }

  /** Changes the number of connections that are replaced, but have not released their follows. */
  public void addReplacedConnections(int delta) {
    replacedConnectionCount.addAndGet(delta);
  }

  /** Returns the error if {@code count} follows alone exceed the token's limit, or null. */
  public @Nullable ErrorDetail checkFollowCount(long count) {
    return token == null || count <= token.maxFollowCount()
        ? null
        : ErrorDetail.ofLimit(
            "the token's follow count on this node", count, token.maxFollowCount());
  }

  public void releaseFollows(int count) {
    if (token != null) {
      followCount.addAndGet(-count);
    }
  }

  /** Counts a connection until {@link #releaseConnection}, or returns the error for the limit. */
  public @Nullable ErrorDetail acquireConnection() {
    if (token != null) {
      int limit = token.maxConnectionCount();
      if (connectionCount.incrementAndGet() > limit && limit != 0) {
        releaseConnection();
        return ErrorDetail.of(
            ErrorCode.OVERLOADED,
            "token \"%s\" is at its limit of %d connections to this node"
                .formatted(token.name(), limit));
      }
    }
    return null;
  }

  public void releaseConnection() {
    if (token != null) {
      connectionCount.decrementAndGet();
    }
  }

  void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
  }

  void revoke() {
    isRevoked = true;
  }

  private @Nullable ErrorDetail findExpiryError() {
    if (token == null || !token.lifetime().isLimited()) {
      return null;
    }
    long nowMicros = requireNonNull(versions).readClusterMicros();
    if (nowMicros == TokenVersions.UNKNOWN_TIME) {
      return TIME_UNCONFIRMED;
    } else if (token.lifetime().isExpiredAt(nowMicros)) {
      return EXPIRED;
    }
    return versions.mayHaveEnded(token.lifetime()) ? TIME_UNCONFIRMED : null;
  }

  private byte[][] getPrefixes(Right right) {
    return requireNonNull(prefixes.get(right));
  }

  private String describeMissingRight(Right right) {
    return "token \"" + requireNonNull(token).name() + "\" has no " + right + " right";
  }

  private void indexGrants(List<Grant> grants) {
    for (Right right : Right.values()) {
      List<byte[]> disjoint = new ArrayList<>();
      grants.stream()
          .filter(grant -> grant.rights().contains(right))
          .map(grant -> grant.prefix().getBytes(UTF_8))
          .sorted(Arrays::compareUnsigned)
          .forEachOrdered(
              prefix -> {
                if (disjoint.isEmpty() || !startsWith(prefix, disjoint.getLast())) {
                  disjoint.add(prefix);
                }
              });
      prefixes.put(right, disjoint.toArray(byte[][]::new));
    }
  }

  private static boolean startsWith(byte[] name, byte[] prefix) {
    return name.length >= prefix.length
        && Arrays.equals(name, 0, prefix.length, prefix, 0, prefix.length);
  }
}
