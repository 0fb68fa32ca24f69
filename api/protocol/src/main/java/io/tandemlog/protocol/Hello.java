package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;

/**
 * The first frame of every connection.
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
    byte[] identity) {
  /** The ASCII bytes {@code TNDM}. */
  public static final int MAGIC = 0x544E444D;

  /** The protocol version that this build implements. */
  public static final int VERSION = 1;

  /** The feature bit of a client that takes MOVE frames. */
  public static final long ACCEPTS_MOVE = 1;

  /** The feature bit of a client whose transactions survive a predecessor's final failure. */
  public static final long SURVIVES_FAILURE = 2;

  /** The feature bit of a client that takes TIMESTAMP frames. */
  public static final long ACCEPTS_TIMESTAMP = 4;

  /** The feature bit of a client that takes ADDRESSES frames. */
  public static final long ACCEPTS_ADDRESSES = 8;

  public static final int ROLE_CLIENT = 0;
  public static final int ROLE_PEER = 1;

  /** A node that sends one command as a client, and then closes the connection. */
  public static final int ROLE_NODE_CALL = 2;

  public static Hello ofClient(long clusterId, String credential, byte[] identity) {
    return new Hello(VERSION, VERSION, 0, ROLE_CLIENT, clusterId, credential, identity);
  }

  public static Hello ofPeer(long clusterId, String credential, byte[] identity) {
    return new Hello(VERSION, VERSION, 0, ROLE_PEER, clusterId, credential, identity);
  }

  public static Hello ofNodeCall(String credential, byte[] identity) {
    return new Hello(VERSION, VERSION, 0, ROLE_NODE_CALL, 0, credential, identity);
  }

  public Hello withFeatures(long newFeatures) {
    return new Hello(minVersion, maxVersion, newFeatures, role, clusterId, credential, identity);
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
        Wire.readBytes(body));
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
