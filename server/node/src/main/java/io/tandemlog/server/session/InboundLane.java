package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.transport.Reassembly;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.Messenger;
import org.jspecify.annotations.Nullable;

/**
 * One lane of one link, at the receiver. It handles each message where it was read, without a copy.
 */
final class InboundLane {
  private final SessionLayer layer;
  private final int nodeId;
  private final int windowBytes;

  /** The credit that the sender still has, counting the frames that have arrived. */
  private int senderCreditBytes;

  private @Nullable ByteBuf partialMessage;
  private boolean isClosed;

  InboundLane(SessionLayer layer, int nodeId, Lane lane) {
    this.layer = layer;
    this.nodeId = nodeId;
    windowBytes = PeerFrames.getWindowBytes(lane, layer.settings.laneWindowBytes());
    senderCreditBytes = windowBytes;
  }

  void receiveMessages(ByteBuf body) {
    if (partialMessage != null) {
      throw new MalformedFrameException("MESSAGES frame interrupts a fragmented message");
    }
    chargeCredit(body);
    handleMessages(body);
  }

  void receiveFragment(ByteBuf body) {
    chargeCredit(body);
    int messageBytes = readMessageBytes(partialMessage == null ? body : partialMessage);
    ByteBuf message =
        Reassembly.append(layer.loop.getAllocator(), partialMessage, body, messageBytes);
    partialMessage = message;
    if (body.isReadable()) {
      throw new MalformedFrameException(
          "FRAGMENT frame extends " + body.readableBytes() + " bytes past its message");
    }
    if (message.readableBytes() == messageBytes) {
      partialMessage = null;
      try {
        handleMessages(message);
      } finally {
        message.release();
      }
    }
  }

  boolean hasReturnableCredit() {
    return windowBytes - senderCreditBytes >= windowBytes / 4;
  }

  int takeCredit() {
    int creditBytes = windowBytes - senderCreditBytes;
    senderCreditBytes = windowBytes;
    return creditBytes;
  }

  /** Drops the rest of the current frame too, because a handler can end the link. */
  void close() {
    isClosed = true;
    if (partialMessage != null) {
      partialMessage.release();
      partialMessage = null;
    }
  }

  private void chargeCredit(ByteBuf body) {
    if (body.readableBytes() > senderCreditBytes) {
      throw new MalformedFrameException(
          "frame of "
              + body.readableBytes()
              + " bytes exceeds the lane's credit of "
              + senderCreditBytes);
    }
    senderCreditBytes -= body.readableBytes();
  }

  private void handleMessages(ByteBuf messages) {
    // A reset must precede the messages that were sent after the loss.
    layer.runEvents();
    try {
      while (!isClosed && messages.isReadable()) {
        int messageBytes = readMessageBytes(messages);
        if (messageBytes > messages.readableBytes()) {
          throw new MalformedFrameException(
              "message of " + messageBytes + " bytes extends past its frame");
        }
        layer.handlers.handleNextMessage(nodeId, messages);
      }
    } finally {
      layer.handlers.endBatch();
    }
  }

  private static int readMessageBytes(ByteBuf messages) {
    if (!messages.isReadable(PeerFrames.MESSAGE_HEADER_BYTES)) {
      throw new MalformedFrameException("frame ends inside a message header");
    }
    long bodyBytes = messages.getUnsignedInt(messages.readerIndex());
    if (bodyBytes > Messenger.MAX_MESSAGE_BYTES) {
      throw new MalformedFrameException(
          "message body has " + bodyBytes + " bytes, the limit is " + Messenger.MAX_MESSAGE_BYTES);
    }
    return PeerFrames.MESSAGE_HEADER_BYTES + (int) bodyBytes;
  }
}
