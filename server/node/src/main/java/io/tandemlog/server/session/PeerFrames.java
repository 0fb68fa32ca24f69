package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.FrameSplitter;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import java.util.List;
import java.util.function.Consumer;

/**
 * The frames of a node-pair session, and the messages in them. See {@code
 * docs/internals/sessions.md}.
 */
public final class PeerFrames {
  /** Plus a lane's index: whole messages. */
  static final int MESSAGES = 128;

  /** Plus a lane's index: the next bytes of one message that exceeds a frame. */
  static final int FRAGMENT = 132;

  static final int CREDIT = 136;
  static final int PING = 137;
  static final int PONG = 138;
  static final int ACCEPT = 139;
  static final int DECLINE = 140;

  /** The sender's cluster time, which the receiver adopts if it is higher than its own. */
  static final int TIME = 141;

  /** Answers HELLO with a {@link PeerRefusal}. */
  static final int REFUSE = 142;

  /** Asks whether the receiver still runs, after another start of its node has dialed. */
  static final int CHALLENGE = 143;

  static final int CHALLENGE_ANSWER = 144;

  /** The metadata version of the latest revocation of a token that the sender has heard of. */
  static final int REVOCATION = 145;

  /** The receiver has memory for the message above its lane window whose header it has got. */
  static final int GRANT = 146;

  /** Precedes HELLO if nodes are identified by the secret. See {@link NodeConnector}. */
  public static final int PROOF_REQUEST = 147;

  public static final int PROOF = 148;

  static final int MAX_BODY_BYTES = FrameSplitter.HANDSHAKE_FRAME_BYTES - 1;

  /** A message starts with {@code body_length:u32 type:u8 target:i32}. */
  static final int MESSAGE_HEADER_BYTES = 9;

  static final int MESSAGE_TYPE_OFFSET = 4;
  static final int MESSAGE_TARGET_OFFSET = 5;

  static final List<Lane> LANES = List.of(Lane.CONTROL, Lane.COMMIT, Lane.DELIVERY, Lane.BULK);
  static final int LANE_COUNT = LANES.size();

  /** A smaller window could leave a sender waiting for credit that is too small to be returned. */
  private static final int MIN_WINDOW_BYTES = 256 << 10;

  private PeerFrames() {}

  /** Returns a lane's number on the wire. */
  static int getIndex(Lane lane) {
    return switch (lane) {
      case CONTROL -> 0;
      case COMMIT -> 1;
      case DELIVERY -> 2;
      case BULK -> 3;
    };
  }

  /** Returns the size, header included, of the message that starts at {@code index}. */
  static int getMessageBytes(ByteBuf messages, int index) {
    return MESSAGE_HEADER_BYTES + messages.getInt(index);
  }

  /** Returns whether the message at {@code index} is a long prepare or a long append. */
  static boolean isLongWrite(ByteBuf messages, int index) {
    int code = messages.getUnsignedByte(index + MESSAGE_TYPE_OFFSET);
    return getMessageBytes(messages, index) >= Messenger.MIN_LONG_MESSAGE_BYTES
        && (code == MessageId.PREPARE.getCode() || code == MessageId.RAFT.getCode());
  }

  /** Returns the loops, out of {@code loopCount}, that {@code target} addresses. */
  static int getLoopMask(int target, int loopCount) {
    return target < 0
        ? target & (-1 >>> (Integer.SIZE - loopCount))
        : 1 << MessageTargets.getLoopIndex(target, loopCount);
  }

  /** Returns a lane's initial credit, given the receiver's {@code laneWindowBytes} setting. */
  static int getWindowBytes(Lane lane, int laneWindowBytes) {
    boolean hasFullWindow = lane == Lane.COMMIT || lane == Lane.DELIVERY;
    return Math.max(MIN_WINDOW_BYTES, hasFullWindow ? laneWindowBytes : laneWindowBytes / 4);
  }

  /** Writes one frame to {@code connection}. */
  static void send(
      Connection connection,
      ByteBufAllocator allocator,
      int frameType,
      Consumer<ByteBuf> bodyWriter) {
    ByteBuf output = allocator.buffer();
    int startIndex = Wire.beginFrame(output, frameType);
    bodyWriter.accept(output);
    Wire.endFrame(output, startIndex);
    connection.write(output);
  }

  /** Sends {@link #PROOF_REQUEST} or {@link #PROOF}. */
  static void sendProof(
      Connection connection,
      ByteBufAllocator allocator,
      int frameType,
      String nonce,
      String proof) {
    send(
        connection,
        allocator,
        frameType,
        output -> {
          Wire.writeString(output, nonce);
          Wire.writeString(output, proof);
        });
  }

  /** Sends CONNECTION_ERROR, and closes {@code connection}. */
  public static void refuse(Connection connection, ByteBufAllocator allocator, ErrorDetail error) {
    send(connection, allocator, FrameType.CONNECTION_ERROR, error::write);
    connection.close();
  }

  /** Sends a {@link #REFUSE} frame, and closes the connection. */
  public static void refuse(
      Connection connection, ByteBufAllocator allocator, PeerRefusal refusal) {
    send(connection, allocator, REFUSE, refusal::write);
    connection.close();
  }
}
