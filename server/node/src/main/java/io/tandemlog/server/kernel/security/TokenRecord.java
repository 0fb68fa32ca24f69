package io.tandemlog.server.kernel.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.schema.TokenRecordProto;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What the cluster stores about a token.
 *
 * @param version the metadata version that last changed it; in a requested change, the version
 *     under which it was planned and authorized
 * @param hash the result of {@link Tokens#hashToken}
 * @param clientIdSalt hexadecimal random bytes that go into its clients' ids, and that only nodes
 *     know; empty for a token from before data format 5
 * @param isSuspended whether the cluster may have lost its revocation, so that it is refused until
 *     an administrator confirms it
 * @param maxConnectionCount the limit on its connections to one node, or 0 for the node's own
 * @param maxFollowCount the limit on its follows on one node
 */
public record TokenRecord(
    String name,
    long version,
    String hash,
    String clientIdSalt,
    boolean isRevoked,
    boolean isSuspended,
    List<Grant> grants,
    int maxConnectionCount,
    int maxFollowCount) {
  private static final int SALT_BYTES = 16;

  public static String createSalt(RandomGenerator random) {
    byte[] salt = new byte[SALT_BYTES];
    random.nextBytes(salt);
    return HexFormat.of().formatHex(salt);
  }

  public static TokenRecord fromProto(TokenRecordProto proto) {
    return new TokenRecord(
        proto.getName(),
        proto.getVersion(),
        proto.getHash(),
        HexFormat.of().formatHex(proto.getClientIdSalt().toByteArray()),
        proto.getIsRevoked(),
        proto.getIsSuspended(),
        proto.getGrantsList().stream().map(Grant::parse).toList(),
        proto.getMaxConnectionCount(),
        proto.getMaxFollowCount());
  }

  public TokenRecordProto toProto() {
    return TokenRecordProto.newBuilder()
        .setName(name)
        .setVersion(version)
        .setHash(hash)
        .setClientIdSalt(ByteString.copyFrom(decodeSalt()))
        .setIsRevoked(isRevoked)
        .setIsSuspended(isSuspended)
        .addAllGrants(grants.stream().map(Grant::toString).toList())
        .setMaxConnectionCount(maxConnectionCount)
        .setMaxFollowCount(maxFollowCount)
        .build();
  }

  /** Returns the record that replaces this one when the token is revoked. */
  public TokenRecord toRevoked() {
    return new TokenRecord(name, version, hash, clientIdSalt, true, false, List.of(), 0, 0);
  }

  TokenRecord withSuspension(boolean isNowSuspended, long newVersion) {
    return new TokenRecord(
        name,
        newVersion,
        hash,
        clientIdSalt,
        isRevoked,
        isNowSuspended,
        grants,
        maxConnectionCount,
        maxFollowCount);
  }

  boolean isActive() {
    return !isRevoked && !isSuspended;
  }

  /** Returns whether the records differ at most in their versions and salts. */
  public boolean hasSameContent(TokenRecord other) {
    return withVersionAndSalt(0, "").equals(other.withVersionAndSalt(0, ""));
  }

  public TokenRecord withVersion(long newVersion) {
    return withVersionAndSalt(newVersion, clientIdSalt);
  }

  private TokenRecord withVersionAndSalt(long newVersion, String newSalt) {
    return new TokenRecord(
        name,
        newVersion,
        hash,
        newSalt,
        isRevoked,
        isSuspended,
        grants,
        maxConnectionCount,
        maxFollowCount);
  }

  byte[] decodeSalt() {
    return HexFormat.of().parseHex(clientIdSalt);
  }

  /** Returns the approximate encoded size. */
  int estimateBytes() {
    return 96
        + name.length()
        + grants.stream().mapToInt(grant -> 32 + grant.prefix().getBytes(UTF_8).length).sum();
  }
}
