package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Answers one request from a gateway. {@code clock} supplies the response's timestamp. */
public record RequestResponder<R>(
    Messenger messenger,
    RequestType<?, R> type,
    int partitionId,
    int nodeId,
    int loopIndex,
    long token,
    LongSupplier clock) {
  /** Starts the response, and returns the buffer for the result. The caller ends the message. */
  public ByteBuf beginResult(Lane lane) {
    return beginResponse(lane, null);
  }

  public void sendResult(Lane lane, R result) {
    type.resultEncoder().accept(result, beginResult(lane));
    messenger.end();
  }

  /** Sends an error. The gateway repeats the request later if the code is retryable. */
  public void sendError(ErrorCode code, String message) {
    sendError(ErrorDetail.of(code, message));
  }

  public void sendError(ErrorDetail error) {
    beginResponse(Response.TYPE.getLane(), error);
    messenger.end();
  }

  /** Sends a result that may be large, unless the lane is congested: then the gateway retries. */
  public void sendLargeResult(Lane lane, R result) {
    if (!refuseIfCongested(lane)) {
      sendResult(lane, result);
    }
  }

  public boolean refuseIfCongested(Lane lane) {
    boolean isCongested = messenger.isCongested(nodeId, lane);
    if (isCongested) {
      sendError(ErrorCode.OVERLOADED, "the session to node " + nodeId + " is congested");
    }
    return isCongested;
  }

  private ByteBuf beginResponse(Lane lane, @Nullable ErrorDetail error) {
    ByteBuf output =
        messenger.begin(nodeId, lane, Response.TYPE.getId(), MessageTargets.ofLoop(loopIndex));
    Response.TYPE.encode(
        new Response(partitionId, token, clock.getAsLong(), error, Unpooled.EMPTY_BUFFER), output);
    return output;
  }
}
