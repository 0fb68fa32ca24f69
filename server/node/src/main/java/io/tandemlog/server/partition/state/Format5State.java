package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.keys.KeyTable;
import io.tandemlog.storage.KeyValueReader;

/** The layout of a partition's state as release 0.2.0 wrote it. */
public final class Format5State {
  private static final int VERSION = 4;

  /** The version, clock, ceiling, recovery number and history hash. */
  private static final int FIXED_BYTES = 1 + 3 * Long.BYTES + Integer.BYTES;

  private Format5State() {}

  /** Throws unless the partition's stored state has this layout, has an older one, or is absent. */
  public static void checkLayout(KeyValueReader store, int partitionId) {
    byte[] encoded = store.get(StoreKeys.getTableStart(partitionId, PartitionKeys.STATE_TABLE));
    if (encoded != null && encoded[0] == VERSION) {
      Decoder<LiveTransactions> decoder = Format5State::readFields;
      decoder.rejectTrailingBytes().decode(Unpooled.wrappedBuffer(encoded));
    }
  }

  private static LiveTransactions readFields(ByteBuf input) {
    Decoder.readList(input.skipBytes(FIXED_BYTES), RetentionRule::read);
    Wire.readVarint(input);
    Wire.readVarints(input);
    Timelines.read(input);
    new Dependencies().read(input);
    new ClientTable(KeyTable.createClientArchive(0, new BlockPool())).read(input, () -> {});
    LiveTransactions transactions = new LiveTransactions();
    transactions.read(input);
    return transactions;
  }
}
