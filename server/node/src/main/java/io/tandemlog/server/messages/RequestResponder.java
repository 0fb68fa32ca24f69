package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import java.util.function.Consumer;

/** Answers one request from a gateway. */
public record RequestResponder(
    Messenger messenger, int partitionId, int nodeId, int loopIndex, long token) {
  /** Reads the start of a request. */
  public static RequestResponder read(
      Messenger messenger, int sourceNodeId, int partitionId, ByteBuf body) {
    return new RequestResponder(
        messenger, partitionId, sourceNodeId, body.readByte(), body.readLong());
  }

  /** Starts the response, and returns the buffer for the result. The caller ends the message. */
  public ByteBuf beginResult(Lane lane) {
    return begin(lane).writeBoolean(false);
  }

  public void sendResult(Lane lane, Consumer<ByteBuf> resultWriter) {
    resultWriter.accept(beginResult(lane));
    messenger.end();
  }

  /** Sends an error. The gateway repeats the request later if the code is retryable. */
  public void sendError(ErrorCode code, String message) {
    ErrorDetail.of(code, message).write(begin(Lane.DELIVERY).writeBoolean(true));
    messenger.end();
  }

  /** Sends a result that may be large, unless the lane is congested: then the gateway retries. */
  public void sendLargeResult(Lane lane, Consumer<ByteBuf> resultWriter) {
    if (!refuseIfCongested(lane)) {
      sendResult(lane, resultWriter);
    }
  }

  public boolean refuseIfCongested(Lane lane) {
    boolean isCongested = messenger.isCongested(nodeId, lane);
    if (isCongested) {
      sendError(ErrorCode.OVERLOADED, "the session to node " + nodeId + " is congested");
    }
    return isCongested;
  }

  private ByteBuf begin(Lane lane) {
    ByteBuf output =
        messenger.begin(nodeId, lane, DataMessages.RESPONSE, MessageTargets.ofLoop(loopIndex));
    Wire.writeVarint(output, partitionId);
    return output.writeLong(token);
  }
}
