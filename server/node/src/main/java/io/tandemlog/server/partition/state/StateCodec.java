package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.storage.KeyValueReader;

/**
 * Encodes a partition's clock, clients and live transactions. Replicas at one applied index produce
 * the same bytes, so the encoding also serves snapshots and the comparison of replicas.
 */
public final class StateCodec {
  private static final int FORMAT_VERSION = 3;
  private static final int ESTIMATED_TRANSACTION_BYTES = 128;

  private StateCodec() {}

  public static byte[] encode(PartitionState state) {
    ByteBuf output =
        Unpooled.buffer(ESTIMATED_TRANSACTION_BYTES * (1 + state.transactions.getCount()));
    output.writeByte(FORMAT_VERSION).writeLong(state.clock).writeLong(state.ceiling);
    output.writeInt(state.recoveryNumber).writeLong(state.historyHash);
    Wire.writeVarint(output, state.legacyRetentionRules.size());
    state.legacyRetentionRules.forEach(rule -> rule.write(output));
    state.clients.write(output);
    state.transactions.write(output);
    return ByteBufUtil.getBytes(output);
  }

  /** Fills the new {@code state} from the partition's checkpoint, if there is one. Blocks. */
  public static void restore(PartitionState state, KeyValueReader store) {
    byte[] encoded =
        store.get(StoreKeys.getTableStart(state.partitionId, PartitionKeys.STATE_TABLE));
    if (encoded == null) {
      return;
    }
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    int version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "partition %d has format %d, expected %d"
              .formatted(state.partitionId, version, FORMAT_VERSION));
    }
    state.clock = input.readLong();
    state.ceiling = input.readLong();
    state.recoveryNumber = input.readInt();
    state.historyHash = input.readLong();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      state.legacyRetentionRules.add(RetentionRule.read(input));
    }
    state.clients.read(input);
    state.transactions.read(input);
    state.keys.getStored().restore(store, state.clock);
    state.clients.getArchive().getStored().restore(store, state.clock);
    for (PayloadLocation location : PayloadLocation.load(store, state.partitionId)) {
      state.transactions.get(location.ordinal()).payloadPosition = location.position();
    }
  }
}
