package io.tandemlog.server.gateway.follow;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;

/**
 * What a client passes from one watch to its successor, on any gateway. Only nodes decode it.
 *
 * @param maxStartTimestamp a stream that is created above this timestamp is not initial. It is 0
 *     until a leader has answered.
 * @param hasCaughtUp whether every initial stream has been announced
 * @param historyDigest that of all partitions' branches, once it has caught up
 */
record WatchState(long maxStartTimestamp, boolean hasCaughtUp, long historyDigest) {
  static final WatchState NEW = new WatchState(0, false, 0);

  private static final int ENCODED_BYTES = 2 * Long.BYTES + 1;

  /** Reads {@code state:bytes}, which is empty for a client's first watch. */
  static WatchState read(ByteBuf input) {
    ByteBuf encoded = input.readSlice(Wire.readLength(input));
    if (!encoded.isReadable()) {
      return NEW;
    }
    var state =
        new WatchState(Wire.readLong(encoded), Wire.readBoolean(encoded), Wire.readLong(encoded));
    if (state.maxStartTimestamp < 0) {
      throw new MalformedFrameException("a watch's state has timestamp " + state.maxStartTimestamp);
    }
    return state;
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, ENCODED_BYTES);
    output.writeLong(maxStartTimestamp).writeBoolean(hasCaughtUp).writeLong(historyDigest);
  }
}
