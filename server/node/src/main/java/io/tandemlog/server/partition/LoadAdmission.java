package io.tandemlog.server.partition;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.partition.state.StreamCache;

/** Bounds the requests that wait for a partition's streams to be loaded from the store. */
final class LoadAdmission {
  private LoadAdmission() {}

  /** Returns whether it has refused the request, which its gateway then repeats. */
  static boolean refuseIfFull(
      LoopContext context, StreamCache streams, RequestResponder<?> responder) {
    boolean isFull = streams.isReadQueueFull();
    if (isFull) {
      context.counters().increment("read.load_queue_full");
      responder.sendError(ErrorCode.OVERLOADED, "too many requests wait for reads of the store");
    }
    return isFull;
  }
}
