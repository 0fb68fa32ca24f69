package io.tandemlog.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.archive.schema.KeyEntry;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.archive.schema.RestoreStage;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StreamChanges;
import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.server.LayoutSamples;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.Dependency;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.KeyLayout;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.messages.operation.WriteConditions;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.LastExpiry.IdleState;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.keys.KeyPolicy;
import io.tandemlog.server.replication.api.SplitPoint;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** A sample of each row, and the tables of a partition that has applied those rows. */
public final class PartitionLayoutSamples {
  private static final long CLIENT_ID = 0x0102030405060708L;
  private static final long IDLE_CLIENT_ID = 9;
  private static final StreamName NAME = new StreamName(new byte[] {'a'});
  private static final IdempotencyKey KEY =
      new IdempotencyKey(
          IdempotencyKey.createScopedName(NAME.getBytes(), new byte[] {'k'}),
          11,
          14,
          12,
          new KeyLayout(new long[] {1, 0}, new long[] {0, 1}),
          13);

  private final LayoutSamples samples;
  private final PartitionState state =
      new PartitionState(0, StreamCaches.createCache(1 << 20), new BlockPool());
  private final EntryApplier applier = new EntryApplier(state, () -> {});
  private final Set<Integer> rowTypes = new TreeSet<>();

  public PartitionLayoutSamples(LayoutSamples samples) {
    this.samples = samples;
  }

  public void addSamples() {
    samples.addCodes(PartitionKeys.class, ".*_TABLE");
    for (Class<?> type :
        List.of(PrepareHeader.class, StreamWrite.class, CursorChange.class, Vote.class)) {
      samples.addCodes(type, ".*_FLAG");
    }
    addRecord();
    addTransactionRows();
    addStreamRows();
    addClientRows();
    ArchivedObject object = ArchivedObject.newBuilder().setId(54).build();
    addRow(row -> ArchiveState.writeRow(row, ArchiveUpload.newBuilder().setObject(object).build()));
    addEntry(
        Rows.encodeTimelineEntry(
            state,
            new Timelines(
                61,
                62,
                1,
                TimelineStatus.VERIFIED,
                60,
                List.of(new Timelines.Ancestor(60, 63, 64)))));
    addRow(row -> Rows.writeDependency(row, new Dependency(3, 65, 66, true)));
    PartitionSplit split = new PartitionSplit(state.partitionId, 70, new HashRange(71, 73), 72, 74);
    addEntry(
        Rows.encodeSplitEntry(
            state,
            new SplitPoint(split, new EntryDigest(75, 76, 77), Configuration.ofVoters(1, 2, 3))));
    assertThat(rowTypes)
        .as("each row type needs a sample")
        .containsAll(LayoutSamples.listCodes(Rows.class, "(?!HEADER_BYTES|LAST_STREAM_TYPE).*"));

    MemoryStore store = new MemoryStore();
    KeyPolicy policy = new KeyPolicy(200, 0, 1_000_000, 0);
    store.write(
        new PartitionCheckpoint(
                state, StateCodec.captureState(state), store, policy, policy, () -> {}, () -> {})
            ::write);
    IndexChunk local = new IndexChunk(0, 2);
    local.set(0, 55, 56, 57, 58);
    local.set(1, 59, 60, 61, 62);
    IndexChunk archived = IndexChunk.createArchived(object, 200, List.of(local), 0, 2);
    store.write(batch -> archived.store(batch, 0, new StreamName(new byte[] {'z'})));
    samples.addStore(store);
  }

  private void addRecord() {
    ArrayWriter prefix = new ArrayWriter();
    StoredRecord.writePrefix(prefix, CLIENT_ID, 1, NAME.getBytes());
    ByteBuf content = Unpooled.wrappedBuffer(new byte[] {0, 1, 'x'});
    int checksum = StoredRecord.computeChecksum(new CRC32C(), prefix, content.nioBuffer());
    int length = StoredRecord.CHECKSUM_BYTES + prefix.getSize() + content.readableBytes();
    samples.addEncoding(
        "record", output -> StoredRecord.write(output, checksum, prefix, content, length));
    StoredRecord.writeCompressedPrefix(prefix.clear(), CLIENT_ID, 1, NAME.getBytes(), 300);
    samples.addEncoding("compressed record prefix", prefix::copyTo);
  }

  /** Leaves a committed, an aborted and an undecided transaction. */
  private void addTransactionRows() {
    List<Prepare> prepares = List.of(createPrepare(5), createPrepare(6), createPrepare(7));
    prepares.forEach(prepare -> addRow(row -> Rows.writePrepare(row, 90, prepare)));
    addRow(row -> Rows.writeDecide(row, 0, 95, true));
    PendingWrite write =
        new PendingWrite.Parser(state.streams)
            .parseWrites(new TransactionId(CLIENT_ID, 5), prepares.getFirst())[0];
    write.offset = 0;
    write.timestamp = 95;
    addRow(row -> Rows.writePublish(row, 0, write, RecordStamp.START));
    addRow(row -> Rows.writeKey(row, 0, KEY, 95, new long[] {0, 21}, new long[] {3}));
    AbortReason reason =
        new AbortReason.Refusal(new ErrorDetail(ErrorCode.CONDITION_FAILED, "m", "a", "c", 22));
    addRow(row -> Rows.writeAbort(row, 1, Vote.ofAbort(1, 23, reason)));
    addRow(row -> Rows.writeMark(row, 1, new long[] {0}, new long[0]));
  }

