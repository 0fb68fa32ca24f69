package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.server.kernel.MessageVersions;

/**
 * What each side states when a session opens: the {@code identity} of a peer's HELLO, and the body
 * of ACCEPT.
 *
 * @param sequenceId a random number that scopes {@code dialSequence}
 * @param dialSequence the number of the sender's latest dial; {@link #PROBE} only tests the link
 * @param hasLostMessages whether the sender may have lost messages since its last handshake
 */
public record PeerHandshake(
    int sourceNodeId,
    int targetNodeId,
    long sequenceId,
    long dialSequence,
    boolean hasLostMessages,
    int laneWindowBytes,
    String advertisedAddress,
    Origin origin) {

  static final long PROBE = 0;

  /** Fills a packet, so that a link which drops only large packets fails the probe. */
  private static final int PROBE_PADDING_BYTES = 4096;

  /** The sender's disk, process and state, which {@link PeerRules} judges. */
  public record Origin(long diskId, long startId, long metadataVersion, MessageVersions versions) {}

  static PeerHandshake read(ByteBuf input) {
    PeerHandshake handshake =
        new PeerHandshake(
            Wire.readVarintAsInt(input),
            Wire.readVarintAsInt(input),
            Wire.readLong(input),
            Wire.readVarint(input),
            Wire.readBoolean(input),
            Wire.readVarintAsInt(input),
            Wire.readString(input),
            readOrigin(input));
    if (handshake.sourceNodeId == 0 || handshake.sourceNodeId == handshake.targetNodeId) {
      throw new MalformedFrameException(
          "peer handshake has the invalid source node id "
              + handshake.sourceNodeId
              + " for target node id "
              + handshake.targetNodeId);
    }
    return handshake;
  }

  /** The fields up to the lowest message version are the same in every release. */
  private static Origin readOrigin(ByteBuf input) {
    int minVersion = Wire.readVarintAsInt(input);
    if (minVersion < MessageVersions.FIRST_VERSION) {
      throw new MalformedFrameException(
          "the peer has message version %d, expected %d or later;"
                  .formatted(minVersion, MessageVersions.BUILD.min())
              + " these releases cannot run in one cluster, so stop and upgrade all nodes");
    }
    MessageVersions versions = new MessageVersions(minVersion, Wire.readVarintAsInt(input));
    return new Origin(Wire.readLong(input), Wire.readLong(input), Wire.readLong(input), versions);
  }

  public static PeerHandshake readFrom(Hello hello) {
    return read(Unpooled.wrappedBuffer(hello.identity()));
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, sourceNodeId);
    Wire.writeVarint(output, targetNodeId);
    output.writeLong(sequenceId);
    Wire.writeVarint(output, dialSequence);
    output.writeBoolean(hasLostMessages);
    Wire.writeVarint(output, laneWindowBytes);
    Wire.writeString(output, advertisedAddress);
    Wire.writeVarint(output, origin.versions.min());
    Wire.writeVarint(output, origin.versions.max());
    output.writeLong(origin.diskId).writeLong(origin.startId).writeLong(origin.metadataVersion);
  }

  /** Returns the number of zero bytes that follow this handshake and its DECLINE. */
  int getPaddingBytes(Connection connection) {
    return dialSequence == PROBE && !(connection instanceof Tunnel) ? PROBE_PADDING_BYTES : 0;
  }

  PeerHandshake toProbe() {
    return new PeerHandshake(
        sourceNodeId,
        targetNodeId,
        sequenceId,
        PROBE,
        hasLostMessages,
        laneWindowBytes,
        advertisedAddress,
        origin);
  }

  Hello toHello(ClusterIdentity cluster, String credential, int paddingBytes) {
    ByteBuf identity = Unpooled.buffer();
    write(identity);
    identity.writeZero(paddingBytes);
    return Hello.ofPeer(cluster.clusterId(), credential, ByteBufUtil.getBytes(identity))
        .withIncarnation(cluster.incarnationId());
  }
}
