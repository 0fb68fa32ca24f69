package io.tandemlog.server.partition.keys;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The result of the transaction that first used an idempotency key.
 *
 * @param peerIds the transaction's other partitions, or null for a key from before data format 5
 */
@SuppressWarnings("ArrayRecordComponent")
public record KeyResult(
    long timestamp, long contentDigest, long[] offsets, long @Nullable [] peerIds) {
  public KeyResult(long timestamp, long contentDigest, long[] offsets) {
    this(timestamp, contentDigest, offsets, null);
  }

  /** {@code input} must end with the result. */
  public static KeyResult read(ByteBuf input) {
    return new KeyResult(
        input.readLong(),
        input.readLong(),
        Wire.readVarints(input),
        input.isReadable() ? Wire.readVarints(input) : null);
  }
}
