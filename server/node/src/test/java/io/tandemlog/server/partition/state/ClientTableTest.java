package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.partition.keys.KeyTable;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClientTableTest {
  private static final long CLIENT_ID = 7;
  private static final long SUBMIT_MICROS = 1000;
  private static final int RESULT_COUNT = 2000;
  private static final int MAX_ENCODED_BYTES = 128 << 10;
  private static final Vote FAILURE =
      Vote.ofAbort(
          0, new AbortReason.Refusal(ErrorDetail.of(ErrorCode.STREAM_DELETED, "x".repeat(500))));

  private final ClientTable table = createTable();

  @Test
  void resultsOfAllClientsShareOneLimit() {
    for (int sequence = 1; sequence <= RESULT_COUNT; sequence++) {
      table.addResult(sequence % 100, createResult(sequence), 0);
    }

    assertThat(getEncodedBytes(table)).isLessThan(MAX_ENCODED_BYTES);
    assertThat(LongStream.rangeClosed(1, RESULT_COUNT))
        .allMatch(
            sequence -> table.findResult(new TransactionId(sequence % 100, sequence)) != null);
  }

  @Test
  void restoreRowHasNoResults() {
    addResults();
    table.archiveClient(CLIENT_ID, /* separatesResults= */ true);

    assertThat(restoreClient(table, getArchivedHistory())).isLessThan(100);
    assertAllResultsFound();
  }

  @Test
  void oversizedCheckpointOfFormat4KeepsItsResultsInTheStore() {
    ByteBuf checkpoint = Unpooled.buffer().writeLong(0).writeByte(1).writeLong(CLIENT_ID);
    writeFormat4History(checkpoint, RESULT_COUNT);

    KeyValueStore store = new MemoryStorage(StorageSettings.forSimulation(), 1).getStore();
    table.read(checkpoint, () -> table.getArchive().storeKeys(store, 0));

    assertThat(getEncodedBytes(table)).isLessThan(MAX_ENCODED_BYTES);
    assertThat(table.getArchive().getHeapBytes()).isZero();
    for (long sequence = 1; sequence <= RESULT_COUNT; sequence++) {
      byte[] key = ClientArchiveCodec.encodeKey(CLIENT_ID, sequence);
      KeyResult value =
          table.getArchive().getStored().readResult(store, key, KeyTable.hashKey(key));
      assertThat(table.findResult(new TransactionId(CLIENT_ID, sequence), value)).isNotNull();
    }
  }

  @Test
  void oversizedArchiveOfFormat4FitsIntoOneRowAndAllowsNoDuplicate() {
    int resultCount = 20_000;
    KeyResult archived =
        ClientArchiveCodec.encodeValue(
            SUBMIT_MICROS, output -> writeFormat4History(output, resultCount));

    assertThat(restoreClient(table, archived)).isLessThan(5 << 20);

    assertNoSequenceIsNew(table, resultCount);
    assertThat(table.findResult(new TransactionId(CLIENT_ID, resultCount - 5000))).isNotNull();
    assertThat(table.hasFinished(CLIENT_ID, resultCount + 1)).isFalse();
  }

  @Test
  void archiveRowOfFormat4AllowsNoDuplicateOnReplicaThatAppliedItBeforeTheUpgrade() {
    addResults();
    table.archiveClient(CLIENT_ID, /* separatesResults= */ false);
    ClientTable otherReplica = createTable();

    restoreClient(otherReplica, getArchivedHistory());

    assertNoSequenceIsNew(otherReplica, RESULT_COUNT);
  }

  private void addResults() {
    for (int sequence = 1; sequence <= RESULT_COUNT; sequence++) {
      table.addResult(CLIENT_ID, createResult(sequence), 0);
    }
  }

  private KeyResult getArchivedHistory() {
    byte[] key = ClientArchiveCodec.encodeKey(CLIENT_ID);
    return requireNonNull(table.getArchive().findRecent(key, KeyTable.hashKey(key)));
  }

  private void assertAllResultsFound() {
    assertThat(LongStream.rangeClosed(1, RESULT_COUNT))
        .allMatch(sequence -> hasResult(table, sequence));
  }

  private static void assertNoSequenceIsNew(ClientTable table, int resultCount) {
    assertThat(LongStream.rangeClosed(1, resultCount))
        .allMatch(sequence -> table.hasFinished(CLIENT_ID, sequence) || hasResult(table, sequence));
  }

  private static boolean hasResult(ClientTable table, long sequence) {
    return table.findResult(new TransactionId(CLIENT_ID, sequence)) != null;
  }

  /** Applies the RESTORE_CLIENT row for {@code archived}, and returns its size in bytes. */
  private static int restoreClient(ClientTable table, KeyResult archived) {
    ArrayWriter row = new ArrayWriter();
    Rows.writeRestoreClient(row, CLIENT_ID, archived);
    ByteBuf input = Unpooled.buffer(row.getSize());
    row.copyTo(input);
    ByteBuf body = Unpooled.wrappedBuffer(Wire.readBytes(input.skipBytes(1)));
    table.restoreClient(body.readLong(), body, 0);
    return row.getSize();
  }

  private static void writeFormat4History(ByteBuf output, int resultCount) {
    output.writeByte(1).writeByte(0).writeLong(SUBMIT_MICROS).writeLong(0).writeByte(0);
    Wire.writeVarint(output, resultCount);
    for (int sequence = 1; sequence <= resultCount; sequence++) {
      createResult(sequence).write(output);
    }
  }

  private static int getEncodedBytes(ClientTable table) {
    ByteBuf output = Unpooled.buffer();
    table.write(output);
    return output.readableBytes();
  }

  private static TransactionResult createResult(long sequence) {
    return new TransactionResult(sequence, SUBMIT_MICROS, FAILURE, Vote.NO_OFFSETS);
  }

  private static ClientTable createTable() {
    return new ClientTable(KeyTable.createClientArchive(0, new BlockPool()));
  }
}
