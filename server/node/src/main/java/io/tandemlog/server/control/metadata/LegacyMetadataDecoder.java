package io.tandemlog.server.control.metadata;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.schema.MetadataDeltaProto;
import io.tandemlog.server.kernel.schema.NodeDescriptionProto;
import io.tandemlog.server.kernel.schema.NodeRecordProto;
import io.tandemlog.server.kernel.schema.PlacementProto;
import io.tandemlog.server.kernel.schema.TokenDeltaProto;
import io.tandemlog.server.kernel.schema.TokenRecordProto;
import java.util.List;

/** Decodes the metadata of data formats 1 to 5. Fields that those lack keep their defaults. */
final class LegacyMetadataDecoder {
  static final byte ENCODING_VERSION = 2;

  /** One byte holds a node's presence and state. Release 0.1.0 stored only the state in it. */
  private static final int STATES_PER_PRESENCE = 16;

  private static final int REVOKED_FLAG = 1;
  private static final int SALT_FLAG = 2;
  private static final int SALT_BYTES = 16;

  private LegacyMetadataDecoder() {}

  static MetadataDeltaProto decodeDelta(byte[] encoded) {
    ByteBuf input = Unpooled.wrappedBuffer(encoded).skipBytes(1);
    return MetadataDeltaProto.newBuilder()
        .setClusterId(input.readLong())
        .setBaseVersion(input.readLong())
        .setVersion(input.readLong())
        .setReplicationFactor(Wire.readVarintAsInt(input))
        .setNextNodeId(Wire.readVarintAsInt(input))
        .setMemberIds(ByteString.copyFrom(Wire.readBytes(input)))
        .addAllChangedNodes(Decoder.readList(input, LegacyMetadataDecoder::readNode))
        .addAllChangedPlacements(Decoder.readList(input, LegacyMetadataDecoder::readPlacement))
        .setTokens(
            TokenDeltaProto.newBuilder()
                .setPrunedVersion(input.readLong())
                .setIsWhole(input.readBoolean())
                .addAllChangedRecords(Decoder.readList(input, LegacyMetadataDecoder::readToken)))
        .setFormatLevel(input.isReadable() ? Wire.readVarintAsInt(input) : 1)
        .setRetention(
            (input.isReadable() ? readRetention(input) : RetentionPolicy.UNMIGRATED).toProto())
        .build();
  }

  private static NodeRecordProto readNode(ByteBuf input) {
    NodeRecordProto.Builder node =
        NodeRecordProto.newBuilder()
            .setId(Wire.readVarintAsInt(input))
            .setVersion(Wire.readVarint(input));
    int code = input.readUnsignedByte();
    return node.setAssignedStateValue(code % STATES_PER_PRESENCE)
        .setPresenceValue(code / STATES_PER_PRESENCE)
        .setDescription(
            NodeDescriptionProto.newBuilder()
                .setDiskId(input.readLong())
                .setAddress(Wire.readString(input))
                .setZone(Wire.readString(input)))
        .build();
  }

  private static PlacementProto readPlacement(ByteBuf input) {
    return PlacementProto.newBuilder()
        .setGroupId(Wire.readVarintAsInt(input))
        .setVersion(Wire.readVarint(input))
        .addAllTarget(NodeIds.read(input))
        .addAllAddingReplicas(NodeIds.read(input))
        .addAllRemovingReplicas(NodeIds.read(input))
        .addAllInitialVoters(NodeIds.read(input))
        .build();
  }

  private static TokenRecordProto readToken(ByteBuf input) {
    TokenRecordProto.Builder token =
        TokenRecordProto.newBuilder()
            .setName(Wire.readString(input))
            .setVersion(input.readLong())
            .setHash(Wire.readString(input));
    int flags = input.readByte();
    byte[] salt = new byte[(flags & SALT_FLAG) == 0 ? 0 : SALT_BYTES];
    input.readBytes(salt);
    return token
        .setIsRevoked((flags & REVOKED_FLAG) != 0)
        .setClientIdSalt(ByteString.copyFrom(salt))
        .addAllGrants(Decoder.readList(input, Wire::readString))
        .setMaxConnectionCount(Wire.readVarintAsInt(input))
        .setMaxFollowCount(Wire.readVarintAsInt(input))
        .build();
  }

  private static RetentionPolicy readRetention(ByteBuf input) {
    return new RetentionPolicy(
        Wire.readVarint(input),
        Decoder.readList(input, RetentionRule::read),
        Decoder.readList(input, RetentionRule::read),
        Decoder.readList(input, Wire::readVarint),
        List.of(),
        List.of());
  }
}
