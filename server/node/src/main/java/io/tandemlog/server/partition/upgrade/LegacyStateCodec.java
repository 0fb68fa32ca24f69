package io.tandemlog.server.partition.upgrade;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.state.EncodedState;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Versions 1 and 2 of a partition's state value. Version 2 is still written, because a long replay
 * of old entries needs checkpoints to release memory.
 */
final class LegacyStateCodec {
  private static final int FIRST_VERSION = 1;
  private static final int LAST_VERSION = 2;

  private LegacyStateCodec() {}

  static boolean hasLegacyFormat(byte[] encoded) {
    return encoded[0] == FIRST_VERSION || encoded[0] == LAST_VERSION;
  }

  static EncodedState captureState(LegacyExecutor executor) {
    LegacyTable table = executor.table;
    ByteBuf output = Unpooled.buffer().writeByte(LAST_VERSION).writeLong(executor.clock);
    output.writeZero(Long.BYTES); // The hash of the history, which no later format continues.
    output.writeLong(table.horizonMicros).writeLong(table.nextOrdinal);
    Wire.writeVarint(output, executor.retentionRules.size());
    executor.retentionRules.values().forEach(rule -> rule.write(output));
    Wire.writeVarint(output, executor.retentionVersion);
    Wire.writeVarint(output, executor.conditions.intents.size());
    executor.conditions.intents.forEach(
        (key, micros) -> {
          Wire.writeString(output, key);
          output.writeLong(micros);
        });
    Wire.writeVarint(output, table.clients.size());
    table.clients.forEach((clientId, client) -> writeClient(output.writeLong(clientId), client));
    Wire.writeVarint(output, table.unfinished.size());
    List<PayloadLocation> payloads = new ArrayList<>();
    for (LegacyTransaction transaction : table.unfinished.values()) {
      writeUnfinished(output, transaction);
      if (!transaction.writes.stream().allMatch(QueuedWrite::isPublished)) {
        int length = transaction.getPrepare().getPayloadBytes();
        payloads.add(new PayloadLocation(transaction.ordinal, transaction.payloadPosition, length));
      }
    }
    return new EncodedState(ByteBufUtil.getBytes(output), payloads);
  }

  /** Fills the new {@code executor} from the state value {@code encoded}. Blocks. */
  static void restoreState(LegacyExecutor executor, byte[] encoded, KeyValueReader store) {
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    boolean isFirstVersion = input.readByte() == FIRST_VERSION;
    LegacyTable table = executor.table;
    executor.clock = input.readLong();
    table.horizonMicros = input.skipBytes(Long.BYTES).readLong();
    table.nextOrdinal = input.readLong();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      RetentionRule rule = RetentionRule.read(input);
      executor.retentionRules.put(rule.prefix(), rule);
    }
    executor.retentionVersion = isFirstVersion ? 0 : Wire.readVarint(input);
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      executor.conditions.intents.put(Wire.readString(input), input.readLong());
    }
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      long clientId = input.readLong();
      table.clients.put(clientId, readClient(input, clientId));
    }
    Map<TransactionId, LegacyTransaction> restored = new HashMap<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      LegacyPrepare prepare = LegacyPrepare.read(input, 0, !isFirstVersion);
      LegacyTransaction transaction = readUnfinished(prepare, input, executor, store);
      if (transaction.isWaiting) {
        transaction.waitFor(requireNonNull(restored.get(prepare.getPreviousId())));
      }
      restored.put(transaction.id, transaction);
    }
    for (PayloadLocation location : PayloadLocation.load(store, executor.editor.getPartitionId())) {
      requireNonNull(table.unfinished.get(location.ordinal())).payloadPosition =
          location.position();
    }
    executor.editor.restoreKeyTables(store, executor.clock);
  }

  private static void writeClient(ByteBuf output, LegacyTable.Client client) {
    output.writeLong(client.watermark).writeLong(client.finishedBound);
    Wire.writeVarints(output.writeLong(client.lastSubmitMicros), client.exceptions);
    List<LegacyTransaction> finished = client.listFinished();
    Wire.writeVarint(output, finished.size());
    for (LegacyTransaction transaction : finished) {
      Wire.writeVarint(output, transaction.id.getSequence());
      Wire.writeVarint(output, transaction.ordinal);
      output.writeLong(transaction.submitMicros).writeLong(transaction.outcome);
      Wire.writeVarints(output, transaction.settledOffsets);
    }
  }

  private static LegacyTable.Client readClient(ByteBuf input, long clientId) {
    LegacyTable.Client client = new LegacyTable.Client();
    client.watermark = input.readLong();
    client.finishedBound = input.readLong();
    client.lastSubmitMicros = input.readLong();
    client.exceptions = Wire.readVarints(input);
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      TransactionId id = new TransactionId(clientId, Wire.readVarint(input));
      LegacyTransaction transaction =
          new LegacyTransaction(id, Wire.readVarint(input), input.readLong());
      transaction.outcome = input.readLong();
      transaction.settledOffsets = Wire.readVarints(input);
      client.transactions.put(id.getSequence(), transaction);
    }
    return client;
  }

  private static void writeUnfinished(ByteBuf output, LegacyTransaction transaction) {
    transaction.getPrepare().write(output);
    Wire.writeVarint(output, transaction.ordinal);
    output.writeLong(transaction.proposal).writeLong(transaction.outcome);
    output.writeLong(transaction.remoteVote).writeBoolean(transaction.isWaiting);
    transaction.writes.forEach(write -> output.writeLong(write.offset));
  }

  private static LegacyTransaction readUnfinished(
      LegacyPrepare prepare, ByteBuf input, LegacyExecutor executor, KeyValueReader store) {
    LegacyTransaction transaction =
        new LegacyTransaction(prepare.id(), Wire.readVarint(input), prepare.submitMicros());
    transaction.proposal = input.readLong();
    transaction.outcome = input.readLong();
    transaction.remoteVote = input.readLong();
    transaction.isWaiting = input.readBoolean();
    transaction.setPrepare(prepare);
    for (QueuedWrite write : transaction.writes) {
      write.offset = input.readLong();
      if (!write.isPublished()) {
        executor.editor.loadStreamBlocking(write.content.name(), store);
        executor.streams.addWrite(write);
      }
    }
    executor.table.restoreUnfinished(transaction);
    return transaction;
  }
}
