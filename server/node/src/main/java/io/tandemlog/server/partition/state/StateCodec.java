package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.storage.KeyValueReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Encodes a partition's clock, clients and transactions. Replicas at one applied index produce the
 * same bytes, so the encoding also serves snapshots and the comparison of replicas.
 */
public final class StateCodec {
  private static final int FORMAT_VERSION = 2;
  private static final int FIRST_VERSION = 1;

  private StateCodec() {}

  public static byte[] encode(PartitionState state) {
    ByteBuf output = Unpooled.buffer().writeByte(FORMAT_VERSION);
    TransactionTable table = state.transactions;
    output.writeLong(state.clock).writeLong(state.historyHash);
    output.writeLong(table.horizonMicros).writeLong(table.nextOrdinal);
    Wire.writeVarint(output, state.retentionRules.size());
    state.retentionRules.values().forEach(rule -> rule.write(output));
    Wire.writeVarint(output, state.retentionVersion);
    Wire.writeVarint(output, state.conditions.intents.size());
    state.conditions.intents.forEach(
        (key, micros) -> {
          Wire.writeString(output, key);
          output.writeLong(micros);
        });
    long[] clientIds = table.clients.keySet().toLongArray();
    Arrays.sort(clientIds);
    Wire.writeVarint(output, clientIds.length);
    for (long clientId : clientIds) {
      writeClient(output.writeLong(clientId), requireNonNull(table.clients.get(clientId)));
    }
    List<Transaction> unfinished = table.getUnfinished();
    Wire.writeVarint(output, unfinished.size());
    unfinished.forEach(transaction -> writeUnfinished(output, transaction));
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
    if (version != FORMAT_VERSION && version != FIRST_VERSION) {
      throw new IllegalStateException(
          "partition "
              + state.partitionId
              + " has format "
              + version
              + ", expected "
              + FORMAT_VERSION);
    }
    TransactionTable table = state.transactions;
    state.clock = input.readLong();
    state.keys.getStored().restore(store, state.clock);
    state.historyHash = input.readLong();
    table.horizonMicros = input.readLong();
    table.nextOrdinal = input.readLong();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      RetentionRule rule = RetentionRule.read(input);
      state.retentionRules.put(rule.prefix(), rule);
    }
    state.retentionVersion = version == FIRST_VERSION ? 0 : Wire.readVarint(input);
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      state.conditions.intents.put(Wire.readString(input), input.readLong());
    }
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      readClient(input, table);
    }
    Map<TransactionId, Transaction> restored = new HashMap<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      Prepare prepare =
          version == FIRST_VERSION ? Prepare.readWithoutDigest(input, 0) : Prepare.read(input, 0);
      readUnfinished(prepare, input, state, store, restored);
    }
    for (PayloadLocation location : PayloadLocation.load(store, state.partitionId)) {
      requireNonNull(table.unfinished.get(location.ordinal())).payloadPosition =
          location.position();
    }
  }

  private static void writeClient(ByteBuf output, ClientHistory client) {
    output.writeLong(client.watermark).writeLong(client.finishedBound);
    Wire.writeVarints(output.writeLong(client.lastSubmitMicros), client.exceptions);
    List<Transaction> finished =
        client.listTransactions().stream().filter(Transaction::isFinished).toList();
    Wire.writeVarint(output, finished.size());
    for (Transaction transaction : finished) {
      Wire.writeVarint(output, transaction.getSequence());
      Wire.writeVarint(output, transaction.ordinal);
      output.writeLong(transaction.submitMicros).writeLong(transaction.outcome);
      Wire.writeVarints(output, transaction.settledOffsets);
    }
  }

  private static void readClient(ByteBuf input, TransactionTable table) {
    long clientId = input.readLong();
    ClientHistory client = new ClientHistory();
    table.clients.put(clientId, client);
    client.watermark = input.readLong();
    client.finishedBound = input.readLong();
    client.lastSubmitMicros = input.readLong();
    client.exceptions = Wire.readVarints(input);
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      TransactionId id = new TransactionId(clientId, Wire.readVarint(input));
      Transaction transaction = new Transaction(id, Wire.readVarint(input), input.readLong());
      transaction.outcome = input.readLong();
      transaction.settledOffsets = Wire.readVarints(input);
      client.add(transaction);
    }
  }

  private static void writeUnfinished(ByteBuf output, Transaction transaction) {
    transaction.getPrepare().write(output, 0);
    Wire.writeVarint(output, transaction.ordinal);
    output.writeLong(transaction.proposal).writeLong(transaction.outcome);
    output.writeLong(transaction.remoteVote).writeBoolean(transaction.isWaiting);
    for (PendingWrite write : transaction.writes) {
      output.writeLong(write.offset);
    }
  }

  private static void readUnfinished(
      Prepare prepare,
      ByteBuf input,
      PartitionState state,
      KeyValueReader store,
      Map<TransactionId, Transaction> restored) {
    Transaction transaction =
        new Transaction(prepare.id(), Wire.readVarint(input), prepare.submitMicros());
    transaction.proposal = input.readLong();
    transaction.outcome = input.readLong();
    transaction.remoteVote = input.readLong();
    if (input.readBoolean()) {
      transaction.waitFor(requireNonNull(restored.get(prepare.getPreviousId())));
    }
    Iterator<Stream> streams =
        Arrays.stream(prepare.writes())
            .map(
                write ->
                    state.streams.loadBlocking(write.name(), write.hasConditionsOrCursors(), store))
            .iterator();
    PartitionState.createWrites(transaction, prepare, streams);
    for (PendingWrite write : transaction.writes) {
      write.offset = input.readLong();
      if (write.offset == PendingWrite.UNPUBLISHED) {
        PartitionState.enqueueWrite(write);
      }
    }
    state.transactions.restore(transaction);
    restored.put(transaction, transaction);
  }
}