  private void addStreamRows() {
    addRow(row -> Rows.writeTrim(row, NAME, 1, new RecordStamp(95, 1, 36)));
    addRow(row -> Rows.writeEpoch(row, NAME));
    addRow(row -> Rows.writeExpire(row, NAME, 54));
    var idle = new IdleState(55, ByteString.copyFromUtf8("abcdefgh"));
    addRow(row -> Rows.writeIdleExpire(row, NAME, idle));
    ByteString bytes = ByteString.copyFromUtf8("abcd");
    RecordRun run =
        RecordRun.newBuilder()
            .setStream(ByteString.copyFrom(NAME.getBytes()))
            .setFirstOffset(47)
            .addLengths(4)
            .addTimestamps(48)
            .setContent(bytes)
            .build();
    KeyEntry key =
        KeyEntry.newBuilder()
            .setScopedName(bytes)
            .setTimestamp(49)
            .setContentDigest(50)
            .addOffsets(51)
            .build();
    addRow(row -> RestoreState.writeStreamRow(row, NAME, new byte[] {8, 52}));
    addRow(row -> RestoreState.writeRecordsRow(row, run));
    addRow(row -> RestoreState.writeKeyRow(row, key));
    addRow(
        row -> new RestoreState(null).writeStageRow(row, RestoreStage.RESTORE_STAGE_FINISHED, 53));
    addRow(row -> Rows.writeDelete(row, new StreamName(new byte[] {'b'}), RecordStamp.START));
  }

  private void addClientRows() {
    Vote commit = new Vote(96, 1, 41, new long[] {42}, AbortReason.UNKNOWN);
    Vote duplicate = Vote.ofAbort(1, new AbortReason.UsedKey(true, 43, new long[] {44}));
    addRow(
        row ->
            Rows.writeResult(
                row, CLIENT_ID, new TransactionResult(8, 80, commit, new long[] {45}), 3));
    addRow(
        row ->
            Rows.writeResult(
                row, IDLE_CLIENT_ID, new TransactionResult(2, 81, duplicate, Vote.NO_OFFSETS), 1));
    addRow(row -> Rows.writeFinish(row, new Finish(CLIENT_ID, 7, 82, new long[] {6})));
    addRow(row -> Rows.writeHorizon(row, 46));
    addRow(row -> Rows.writeArchiveClient(row, IDLE_CLIENT_ID));
    addRow(row -> Rows.writeRestoreClient(row, 10, null));
  }

  private static Prepare createPrepare(long sequence) {
    PrepareHeader header = new PrepareHeader();
    header.flags = PrepareHeader.COORDINATOR_FLAG | PrepareHeader.KEY_FLAG;
    header.clientId = CLIENT_ID;
    header.sequence = sequence;
    header.watermark = 2;
    header.submitMicros = 80;
    header.contentDigest = 31;
    header.payloadBytes = 65;
    header.writeCount = 1;
    header.peerBytes = 1 << 24;
    ArrayWriter output = new ArrayWriter();
    header.writeHeader(output);
    Prepare.writeRouting(output, 34, 1, new int[] {34, 35}, 2);
    KEY.write(output);
    var conditions =
        new WriteConditions(
            0,
            List.of(new CursorChange("c", CursorChange.SET_FLAG, 38, 39)),
            new StreamChanges(true, StreamMetadata.copyOf(Map.of("m", "v")), 0));
    StreamWrite.writeStart(output, NAME.getBytes(), 1, 2, conditions, true);
    output.writeVarint(32).writeInt(36).writeVarint(33).writeInt(37);
    conditions.write(output);
    return new Prepare(new ArrayReader(Arrays.copyOf(output.getArray(), output.getSize()), 0));
  }

  private void addRow(Consumer<ArrayWriter> writer) {
    ArrayWriter row = new ArrayWriter();
    writer.accept(row);
    ByteBuf entry = Unpooled.buffer();
    Rows.writeHeader(entry, 100, 101, 1);
    row.copyTo(entry);
    addEntry(entry);
  }

  private void addEntry(ByteBuf entry) {
    byte[] operations = ByteBufUtil.getBytes(entry);
    int type = operations[Rows.HEADER_BYTES];
    rowTypes.add(type);
    samples.addBytes("row " + type, operations);
    assertThat(applier.apply(operations, 1000)).isTrue();
  }
}
