package io.tandemlog.server.kernel.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import java.util.ArrayList;
import java.util.List;

/**
 * What the cluster stores about a token.
 *
 * @param version the metadata version that last changed it; in a requested change, the version
 *     under which it was planned and authorized
 * @param hash the result of {@link Tokens#hashToken}
 * @param maxConnectionCount the limit on its connections to one node, or 0 for the node's own
 * @param maxFollowCount the limit on its follows on one node
 */
public record TokenRecord(
    String name,
    long version,
    String hash,
    boolean isRevoked,
    List<Grant> grants,
    int maxConnectionCount,
    int maxFollowCount) {

  public static TokenRecord read(ByteBuf input) {
    String name = Wire.readString(input);
    long version = input.readLong();
    String hash = Wire.readString(input);
    boolean isRevoked = input.readBoolean();
    List<Grant> grants = new ArrayList<>();
    for (int count = Wire.readLength(input); count > 0; count--) {
      grants.add(Grant.parse(Wire.readString(input)));
    }
    return new TokenRecord(
        name,
        version,
        hash,
        isRevoked,
        grants,
        Wire.readVarintAsInt(input),
        Wire.readVarintAsInt(input));
  }

  public void write(ByteBuf output) {
    Wire.writeString(output, name);
    Wire.writeString(output.writeLong(version), hash);
    Wire.writeVarint(output.writeBoolean(isRevoked), grants.size());
    grants.forEach(grant -> Wire.writeString(output, grant.toString()));
    Wire.writeVarint(output, maxConnectionCount);
    Wire.writeVarint(output, maxFollowCount);
  }

  /** Returns the record that replaces this one when the token is revoked. */
  public TokenRecord toRevoked() {
    return new TokenRecord(name, version, hash, true, List.of(), 0, 0);
  }

  /** Returns whether the records differ at most in their versions. */
  public boolean hasSameContent(TokenRecord other) {
    return withVersion(0).equals(other.withVersion(0));
  }

  public TokenRecord withVersion(long newVersion) {
    return new TokenRecord(
        name, newVersion, hash, isRevoked, grants, maxConnectionCount, maxFollowCount);
  }

  /** Returns an upper bound of the encoded size. */
  int estimateBytes() {
    return 96
        + name.length()
        + grants.stream().mapToInt(grant -> 32 + grant.prefix().getBytes(UTF_8).length).sum();
  }
}
