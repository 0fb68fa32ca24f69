package io.tandemlog.server.control.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.metadata.NodeIds;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.schema.NodeDescriptionProto;
import io.tandemlog.server.kernel.schema.TokenConfirmationProto;
import io.tandemlog.server.kernel.schema.TokenRecordProto;
import io.tandemlog.server.kernel.security.TokenRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The messages that ask the controller's leader to change the metadata. */
final class ControllerRequests {
  static final MessageType<NodeDescription> ADD_NODE =
      MessageType.ofProto(
          MessageId.ADD_NODE,
          Lane.CONTROL,
          NodeDescriptionProto.parser(),
          NodeDescription::fromProto,
          NodeDescription::toProto);
  static final MessageType<NodeDescription> CONFIRM_NODE =
      MessageType.ofProto(
          MessageId.CONFIRM_NODE,
          Lane.CONTROL,
          NodeDescriptionProto.parser(),
          NodeDescription::fromProto,
          NodeDescription::toProto);
  static final MessageType<List<Integer>> DECLARE_LOST =
      MessageType.of(
          MessageId.DECLARE_LOST,
          Lane.CONTROL,
          NodeIds::read,
          (nodeIds, output) -> NodeIds.write(output, nodeIds));
  static final MessageType<TokenRecord> CHANGE_TOKEN =
      MessageType.ofProto(
          MessageId.CHANGE_TOKEN,
          Lane.CONTROL,
          TokenRecordProto.parser(),
          TokenRecord::fromProto,
          TokenRecord::toProto);

  /** The body is the metadata version whose tokens may lack revocations. */
  static final MessageType<Long> SUSPEND_TOKENS =
      MessageType.ofLong(MessageId.SUSPEND_TOKENS, Lane.CONTROL);

  /** The body is the partition's id. */
  static final MessageType<Integer> START_SPLIT =
      MessageType.of(
          MessageId.START_SPLIT,
          Lane.CONTROL,
          Wire::readVarintAsInt,
          (id, output) -> Wire.writeVarint(output, id));

  private ControllerRequests() {}

  record ConfirmTokens(Set<String> names, long plannedVersion) {
    static final MessageType<ConfirmTokens> TYPE =
        MessageType.ofProto(
            MessageId.CONFIRM_TOKENS,
            Lane.CONTROL,
            TokenConfirmationProto.parser(),
            proto ->
                new ConfirmTokens(new TreeSet<>(proto.getNamesList()), proto.getPlannedVersion()),
            request ->
                TokenConfirmationProto.newBuilder()
                    .addAllNames(request.names)
                    .setPlannedVersion(request.plannedVersion)
                    .build());
  }

  record SetNodeState(int nodeId, long nodeVersion, NodeState state) {
    static final MessageType<SetNodeState> TYPE =
        MessageType.of(
            MessageId.SET_NODE_STATE, Lane.CONTROL, SetNodeState::read, SetNodeState::write);

    private static SetNodeState read(ByteBuf input) {
      return new SetNodeState(
          Wire.readVarintAsInt(input), Wire.readVarint(input), NodeState.read(input));
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output, nodeId);
      Wire.writeVarint(output, nodeVersion);
      state.write(output);
    }
  }

  /** Reports the end of a move, or else asks for {@code permit}. */
  record MoveProgress(boolean isFinished, MovePermit permit) {
    static final MessageType<MoveProgress> TYPE =
        MessageType.of(
            MessageId.MOVE_PROGRESS, Lane.CONTROL, MoveProgress::read, MoveProgress::write);

    private static MoveProgress read(ByteBuf input) {
      return new MoveProgress(input.readBoolean(), MovePermit.read(input));
    }

    private void write(ByteBuf output) {
      permit.write(output.writeBoolean(isFinished));
    }
  }

  record RaiseFormatLevel(int formatLevel, int nextNodeId) {
    static final MessageType<RaiseFormatLevel> TYPE =
        MessageType.of(
            MessageId.RAISE_FORMAT_LEVEL,
            Lane.CONTROL,
            RaiseFormatLevel::read,
            RaiseFormatLevel::write);

    private static RaiseFormatLevel read(ByteBuf input) {
      return new RaiseFormatLevel(input.readInt(), input.readInt());
    }

    private void write(ByteBuf output) {
      output.writeInt(formatLevel).writeInt(nextNodeId);
    }
  }
}
