package io.tandemlog.server.partition.keys;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/** The result of the transaction that first used an idempotency key. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyResult(long timestamp, long contentDigest, long[] offsets) {
  public static KeyResult read(ByteBuf input) {
    return new KeyResult(input.readLong(), input.readLong(), Wire.readVarints(input));
  }
}
