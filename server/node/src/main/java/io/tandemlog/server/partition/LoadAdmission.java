package io.tandemlog.server.partition;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.RequestResponder;

/** Bounds the requests that wait for a partition's reads of the store. */
final class LoadAdmission {
  private LoadAdmission() {}

  /** Returns whether it has refused the request, which its gateway then repeats. */
  static boolean refuseIfFull(LoopContext context, boolean isFull, RequestResponder<?> responder) {
    if (isFull) {
      context.counters().increment("read.load_queue_full");
      responder.sendError(ErrorCode.OVERLOADED, "too many requests wait for reads of the store");
    }
    return isFull;
  }
}
