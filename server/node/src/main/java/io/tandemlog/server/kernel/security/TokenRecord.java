package io.tandemlog.server.kernel.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import java.util.ArrayList;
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
 * @param maxConnectionCount the limit on its connections to one node, or 0 for the node's own
 * @param maxFollowCount the limit on its follows on one node
 */
public record TokenRecord(
    String name,
    long version,
    String hash,
    String clientIdSalt,
    boolean isRevoked,
    List<Grant> grants,
    int maxConnectionCount,
    int maxFollowCount) {
  private static final int SALT_BYTES = 16;
  private static final int REVOKED_FLAG = 1;
  private static final int SALT_FLAG = 2;

  public static String createSalt(RandomGenerator random) {
    byte[] salt = new byte[SALT_BYTES];
    random.nextBytes(salt);
    return HexFormat.of().formatHex(salt);
  }

  public static TokenRecord read(ByteBuf input) {
    String name = Wire.readString(input);
    long version = input.readLong();
    String hash = Wire.readString(input);
    int flags = input.readByte();
    byte[] salt = new byte[(flags & SALT_FLAG) == 0 ? 0 : SALT_BYTES];
    input.readBytes(salt);
    List<Grant> grants = new ArrayList<>();
    for (int count = Wire.readLength(input); count > 0; count--) {
      grants.add(Grant.parse(Wire.readString(input)));
    }
    return new TokenRecord(
        name,
        version,
        hash,
        HexFormat.of().formatHex(salt),
        (flags & REVOKED_FLAG) != 0,
        grants,
        Wire.readVarintAsInt(input),
        Wire.readVarintAsInt(input));
  }

  public void write(ByteBuf output) {
    Wire.writeString(output, name);
    Wire.writeString(output.writeLong(version), hash);
    output.writeByte((isRevoked ? REVOKED_FLAG : 0) | (clientIdSalt.isEmpty() ? 0 : SALT_FLAG));
    Wire.writeVarint(output.writeBytes(decodeSalt()), grants.size());
    grants.forEach(grant -> Wire.writeString(output, grant.toString()));
    Wire.writeVarint(output, maxConnectionCount);
    Wire.writeVarint(output, maxFollowCount);
  }

  /** Returns the record that replaces this one when the token is revoked. */
  public TokenRecord toRevoked() {
    return new TokenRecord(name, version, hash, clientIdSalt, true, List.of(), 0, 0);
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
        name, newVersion, hash, newSalt, isRevoked, grants, maxConnectionCount, maxFollowCount);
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
