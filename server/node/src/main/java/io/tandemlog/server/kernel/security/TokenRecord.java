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
    int maxFollowCount,
    TokenLifetime lifetime) {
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
        proto.getMaxFollowCount(),
        new TokenLifetime(proto.getCreatedMicros(), proto.getLifetimeMicros()));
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
        .setCreatedMicros(lifetime.createdMicros())
        .setLifetimeMicros(lifetime.durationMicros())
        .build();
  }

  /** Returns the record that replaces this one when the token is revoked. */
  public TokenRecord toRevoked() {
    return new TokenRecord(
        name, version, hash, clientIdSalt, true, false, List.of(), 0, 0, TokenLifetime.UNLIMITED);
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
        maxFollowCount,
        lifetime);
  }

  boolean isActive() {
    return !isRevoked && !isSuspended;
  }

  /** Returns whether the records differ at most in their versions, salts and creation times. */
  public boolean hasSameContent(TokenRecord other) {
    return equals(
        other.withGeneratedFields(
            version,
            clientIdSalt,
            new TokenLifetime(lifetime.createdMicros(), other.lifetime.durationMicros())));
  }

  public TokenRecord withVersion(long newVersion) {
    return withGeneratedFields(newVersion, clientIdSalt, lifetime);
  }

  private TokenRecord withGeneratedFields(
      long newVersion, String newSalt, TokenLifetime newLifetime) {
    return new TokenRecord(
        name,
        newVersion,
        hash,
        newSalt,
        isRevoked,
        isSuspended,
        grants,
        maxConnectionCount,
        maxFollowCount,
        newLifetime);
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
