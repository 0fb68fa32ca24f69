package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first frame of every connection. Its fixed fields are the same in every version, so that a
 * node can name the reason for refusing any release.
 *
 * @param clusterId the cluster that the sender expects, or 0 if unknown
 * @param identity a client's 16 random bytes, or a peer's handshake fields
 */
@SuppressWarnings("ArrayRecordComponent") // A frame is never compared.
public record Hello(
    int minVersion,
    int maxVersion,
    long features,
    int role,
    long clusterId,
    String credential,
    byte[] identity,
    TaggedFields fields) {
  /** The ASCII bytes {@code TNDM}. */
  public static final int MAGIC = 0x544E444D;

  /** The only version of the client protocol that this build implements. */
  public static final int VERSION = 2;

  /** The version of a peer's HELLO. Its {@code identity} states the version of the messages. */
  public static final int PEER_VERSION = 1;

  /** The feature bit of a client that takes MOVE frames. */
  public static final long ACCEPTS_MOVE = 1;

  /** The feature bit of a client that takes ADDRESSES frames. */
  public static final long ACCEPTS_ADDRESSES = 2;

  /** The feature bit of a client that takes RECORD frames with compressed data. */
  public static final long ACCEPTS_ZSTD = 4;

  public static final int ROLE_CLIENT = 0;
  public static final int ROLE_PEER = 1;

  /** A node that sends one command as a client, and then closes the connection. */
  public static final int ROLE_NODE_CALL = 2;

  private static final Set<Integer> KNOWN_TAGS = Set.of(FieldTag.HELLO_INCARNATION);

  public static Hello ofClient(long clusterId, String credential, byte[] identity) {
    return new Hello(
        VERSION, VERSION, 0, ROLE_CLIENT, clusterId, credential, identity, TaggedFields.NONE);
  }

  public static Hello ofPeer(long clusterId, String credential, byte[] identity) {
    return new Hello(
        PEER_VERSION,
        PEER_VERSION,
        0,
        ROLE_PEER,
        clusterId,
        credential,
        identity,
        TaggedFields.NONE);
  }

  public static Hello ofNodeCall(String credential, byte[] identity) {
    return new Hello(
        VERSION, VERSION, 0, ROLE_NODE_CALL, 0, credential, identity, TaggedFields.NONE);
  }

  public Hello withFeatures(long newFeatures) {
    return new Hello(
        minVersion, maxVersion, newFeatures, role, clusterId, credential, identity, fields);
  }

  /** Completes {@code clusterId} to a {@link ClusterIdentity}. It precedes {@link #withField}. */
  public Hello withIncarnation(long incarnationId) {
    return incarnationId == ClusterIdentity.FIRST_INCARNATION
        ? this
        : withField(FieldTag.HELLO_INCARNATION, value -> value.writeLong(incarnationId));
  }

  /** Returns the cluster that the sender expects. */
  public ClusterIdentity getCluster() {
    ByteBuf value = fields.findValue(FieldTag.HELLO_INCARNATION);
    return new ClusterIdentity(
        clusterId, value == null ? ClusterIdentity.FIRST_INCARNATION : Wire.readLong(value));
  }

  /** Adds {@code key} unless it is null. It follows {@link #withIncarnation}. */
  public Hello withPlacementKey(@Nullable String key) {
    return key == null
        ? this
        : withField(FieldTag.HELLO_PLACEMENT_KEY, value -> ByteBufUtil.writeUtf8(value, key));
  }

  /** Returns the sender's placement key in UTF-8, or null if it has none. */
  public byte @Nullable [] findPlacementKey() {
    ByteBuf value = fields.findValue(FieldTag.HELLO_PLACEMENT_KEY);
    return value == null ? null : ByteBufUtil.getBytes(value);
  }

  /** Adds a tagged field, whose {@code tag} must be the highest. */
  public Hello withField(int tag, Consumer<ByteBuf> valueWriter) {
    TaggedFields newFields = fields.withField(tag, valueWriter);
    return new Hello(
        minVersion, maxVersion, features, role, clusterId, credential, identity, newFields);
  }

  /** Returns the refusal of a sender that needs what this build does not implement, or null. */
  public @Nullable ErrorDetail checkVersion() {
    int version = role == ROLE_PEER ? PEER_VERSION : VERSION;
    if (minVersion <= version && version <= maxVersion) {
      return fields.checkRequiredTags(KNOWN_TAGS);
    }
    String remedy =
        role == ROLE_CLIENT && maxVersion < version
            ? "upgrade the client library or the tandem command"
            : "upgrade all nodes of the cluster";
    return ErrorDetail.of(
        ErrorCode.UNSUPPORTED_VERSION,
        "the node implements protocol version %d, and the caller versions %d to %d; %s"
            .formatted(version, minVersion, maxVersion, remedy));
  }

  public boolean hasFeature(long feature) {
    return (features & feature) != 0;
  }

  /** Reads the body of a HELLO frame. */
  public static Hello read(ByteBuf body) {
    int magic = Wire.readInt(body);
    if (magic != MAGIC) {
      throw new MalformedFrameException(
          String.format("HELLO has magic 0x%08X, expected 0x%08X (TNDM)", magic, MAGIC));
    }
    return new Hello(
        Wire.readVarintAsInt(body),
        Wire.readVarintAsInt(body),
        Wire.readVarint(body),
        Wire.readUnsignedByte(body),
        Wire.readLong(body),
        Wire.readString(body),
        Wire.readBytes(body),
        TaggedFields.read(body));
  }

  /** Writes the whole frame, with its length and type. */
  public void writeFrame(ByteBuf output) {
    int startIndex = Wire.beginFrame(output, FrameType.HELLO);
    output.writeInt(MAGIC);
    Wire.writeVarint(output, minVersion);
    Wire.writeVarint(output, maxVersion);
    Wire.writeVarint(output, features);
    output.writeByte(role).writeLong(clusterId);
    Wire.writeString(output, credential);
    Wire.writeBytes(output, identity);
    fields.write(output);
    Wire.endFrame(output, startIndex);
  }

  /** Omits the credential and the identity, which are secret. */
  @Override
  public String toString() {
    return "Hello[versions="
        + minVersion
        + "-"
        + maxVersion
        + ", role="
        + role
        + ", clusterId="
        + clusterId
        + "]";
  }
}
