package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.archive.schema.RestoreProgress;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.replication.api.SplitPoint;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a partition's clock, clients and live transactions. Replicas at one applied index produce
 * the same bytes, so the encoding also serves snapshots and the comparison of replicas.
 */
public final class StateCodec {
  private static final int FORMAT_VERSION = 5;
  private static final int VERSION_WITHOUT_RESTORE = 4;
  private static final int VERSION_WITHOUT_TIMELINES = 3;
  private static final int ESTIMATED_TRANSACTION_BYTES = 128;

  private StateCodec() {}

  public static byte[] encode(PartitionState state) {
    ByteBuf output =
        Unpooled.buffer(ESTIMATED_TRANSACTION_BYTES * (1 + state.transactions.getCount()));
    output.writeByte(FORMAT_VERSION).writeLong(state.clock).writeLong(state.ceiling);
    output.writeInt(state.recoveryNumber).writeLong(state.historyHash);
    Wire.writeVarint(output, state.legacyRetentionRules.size());
    state.legacyRetentionRules.forEach(rule -> rule.write(output));
    Wire.writeVarint(output, state.lastEntryIndex);
    Wire.writeVarints(output, state.recoveryRises);
    state.timelines.write(output);
    state.dependencies.write(output);
    Wire.writeBytes(output, state.restore.getProgress().toByteArray());
    state.clients.write(output);
    state.transactions.write(output);
    if (state.splitPoint != null) {
      state.splitPoint.write(output);
    }
    return ByteBufUtil.getBytes(output);
  }

  public static EncodedState captureState(PartitionState state) {
    List<PayloadLocation> payloads = new ArrayList<>();
    state.transactions.forEach(
        (transaction, ordinal) -> {
          if (transaction.needsPayload()) {
            payloads.add(
                new PayloadLocation(
                    ordinal,
                    state.transactions.getPayloadPosition(ordinal),
                    transaction.getPrepare().payloadBytes));
          }
        });
    return new EncodedState(encode(state), payloads);
  }

  static void restoreKeyTables(PartitionState state, KeyValueReader store, long clock) {
    state.keys.getStored().restore(store, clock);
    state.clients.getArchive().getStored().restore(store, clock);
  }

  /** Fills the new {@code state} from the checkpoint whose value is {@code encoded}. Blocks. */
  public static void restore(PartitionState state, byte[] encoded, KeyValueStore store) {
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    int version = input.readByte();
    if (version > FORMAT_VERSION || version < VERSION_WITHOUT_TIMELINES) {
      throw new IllegalStateException(
          "partition %d has format %d, expected %d"
              .formatted(state.partitionId, version, FORMAT_VERSION));
    }
    state.clock = input.readLong();
    state.ceiling = input.readLong();
    state.raiseRemovalTimestamp();
    state.recoveryNumber = input.readInt();
    state.historyHash = input.readLong();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      state.legacyRetentionRules.add(RetentionRule.read(input));
    }
    if (version != VERSION_WITHOUT_TIMELINES) {
      state.lastEntryIndex = Wire.readVarint(input);
      state.recoveryRises = Wire.readVarints(input);
      state.timelines = Timelines.read(input);
      state.dependencies.read(input);
    }
    if (version > VERSION_WITHOUT_RESTORE) {
      state.restore.loadProgress(Protos.parse(RestoreProgress.parser(), Wire.readBytes(input), 0));
    }
    restoreKeyTables(state, store, state.clock);
    // The results of a checkpoint of data format 4 may not fit into one write of the store.
    state.clients.read(input, () -> state.clients.getArchive().storeKeys(store, state.clock));
    state.transactions.read(input);
    if (input.isReadable()) {
      // A child starts with a copy of the state of its sealed parent.
      SplitPoint point = SplitPoint.read(input);
      state.splitPoint = point.split().parentId() == state.partitionId ? point : null;
      if (point.split().upperId() == state.partitionId) {
        state.restore.clearTotals();
      }
    }
    for (PayloadLocation location : PayloadLocation.load(store, state.partitionId)) {
      state.transactions.setPayloadPosition(location.ordinal(), location.position());
    }
  }
}
